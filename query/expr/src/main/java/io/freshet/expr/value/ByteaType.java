package io.freshet.expr.value;

import io.freshet.expr.Datum;
import java.util.HexFormat;

/** {@code bytea}, read in the hex or the escape format and written in hex. */
record ByteaType() implements PlainBytesType {
    @Override
    public Datum parse(String text) {
        return Datum.of(text.startsWith("\\x") ? ByteStrings.fromHex(text.substring(2)) : ByteStrings.unescape(text));
    }

    @Override
    public String format(Datum value) {
        return "\\x" + HexFormat.of().formatHex(value.bytes());
    }

    @Override
    public Datum receive(byte[] binary) {
        return Datum.of(binary);
    }
}
