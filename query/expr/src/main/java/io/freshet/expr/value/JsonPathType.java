package io.freshet.expr.value;

import io.freshet.expr.Datum;

/** {@code jsonpath}, kept as its normalised text. */
record JsonPathType() implements PlainBytesType {
    @Override
    public Datum parse(String text) {
        String normal = JsonPathText.of(JsonPath.parse(text));
        // It has more brackets, so it may be past a limit.
        JsonPath.parse(normal);
        return Datum.of(normal);
    }

    @Override
    public String format(Datum value) {
        return value.text();
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse(Binary.versioned(binary, "jsonpath"));
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.withVersion(value.bytes());
    }
}
