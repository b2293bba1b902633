package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.expr.Datum;
import io.freshet.expr.locale.TextOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.util.Map;

/** {@code jsonb}, kept as its normalised text. */
record JsonbType(TextOrder strings) implements ValueType {
    @Override
    public Datum parse(String text) {
        return Jsonb.toDatum(Jsonb.read(text));
    }

    @Override
    public String format(Datum value) {
        return value.text();
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse(Binary.versioned(binary, "jsonb"));
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.withVersion(value.bytes());
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        out.append(value.text());
    }

    @Override
    public Datum key(Datum value) {
        return Jsonb.write(Jsonb.of(value), BigDecimal::stripTrailingZeros);
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        JsonNode document = Jsonb.of(value);
        if (document.isArray() && document.isEmpty()) {
            // PostgreSQL documents this oddity: an empty array on its own is less than null.
            out.add((byte) 0);
        } else {
            appendSortKey(document, out);
        }
    }

    /** Null, then strings, numbers, booleans, arrays and objects; of two containers, the smaller first. */
    private void appendSortKey(JsonNode node, ByteArrayList out) {
        switch (node.getNodeType()) {
            case STRING -> appendString(node.textValue(), out);
            case NUMBER -> {
                out.add((byte) 3);
                SortKeys.appendDecimal(Numerics.charged(node.decimalValue()), out);
            }
            case BOOLEAN -> out.add((byte) (node.booleanValue() ? 5 : 4));
            case ARRAY -> {
                out.add((byte) 6);
                SortKeys.appendLong(node.size(), out);
                node.forEach(element -> appendSortKey(element, out));
            }
            case OBJECT -> {
                out.add((byte) 7);
                SortKeys.appendLong(node.size(), out);
                for (Map.Entry<String, JsonNode> member : Jsonb.members(node)) {
                    appendString(member.getKey(), out);
                    appendSortKey(member.getValue(), out);
                }
            }
            default -> out.add((byte) 1);
        }
    }

    private void appendString(String text, ByteArrayList out) {
        byte[] bytes = text.getBytes(UTF_8);
        out.add((byte) 2);
        CollatedType.appendSortKey(strings, bytes, true, out);
    }
}
