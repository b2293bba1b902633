package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;

/**
 * Reads Avro by its writer's schema, into what a {@link Cell} takes. Avro's own reader allocates whatever a length says, and follows a
 * recursive schema to any depth, so one damaged record could end the node.
 */
final class AvroValues {
    private static final int MOST_DEPTH = 100;

    /** Nulls and empty records take no bytes, so a record may have this many values more than it has bytes. */
    private static final int SPARE_VALUES = 1 << 16;

    /** A record's fields, with the earlier names that some have had. */
    static final class Aliased extends AbstractMap<String, @Nullable Object> {
        private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();
        private final Map<String, String> aliases = new HashMap<>(0);

        /** The present name for each. */
        Map<String, String> aliases() {
            return aliases;
        }

        @Override
        public Set<Map.Entry<String, @Nullable Object>> entrySet() {
            return fields.entrySet();
        }
    }

    private final BinaryDecoder in;
    private final int length;
    private long valuesLeft;

    private AvroValues(byte[] bytes, int offset) {
        this.length = bytes.length - offset;
        this.in = DecoderFactory.get().binaryDecoder(bytes, offset, length, null);
        this.valuesLeft = (long) length + SPARE_VALUES;
    }

    static @Nullable Object read(Schema schema, byte[] bytes, int offset) {
        AvroValues reader = new AvroValues(bytes, offset);
        try {
            Object value = reader.read(schema, 0);
            if (!reader.in.isEnd()) {
                throw misfit("more follows its end");
            }
            return value;
        } catch (IOException | AvroRuntimeException | UnsupportedOperationException e) {
            throw misfit(Objects.requireNonNullElse(e.getMessage(), "it ends early"));
        }
    }

    private @Nullable Object read(Schema schema, int depth) throws IOException {
        if (depth > MOST_DEPTH || --valuesLeft < 0) {
            throw misfit("it has too many values, or is nested too deep");
        }
        Object value = switch (schema.getType()) {
            case NULL -> null;
            case BOOLEAN -> in.readBoolean();
            case INT -> (long) in.readInt();
            case LONG -> in.readLong();
            case FLOAT -> in.readFloat();
            case DOUBLE -> in.readDouble();
            case BYTES -> bytes(in.readLong());
            case FIXED -> bytes(schema.getFixedSize());
            case STRING -> string();
            case ENUM -> chosen(schema.getEnumSymbols());
            case UNION -> read(chosen(schema.getTypes()), depth + 1);
            case ARRAY -> list(schema.getElementType(), depth + 1);
            case MAP -> map(schema.getValueType(), depth + 1);
            case RECORD -> fields(schema, depth + 1);
        };
        if (value == null || !schema.hasProps()) {
            return value;
        }
        String name = schema.getProp("logicalType");
        return LogicalTypes.apply(name != null ? name : schema.getProp("connect.name"), scaleOf(schema), value);
    }

    /** Kafka Connect has a place of its own for it. */
    private static @Nullable Object scaleOf(Schema schema) {
        if (schema.getType() != Schema.Type.BYTES && schema.getType() != Schema.Type.FIXED) {
            return null;
        }
        Object own = schema.getObjectProp("scale");
        return own == null && schema.getObjectProp("connect.parameters") instanceof Map<?, ?> parameters
                ? parameters.get("scale")
                : own;
    }

    private Aliased fields(Schema schema, int depth) throws IOException {
        Aliased record = new Aliased();
        for (Schema.Field field : schema.getFields()) {
            record.fields.put(field.name(), read(field.schema(), depth));
            field.aliases().forEach(alias -> record.aliases.put(alias, field.name()));
        }
        return record;
    }

    private List<@Nullable Object> list(Schema element, int depth) throws IOException {
        List<@Nullable Object> elements = new ArrayList<>();
        for (long left = in.readArrayStart(); left > 0; left = left > 1 ? left - 1 : in.arrayNext()) {
            elements.add(read(element, depth));
        }
        return elements;
    }

    private Map<String, @Nullable Object> map(Schema element, int depth) throws IOException {
        Map<String, @Nullable Object> entries = new LinkedHashMap<>();
        for (long left = in.readMapStart(); left > 0; left = left > 1 ? left - 1 : in.mapNext()) {
            entries.put(string(), read(element, depth));
        }
        return entries;
    }

    private String string() throws IOException {
        byte[] utf8 = bytes(in.readLong());
        return UTF_8.newDecoder().decode(ByteBuffer.wrap(utf8)).toString();
    }

    private byte[] bytes(long count) throws IOException {
        if (count < 0 || count > length) {
            throw misfit("a value is said to have " + count + " bytes");
        }
        byte[] bytes = new byte[(int) count];
        in.readFixed(bytes);
        return bytes;
    }

    private <T> T chosen(List<T> choices) throws IOException {
        int index = in.readInt();
        if (index < 0 || index >= choices.size()) {
            throw misfit("it takes choice " + index + " of " + choices.size());
        }
        return choices.get(index);
    }

    private static BadRecord misfit(String reason) {
        return new BadRecord("it does not fit its Avro schema: " + reason);
    }
}
