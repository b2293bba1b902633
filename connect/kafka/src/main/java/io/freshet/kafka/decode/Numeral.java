package io.freshet.kafka.decode;

import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import java.io.IOException;
import java.io.Serial;
import java.math.BigDecimal;

/** A number of a JSON document, which keeps its spelling. A {@link BigDecimal} would lose that, and the sign of a zero. */
final class Numeral extends Number {
    @Serial
    private static final long serialVersionUID = 1;

    private final String text;
    private final BigDecimal value;

    /** Whole numbers have one spelling, but for zero. */
    static final class Reader extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            String text = parser.getText();
            return parser.currentToken() == JsonToken.VALUE_NUMBER_INT && !text.equals("-0")
                    ? parser.getNumberValue()
                    : new Numeral(text, parser.getDecimalValue());
        }
    }

    private Numeral(String text, BigDecimal value) {
        this.text = text;
        this.value = value;
    }

    @Override
    public int intValue() {
        return (int) doubleValue();
    }

    @Override
    public long longValue() {
        return (long) doubleValue();
    }

    @Override
    public float floatValue() {
        return value.floatValue();
    }

    @Override
    public double doubleValue() {
        return value.doubleValue();
    }

    @JsonValue
    @JsonRawValue
    @Override
    public String toString() {
        return text;
    }
}
