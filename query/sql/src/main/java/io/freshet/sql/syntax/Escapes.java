package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.value.Utf8;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the backslash escapes of an {@code E'...'} string. Octal and hex escapes are bytes of its UTF-8. */
final class Escapes {
    private final String raw;
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private int at;

    private Escapes(String raw) {
        this.raw = raw;
    }

    static String decode(String raw) {
        Escapes escapes = new Escapes(raw);
        while (escapes.at < raw.length()) {
            escapes.next();
        }
        byte[] utf8 = escapes.out.toByteArray();
        return Utf8.decode(utf8, 0, utf8.length);
    }

    /** The text of a {@code U&'...'} string, which has escapes of four hex digits, or of a plus and six. */
    static String decodeUnicode(String raw, char escape) {
        String mark = Pattern.quote(String.valueOf(escape));
        return decode(Pattern.compile(mark + "(?:(\\p{XDigit}{4})|\\+(\\p{XDigit}{6})|(" + mark + "))?|['\\\\]")
                .matcher(raw)
                .replaceAll(match -> {
                    if (match.group().equals(String.valueOf(escape))) {
                        throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape");
                    }
                    return Matcher.quoteReplacement(
                            match.group(1) != null
                                    ? "\\u" + match.group(1)
                                    : match.group(2) != null
                                            ? "\\U00" + match.group(2)
                                            : "\\u%04x".formatted((int)
                                                    match.group().charAt(0)));
                }));
    }

    private void next() {
        int c = take();
        if (c == '\\') {
            escape();
        } else {
            write(c == '\'' ? take() : c);
        }
    }

    private void escape() {
        if (hasDigit(8)) {
            out.write(digits(8, 3));
            return;
        }
        int c = take();
        switch (c) {
            case 'b' -> write('\b');
            case 'f' -> write('\f');
            case 'n' -> write('\n');
            case 'r' -> write('\r');
            case 't' -> write('\t');
            case 'v' -> write(0x0b);
            case 'x' -> out.write(hasDigit(16) ? digits(16, 2) : 'x');
            case 'u', 'U' -> write(codePoint(c));
            default -> write(c);
        }
    }

    private int codePoint(int letter) {
        int first = codeUnit(letter);
        if (isIn(first, Character.MIN_HIGH_SURROGATE) && (raw.startsWith("\\u", at) || raw.startsWith("\\U", at))) {
            at++;
            int second = codeUnit(take());
            if (isIn(second, Character.MIN_LOW_SURROGATE)) {
                return Character.toCodePoint((char) first, (char) second);
            }
        }
        if (first == 0 || !Character.isValidCodePoint(first) || Character.getType(first) == Character.SURROGATE) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "invalid Unicode escape value");
        }
        return first;
    }

    private static boolean isIn(int unit, char firstSurrogate) {
        return unit >> 10 == firstSurrogate >> 10;
    }

    private int codeUnit(int letter) {
        int length = letter == 'u' ? 4 : 8;
        int start = at;
        int value = digits(16, length);
        if (at - start != length) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid Unicode escape");
        }
        return value;
    }

    private int digits(int radix, int most) {
        int value = 0;
        for (int i = 0; i < most && hasDigit(radix); i++) {
            value = value * radix + Character.digit(take(), radix);
        }
        return value;
    }

    private boolean hasDigit(int radix) {
        return at < raw.length() && Lexer.isDigit(raw.charAt(at), radix);
    }

    private int take() {
        int c = raw.codePointAt(at);
        at += Character.charCount(c);
        return c;
    }

    private void write(int codePoint) {
        out.writeBytes(Character.toString(codePoint).getBytes(StandardCharsets.UTF_8));
    }
}
