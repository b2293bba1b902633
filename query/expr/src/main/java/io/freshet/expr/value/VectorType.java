package io.freshet.expr.value;

import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;

/** An array of the catalogs whose first index is 0. A vector is written as numbers between spaces. */
record VectorType(ArrayType array, boolean isVector) implements ValueType {
    private static final int LOWER_BOUND_AT = 4 * Integer.BYTES;

    @Override
    public Datum parse(String text) {
        return array.parse(isVector ? "{" + text.strip().replaceAll("\\s++", ",") + "}" : text);
    }

    @Override
    public String format(Datum value) {
        List<Datum> elements = ArrayValues.elements(value);
        if (isVector) {
            return elements.stream().map(array.element()::format).collect(Collectors.joining(" "));
        }
        return (elements.isEmpty() ? "" : "[0:" + (elements.size() - 1) + "]=") + array.format(value);
    }

    @Override
    public Datum receive(byte[] binary) {
        return array.receive(binary);
    }

    @Override
    public byte[] send(Datum value) {
        byte[] binary = array.send(value);
        return binary.length > LOWER_BOUND_AT
                ? ByteBuffer.wrap(binary).putInt(LOWER_BOUND_AT, 0).array()
                : binary;
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        array.appendJson(value, out);
    }

    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        array.appendSortKey(value, out);
    }
}
