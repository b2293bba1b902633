package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import io.freshet.connect.api.Edits;
import io.freshet.core.SqlException;
import io.freshet.core.row.RowBuilder;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ArrayValues;
import io.freshet.expr.value.Jsonb;
import io.freshet.expr.value.Times;
import io.freshet.expr.value.ValueType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Makes one column's values of what records hold: {@link Json}'s values, bytes, and the times of {@code java.time}. What has no
 * meaning of its own for the type is read as SQL reads its text, in UTC.
 */
final class Cell {
    private static final int UUID_BYTES = 16;
    private static final int MOST_WHOLE_DIGITS = 19;

    /** Java's own spelling has a sign outside the years 0 to 9999. */
    private static final DateTimeFormatter SQL_DATE = new DateTimeFormatterBuilder()
            .appendValue(ChronoField.YEAR_OF_ERA, 4, 10, SignStyle.NOT_NEGATIVE)
            .appendPattern("-MM-dd")
            .appendText(ChronoField.ERA, Map.of(0L, " BC", 1L, ""))
            .toFormatter(Locale.ROOT);

    private final String name;
    private final SqlType type;
    private final TypeKind kind;
    private final ValueType forms;
    private final @Nullable ChronoUnit epochUnit;
    private final @Nullable Cell element;

    Cell(String name, SqlType type, @Nullable ChronoUnit epochUnit) {
        this.name = name;
        this.type = type;
        this.kind = type.kind();
        this.forms = ValueType.of(type);
        this.epochUnit = epochUnit;
        this.element = type.isArray() ? new Cell(name, type.elementType(), epochUnit) : null;
    }

    SqlType type() {
        return type;
    }

    /** The one form of all equal values. */
    Datum key(Datum value) {
        return ValueType.of(type.withoutModifier()).key(value);
    }

    /** The value that a parser stands on. The common ones take no detour. */
    Datum at(JsonParser parser) throws IOException {
        if (kind.isString() && parser.currentToken().isNumeric()) {
            return of(parser.getText());
        }
        if (!isJson()) {
            switch (parser.currentToken()) {
                case VALUE_STRING -> {
                    return of(parser.getText());
                }
                case VALUE_NUMBER_INT -> {
                    JsonParser.NumberType size = parser.getNumberType();
                    if (size == JsonParser.NumberType.INT && kind == TypeKind.INT4) {
                        return Datum.of(parser.getIntValue());
                    } else if (size != JsonParser.NumberType.BIG_INTEGER && kind == TypeKind.INT8) {
                        return Datum.of(parser.getLongValue());
                    }
                }
                case VALUE_NUMBER_FLOAT -> {
                    if (kind.isFloat()) {
                        // Its text tells a zero from an underflow.
                        double value = kind == TypeKind.FLOAT8 ? parser.getDoubleValue() : parser.getFloatValue();
                        return value != 0 && Double.isFinite(value) ? Datum.ofDouble(value) : of(parser.getText());
                    }
                }
                default -> {}
            }
        }
        return ofJson(Json.valueAt(parser));
    }

    /** For a value of a JSON document, in which a string is never a document itself. */
    Datum ofJson(@Nullable Object value) {
        if (element != null && value instanceof List<?> list) {
            return arrayOf(list, element::ofJson);
        }
        return of(value != null && isJson() ? Json.write(value) : value);
    }

    Datum of(@Nullable Object value) {
        try {
            return switch (value) {
                case null -> Datum.NULL;
                case String text -> parse(text);
                case Object other when isJson() -> parse(Json.write(other));
                case Number number -> ofNumber(number);
                case Instant instant when isTimestamp() -> ofInstant(instant);
                case LocalDate date when kind == TypeKind.DATE || isTimestamp() -> parse(SQL_DATE.format(date));
                case byte[] bytes -> ofBytes(bytes);
                case List<?> list when element != null -> arrayOf(list, element::of);
                case List<?> _, Map<?, ?> _ -> parse(Json.write(value));
                default -> parse(value.toString());
            };
        } catch (SqlException | ArithmeticException | DateTimeException e) {
            throw bad(String.valueOf(e.getMessage()));
        }
    }

