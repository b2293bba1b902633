package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.expr.Datum;

/** The one-byte {@code "char"}. Zero is written as nothing, and a byte beyond ASCII in octal. */
record CharType() implements PlainWordType {
    @Override
    public Datum parse(String text) {
        if (text.matches("\\\\[0-7]{3}")) {
            return Datum.of(Integer.parseInt(text.substring(1), 8) & 0xFF);
        }
        return Datum.of(text.isEmpty() ? 0 : text.getBytes(UTF_8)[0] & 0xFF);
    }

    @Override
    public String format(Datum value) {
        int code = (int) value.word();
        if (code == 0) {
            return "";
        }
        return code < 128 ? Character.toString(code) : "\\" + Integer.toOctalString(code);
    }

    @Override
    public Datum receive(byte[] binary) {
        return Datum.of(Binary.exactly(binary, 1, "\"char\"").get() & 0xFF);
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), 1);
    }
}
