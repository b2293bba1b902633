package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** Checks clients' bytes on their way to becoming text. */
public final class Utf8 {
    private Utf8() {}

    /** The text; 22021 if the bytes are not UTF-8, or hold a zero. */
    public static String decode(byte[] bytes, int offset, int length) {
        validate(bytes, offset, length);
        return new String(bytes, offset, length, UTF_8);
    }

    static void validate(byte[] bytes, int offset, int length) {
        boolean ascii = true;
        for (int i = offset; i < offset + length; i++) {
            if (bytes[i] == 0) {
                throw invalid(": 0x00");
            }
            ascii &= bytes[i] > 0;
        }
        if (!ascii) {
            try {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
            } catch (CharacterCodingException _) {
                throw invalid("");
            }
        }
    }

    private static SqlException invalid(String detail) {
        return new SqlException(
                SqlState.CHARACTER_NOT_IN_REPERTOIRE, "invalid byte sequence for encoding \"UTF8\"" + detail);
    }

    static boolean isContinuation(byte b) {
        return (b & 0xC0) == 0x80;
    }

    /** The number of characters. */
    public static int length(byte[] text) {
        int length = 0;
        for (byte b : text) {
            length += isContinuation(b) ? 0 : 1;
        }
        return length;
    }

    /** Where the first {@code characters} characters end; the text's end if it has fewer. */
    public static int offsetOf(byte[] text, long characters) {
        int at = 0;
        for (long left = characters; left > 0 && at < text.length; left--) {
            at = next(text, at);
        }
        return at;
    }

    /** Where the character after the one at {@code at} starts. */
    public static int next(byte[] text, int at) {
        int next = at + 1;
        while (next < text.length && isContinuation(text[next])) {
            next++;
        }
        return next;
    }

    /** Without the spaces at its end. */
    public static byte[] unpadded(byte[] text) {
        int end = text.length;
        while (end > 0 && text[end - 1] == ' ') {
            end--;
        }
        return end == text.length ? text : Arrays.copyOf(text, end);
    }
}
