package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;

/** {@code xid8}: a transaction's number. */
record Xid8Type() implements PlainWordType {
    @Override
    public Datum parse(String text) {
        String digits = Ascii.trim(text);
        if (!digits.matches("0|[1-9]\\d*+")) {
            throw Errors.invalidSyntax("xid8", text);
        }
        try {
            return Datum.of(Long.parseLong(digits));
        } catch (NumberFormatException _) {
            throw SqlException.unsupported("an xid8 of 2^63 or more");
        }
    }

    @Override
    public String format(Datum value) {
        return Long.toString(value.word());
    }

    @Override
    public Datum receive(byte[] binary) {
        return parse(
                Long.toUnsignedString(Binary.exactly(binary, Long.BYTES, "xid8").getLong()));
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), Long.BYTES);
    }
}
