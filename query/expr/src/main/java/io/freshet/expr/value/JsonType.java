package io.freshet.expr.value;

import io.freshet.expr.Datum;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** {@code json}: checked, and kept as it was written. */
record JsonType() implements ValueType {
    @Override
    public Datum parse(String text) {
        Jsonb.read(text);
        return Datum.of(text);
    }

    @Override
    public String format(Datum value) {
        return value.text();
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse(binary, 0, binary.length);
    }

    @Override
    public byte[] send(Datum value) {
        return value.bytes();
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        out.append(value.text());
    }

    /** SQL can't sort by it, but ties between whole rows must break the same way everywhere. */
    @Override
    public void appendSortKey(Datum value, ByteArrayList out) {
        SortKeys.appendBytes(value.bytes(), 0, value.bytes().length, out);
    }
}
