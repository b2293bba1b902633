package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.math.BigInteger;
import java.nio.ByteBuffer;

/** The three integers, and {@code oid}, which is unsigned, reads negative numbers modulo 2^32 and a leading 0 as octal. */
record IntegerType(TypeKind kind) implements PlainWordType {
    @Override
    public Datum parse(String text) {
        byte[] utf8 = text.getBytes(UTF_8);
        return parse(utf8, 0, utf8.length);
    }

    @Override
    public Datum parse(byte[] utf8, int offset, int length) {
        long plain = kind == TypeKind.OID ? Numerics.NO_WORD : Integers.parsePlain(utf8, offset, length, false);
        return plain != Numerics.NO_WORD && Integers.fits(Numerics.unscaled(plain), kind)
                ? Datum.of(Numerics.unscaled(plain))
                : parseAnySpelling(Utf8.decode(utf8, offset, length));
    }

    private Datum parseAnySpelling(String text) {
        String digits = Ascii.trim(text);
        BigInteger number =
                Integers.parse(kind == TypeKind.OID ? digits.replaceFirst("^([+-]?0)(?=\\d)", "$1o") : digits);
        if (number == null) {
            throw Errors.invalidSyntax(kind.sqlName(), text);
        }
        if (kind == TypeKind.OID && number.bitLength() < Integer.SIZE) {
            return Datum.of(Integer.toUnsignedLong(number.intValue()));
        }
        if (number.bitLength() >= Long.SIZE || !Integers.fits(number.longValue(), kind)) {
            throw Errors.outOfRange("value \"" + text + "\" is out of range for type " + kind.sqlName());
        }
        return Datum.of(number.longValue());
    }

    @Override
    public String format(Datum value) {
        return Long.toString(value.word());
    }

    @Override
    public Datum receive(byte[] binary) {
        ByteBuffer in = Binary.exactly(binary, kind.length(), kind.sqlName());
        return switch (kind) {
            case INT2 -> Datum.of(in.getShort());
            case INT4 -> Datum.of(in.getInt());
            case OID -> Datum.of(Integer.toUnsignedLong(in.getInt()));
            default -> Datum.of(in.getLong());
        };
    }

    @Override
    public byte[] send(Datum value) {
        return Binary.integer(value.word(), kind.length());
    }

    @Override
    public void appendJson(Datum value, StringBuilder out) {
        if (kind == TypeKind.OID) {
            JsonText.appendString(format(value), out);
        } else {
            out.append(value.word());
        }
    }
}
