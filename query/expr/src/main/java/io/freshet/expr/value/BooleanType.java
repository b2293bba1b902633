package io.freshet.expr.value;

import io.freshet.expr.Datum;

/** {@code boolean}, which is read from any unambiguous beginning of its words. */
record BooleanType() implements PlainWordType {
    @Override
    public Datum parse(String text) {
        return switch (Ascii.lower(Ascii.trim(text))) {
            case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> Datum.TRUE;
            case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> Datum.FALSE;
            default -> throw Errors.invalidSyntax("boolean", text);
        };
    }

    @Override
    public String format(Datum value) {
        return value.word() != 0 ? "t" : "f";
    }

    @Override
    public Datum receive(byte[] binary) {
        return Datum.of(Binary.exactly(binary, 1, "boolean").get() != 0);
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), 1);
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        out.append(value.word() != 0);
    }
}