    BadRecord bad(String reason) {
        return new BadRecord("column " + name + ": " + reason);
    }

    /** An element may be far bigger than its text, so the size is checked as they are made. */
    private Datum arrayOf(List<?> given, Function<@Nullable Object, Datum> conversion) {
        List<Datum> elements = new ArrayList<>(given.size());
        RowBuilder stored = new RowBuilder();
        long bytes = 0;
        for (Object each : given) {
            elements.add(conversion.apply(each));
            elements.getLast().addTo(stored.clear());
            bytes += stored.length();
            if (bytes > Edits.MOST_ROW_BYTES) {
                throw bad("its row would have over " + (Edits.MOST_ROW_BYTES >> 20) + " MB");
            }
        }
        return ArrayValues.of(elements);
    }

    private Datum ofNumber(Number number) {
        if (isTimestamp()) {
            if (epochUnit == null) {
                throw bad("a number is no time, unless the table has the option epoch_unit");
            }
            String infinity = number instanceof Long whole ? LogicalTypes.infinityOf(whole, epochUnit) : null;
            if (infinity != null) {
                return parse(infinity);
            }
            BigDecimal count = bounded(number);
            return ofMicros(
                    count.multiply(BigDecimal.valueOf(epochUnit.getDuration().toNanos(), 3))
                            .setScale(0, RoundingMode.HALF_EVEN)
                            .longValueExact());
        }
        if (kind == TypeKind.DATE || kind == TypeKind.TIME || kind == TypeKind.INTERVAL || kind == TypeKind.BYTEA) {
            throw bad("a number is no " + type);
        }
        if (kind == TypeKind.FLOAT8 && (number instanceof Double || number instanceof Float)) {
            return Datum.ofDouble(number.doubleValue());
        }
        if (kind.isString() && number instanceof BigDecimal exact) {
            return parse(ValueType.of(SqlType.NUMERIC)
                    .format(ValueType.of(SqlType.NUMERIC).parse(exact.toString())));
        }
        boolean mayBeWhole = kind.isInteger() && !(number instanceof Long || number instanceof Integer);
        return parse(mayBeWhole ? bounded(number).stripTrailingZeros().toPlainString() : number.toString());
    }

    /** An exponent costs a few bytes to write, and any amount of memory to spell out. */
    private BigDecimal bounded(Number number) {
        if (!Double.isFinite(number.doubleValue())) {
            throw bad(number + " is out of range");
        }
        BigDecimal exact = new BigDecimal(number.toString());
        if (Math.abs((long) exact.precision() - exact.scale()) > MOST_WHOLE_DIGITS) {
            throw bad(number + " is out of range");
        }
        return exact;
    }

    private Datum ofInstant(Instant instant) {
        return ofMicros(Math.addExact(
                Math.multiplyExact(instant.getEpochSecond(), Times.MICROS_PER_SECOND),
                (instant.getNano() + 500) / 1000));
    }

    private Datum ofMicros(long since1970) {
        return forms.fit(Datum.of(Times.plusMicros(Times.UNIX_EPOCH, since1970)), false);
    }

    private Datum ofBytes(byte[] bytes) {
        return kind == TypeKind.BYTEA || (kind == TypeKind.UUID && bytes.length == UUID_BYTES)
                ? Datum.of(bytes)
                : forms.parse(bytes, 0, bytes.length);
    }

    private Datum parse(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        // Java writes a question mark for half a surrogate pair.
        for (byte each : utf8) {
            if (each == '?') {
                Jsonb.checkString(text);
                break;
            }
        }
        return forms.parse(utf8, 0, utf8.length);
    }

    private boolean isJson() {
        return kind == TypeKind.JSON || kind == TypeKind.JSONB;
    }

    private boolean isTimestamp() {
        return kind == TypeKind.TIMESTAMPTZ || kind == TypeKind.TIMESTAMP;
    }
}
