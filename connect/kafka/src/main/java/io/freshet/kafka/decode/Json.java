package io.freshet.kafka.decode;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.time.temporal.Temporal;
import org.jspecify.annotations.Nullable;

/** JSON as plain values: maps, lists, strings, booleans, null, whole numbers and {@link Numeral}s. */
final class Json {
    private static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
                    .build())
            .addModule(new SimpleModule()
                    .addSerializer(Temporal.class, ToStringSerializer.instance)
                    .addDeserializer(Number.class, new Numeral.Reader()))
            .build();
    private static final ObjectReader VALUES = MAPPER.readerFor(Object.class);

    /** Reads one value, from its first token to its last. */
    interface Reading<T extends @Nullable Object> {
        T from(JsonParser parser) throws IOException;
    }

    private Json() {}

    static @Nullable Object read(byte[] text) {
        return Json.<@Nullable Object>read(text, Json::valueAt);
    }

    static <T extends @Nullable Object> T read(byte[] text, Reading<T> reading) {
        try (JsonParser parser = MAPPER.getFactory().createParser(text)) {
            if (parser.nextToken() == null) {
                throw new BadRecord("it is not JSON: it is empty");
            }
            T value = reading.from(parser);
            if (parser.nextToken() != null) {
                throw new BadRecord("it is not JSON: more follows its end");
            }
            return value;
        } catch (IOException | NumberFormatException e) {
            throw new BadRecord("it is not JSON: "
                    + (e instanceof JsonProcessingException json ? json.getOriginalMessage() : e.getMessage()));
        }
    }

    static @Nullable Object valueAt(JsonParser parser) throws IOException {
        return VALUES.readValue(parser);
    }

    /** Times become strings, and bytes Base64. */
    static String write(Object value) {
        try {
            return MAPPER.writeValueAsString(value);
        } catch (JsonProcessingException e) {
            throw new BadRecord(e.getOriginalMessage());
        }
    }
}
