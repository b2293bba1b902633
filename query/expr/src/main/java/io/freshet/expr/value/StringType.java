package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import java.util.Arrays;

/** {@code text}, {@code varchar(n)}, {@code char(n)} and {@code name}. */
record StringType(SqlType type) implements PlainBytesType {
    private static final int MAX_NAME_BYTES = 63;

    @Override
    public Datum parse(String text) {
        return receive(text.getBytes(UTF_8));
    }

    @Override
    public Datum parse(byte[] utf8, int offset, int length) {
        return receive(Arrays.copyOfRange(utf8, offset, offset + length));
    }

    @Override
    public Datum receive(byte[] binary) {
        Utf8.validate(binary, 0, binary.length);
        return fit(Datum.of(binary), false);
    }

    @Override
    public Datum fit(Datum value, boolean explicit) {
        byte[] bytes = value.bytes();
        if (type.kind() == TypeKind.NAME && bytes.length > MAX_NAME_BYTES) {
            int end = MAX_NAME_BYTES;
            while (Utf8.isContinuation(bytes[end])) {
                end--;
            }
            return Datum.of(Arrays.copyOf(bytes, end));
        }
        if (!type.hasModifier()) {
            return value;
        }
        int missing = type.maxLength() - Utf8.length(bytes);
        if (missing < 0) {
            int end = Utf8.offsetOf(bytes, type.maxLength());
            if (!explicit && Utf8.unpadded(bytes).length > end) {
                throw new SqlException(SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
            }
            return Datum.of(Arrays.copyOf(bytes, end));
        }
        return type.kind() == TypeKind.BPCHAR ? Datum.of(value.text() + " ".repeat(missing)) : value;
    }

    @Override
    public String format(Datum value) {
        return value.text();
    }

    @Override
    public byte[] formatUtf8(Datum value) {
        return value.bytes();
    }

    @Override
    public Datum key(Datum value) {
        return type.kind() == TypeKind.BPCHAR ? Datum.of(Utf8.unpadded(value.bytes())) : value;
    }
}
