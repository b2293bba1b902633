package io.freshet.gateway.copy;

import io.freshet.core.SqlException;
import java.util.function.Consumer;

/** Reads the text format, in which a backslash escapes what follows it. */
final class TextReader extends LineReader {
    private int position;

    TextReader(CopyOptions options, Consumer<Fields> consumer) {
        super(options, consumer);
    }

    @Override
    boolean scanToLineEnd() {
        byte[] in = buffer;
        int i = start + scanned;
        while (i < limit && in[i] != '\n' && in[i] != '\r') {
            i += in[i] == '\\' ? 2 : 1;
        }
        scanned = i - start;
        return i < limit;
    }

    @Override
    void split(int from, int to) {
        byte[] in = buffer;
        byte[] out = fields.reset(to - from);
        byte delimiter = options.delimiter();
        int written = 0;
        int fieldStart = from;
        for (int i = from; i < to; ) {
            byte b = in[i++];
            if (b == delimiter) {
                fields.add(bareKind(fieldStart, i - 1), written);
                fieldStart = i;
            } else if (b != '\\') {
                out[written++] = b;
            } else if (i < to) {
                position = i;
                out[written++] = unescape(to);
                i = position;
            }
        }
        fields.add(bareKind(fieldStart, to), written);
    }

    /** Reads what follows a backslash, from {@link #position} on. */
    private byte unescape(int to) {
        if (digit(8, to) >= 0) {
            return number(8, 3, to);
        }
        byte b = buffer[position++];
        return switch (b) {
            case 'b' -> '\b';
            case 'f' -> '\f';
            case 'n' -> '\n';
            case 'r' -> '\r';
            case 't' -> '\t';
            case 'v' -> 0x0B;
            case 'x' -> digit(16, to) >= 0 ? number(16, 2, to) : b;
            case '.' -> throw badFormat("end-of-copy marker is not alone on its line");
            default -> b;
        };
    }

    private byte number(int radix, int maxDigits, int to) {
        int value = 0;
        for (int i = 0; i < maxDigits && digit(radix, to) >= 0; i++, position++) {
            value = value * radix + digit(radix, to);
        }
        return (byte) value;
    }

    private int digit(int radix, int to) {
        return position < to && buffer[position] > 0 ? Character.digit(buffer[position], radix) : -1;
    }

    @Override
    SqlException strayReturn() {
        return badFormat("literal carriage return found in data", "Write a carriage return as \\r.");
    }

    @Override
    void afterEndMarker() {
        // PostgreSQL ignores it, and in this format no value can be written as the marker.
    }
}
