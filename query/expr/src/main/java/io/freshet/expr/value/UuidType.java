package io.freshet.expr.value;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;

/** {@code uuid}: 32 hex digits, with a hyphen allowed after any four and braces around all. */
record UuidType() implements PlainBytesType {
    private static final String GROUPS = "(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}";
    private static final Pattern SPELLING = Pattern.compile(GROUPS + "|\\{" + GROUPS + "}");

    @Override
    public Datum parse(String text) {
        if (!SPELLING.matcher(text).matches()) {
            throw Errors.invalidSyntax("uuid", text);
        }
        String digits = text.startsWith("{") ? text.substring(1, text.length() - 1) : text;
        return Datum.of(HexFormat.of().parseHex(digits.replace("-", "")));
    }

    @Override
    public String format(Datum value) {
        ByteBuffer bytes = ByteBuffer.wrap(value.bytes());
        return new UUID(bytes.getLong(), bytes.getLong()).toString();
    }

    @Override
    public Datum receive(byte[] binary) {
        return Datum.of(Binary.exactly(binary, TypeKind.UUID.length(), "uuid").array());
    }
}
