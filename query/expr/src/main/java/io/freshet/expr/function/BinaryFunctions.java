package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.ByteStrings;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Integers;
import io.freshet.expr.value.ValueType;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** Functions on {@code bytea}, digests, and the encodings of bytes as text. */
final class BinaryFunctions {
    private static final Base64.Encoder BASE64 = Base64.getMimeEncoder(76, new byte[] {'\n'});

    private BinaryFunctions() {}

    static void define(Library library) {
        library.strict("length octet_length(bytea) int4", a -> Datum.of(a.bytes(0).length));
        library.strict("||(bytea, bytea) bytea", a -> StringFunctions.concat(a.bytes(0), a.bytes(1)));
        library.strict("substring substr(bytea, int4#) bytea", List.of("", ", int4"), BinaryFunctions::substring);
        library.strict("bit_length(bytea) int4", a -> Datum.of(8L * a.bytes(0).length));
        library.strict(
                "position(bytea, bytea) int4",
                a -> Datum.of(1L
                        + new TextSearch(new String(a.bytes(1), StandardCharsets.ISO_8859_1))
                                .in(new String(a.bytes(0), StandardCharsets.ISO_8859_1), 0)));
        library.strict("crc32(bytea) int8", a -> checksum(new CRC32(), a));
        library.strict("crc32c(bytea) int8", a -> checksum(new CRC32C(), a));
        library.strict("get_byte(bytea, int4) int4", BinaryFunctions::getByte);
        library.strict(
                "md5(#) text",
                List.of("text", "bytea"),
                a -> Datum.of(HexFormat.of().formatHex(digest("MD5", a))));
        for (int bits : List.of(224, 256, 384, 512)) {
            library.strict("sha" + bits + "(bytea) bytea", a -> Datum.of(digest("SHA-" + bits, a)));
        }
        library.strict("encode(bytea, text) text", a -> Datum.of(encode(a.bytes(0), a.text(1))));
        library.strict("decode(text, text) bytea", a -> Datum.of(decode(a.text(0), a.text(1))));
        library.strict("convert_to(text, name) bytea", BinaryFunctions::convert);
        library.strict("convert_from(bytea, name) text", BinaryFunctions::convert);
        library.strict("to_hex(int4) text", a -> Datum.of(Integer.toHexString(a.integer(0))));
        library.strict("to_hex(int8) text", a -> Datum.of(Long.toHexString(a.word(0))));
        library.strict("to_bin(int4) text", a -> Datum.of(Integer.toBinaryString(a.integer(0))));
        library.strict("to_bin(int8) text", a -> Datum.of(Long.toBinaryString(a.word(0))));
        library.strict("to_oct(int4) text", a -> Datum.of(Integer.toOctalString(a.integer(0))));
        library.strict("to_oct(int8) text", a -> Datum.of(Long.toOctalString(a.word(0))));
    }

    private static Datum substring(Arguments a) {
        byte[] bytes = a.bytes(0);
        long start = a.word(1) - 1;
        long end = a.count() == 2 ? bytes.length : start + StringFunctions.length(a.word(2));
        return Datum.of(Arrays.copyOfRange(
                bytes, Math.clamp(start, 0, bytes.length), Math.clamp(Math.max(start, end), 0, bytes.length)));
    }

    private static Datum getByte(Arguments a) {
        byte[] bytes = a.bytes(0);
        if (a.word(1) < 0 || a.word(1) >= bytes.length) {
            throw new SqlException(
                    SqlState.ARRAY_SUBSCRIPT_ERROR,
                    "index " + a.word(1) + " out of valid range, 0.." + (bytes.length - 1));
        }
        return Datum.of(bytes[a.integer(1)] & 0xFF);
    }

    private static byte[] digest(String algorithm, Arguments a) {
        try {
            return MessageDigest.getInstance(algorithm).digest(a.bytes(0));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static String encode(byte[] bytes, String format) {
        Errors.checkValueSize(2L * bytes.length);
        return switch (Ascii.lower(format)) {
            case "hex" -> HexFormat.of().formatHex(bytes);
            // PostgreSQL ends every full line, even the last; 57 bytes fill one.
            case "base64" -> BASE64.encodeToString(bytes) + (bytes.length > 0 && bytes.length % 57 == 0 ? "\n" : "");
            case "escape" -> ByteStrings.escape(bytes);
            default -> throw unknownFormat(format);
        };
    }

    private static byte[] decode(String text, String format) {
        return switch (Ascii.lower(format)) {
            case "hex" -> ByteStrings.fromHex(text);
            case "base64" -> fromBase64(text.replaceAll("[ \\t\\r\\n]", ""));
            case "escape" -> ByteStrings.unescape(text);
            default -> throw unknownFormat(format);
        };
    }

    private static byte[] fromBase64(String text) {
        if (text.length() % 4 != 0) {
            throw Errors.invalidParameter("invalid base64 end sequence");
        }
        try {
            return Base64.getDecoder().decode(text);
        } catch (IllegalArgumentException e) {
            throw Errors.invalidParameter("invalid base64 sequence: " + e.getMessage());
        }
    }

    private static SqlException unknownFormat(String format) {
        return Errors.invalidParameter("unrecognized encoding: \"" + format + "\"");
    }

    private static Datum convert(Arguments a) {
        if (!a.text(1).matches("(?i)utf-?8")) {
            throw SqlException.unsupported("the encoding \"" + a.text(1) + "\"");
        }
        return ValueType.of(SqlType.TEXT).receive(a.bytes(0));
    }

    private static Datum checksum(Checksum sum, Arguments a) {
        sum.update(a.bytes(0));
        return Datum.of(sum.getValue());
    }

    /** Only a value with all of the type's bytes can be negative. */
    static Datum toInteger(byte[] bytes, TypeKind kind) {
        if (bytes.length > kind.length()) {
            throw Integers.outOfRange(kind);
        }
        return Datum.of((bytes.length == kind.length() ? new BigInteger(bytes) : new BigInteger(1, bytes)).longValue());
    }
}
