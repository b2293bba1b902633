package io.freshet.expr.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Effort;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Utf8;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** LIKE and ILIKE, matched on UTF-8 bytes. Only the latest {@code %} is ever retried, so no pattern is exponential. */
final class LikeFunctions {
    private static final List<String> SUBJECTS = List.of("text", "bpchar", "name");

    private LikeFunctions() {}

    static void define(Library library) {
        library.strict("~~(#, text) bool", SUBJECTS, a -> Datum.of(like(a)));
        library.strict("!~~(#, text) bool", SUBJECTS, a -> Datum.of(!like(a)));
        library.strict("~~*(#, text) bool", SUBJECTS, a -> Datum.of(like(lower(a, 0), lower(a, 1))));
        library.strict("!~~*(#, text) bool", SUBJECTS, a -> Datum.of(!like(lower(a, 0), lower(a, 1))));
        library.strict("~~(bytea, bytea) bool", a -> Datum.of(like(asCharacters(a, 0), asCharacters(a, 1))));
        library.strict("!~~(bytea, bytea) bool", a -> Datum.of(!like(asCharacters(a, 0), asCharacters(a, 1))));
        library.strict(
                "like_escape(bytea, bytea) bytea",
                a -> Datum.of(withBackslash(
                                new String(a.bytes(0), StandardCharsets.ISO_8859_1),
                                escape(new String(a.bytes(1), StandardCharsets.ISO_8859_1)))
                        .getBytes(StandardCharsets.ISO_8859_1)));
        library.strict("like_escape(text, text) text", a -> Datum.of(withBackslash(a.text(0), escape(a.text(1)))));
    }

    private static boolean like(Arguments a) {
        return a.collation().deterministic()
                ? like(a.bytes(0), a.bytes(1))
                : new CollatedSearch(a.collation(), a.bytes(0)).isLike(a.bytes(1));
    }

    static SqlException endsWithEscape() {
        return new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "LIKE pattern must not end with escape character");
    }

    private static byte[] lower(Arguments a, int index) {
        return a.alphabet().lower(a.text(index)).getBytes(UTF_8);
    }

    private static boolean like(byte[] text, byte[] pattern) {
        int t = 0;
        int p = 0;
        int retryText = 0;
        int retryPattern = -1;
        long wasted = 0;
        while (t < text.length) {
            byte symbol = p < pattern.length ? pattern[p] : 0;
            if (symbol == '\\' && p + 1 == pattern.length) {
                throw endsWithEscape();
            }
            if (symbol == '%') {
                if (++p == pattern.length) {
                    return true;
                }
                retryPattern = p;
                retryText = t;
            } else if (symbol == '_') {
                p++;
                t = Utf8.next(text, t);
            } else if (text[t] == (symbol == '\\' ? pattern[p + 1] : symbol)) {
                p += symbol == '\\' ? 2 : 1;
                t++;
            } else if (retryPattern >= 0) {
                wasted += t - retryText;
                if (wasted >= Effort.GATHERED_STEPS) {
                    Effort.spend(wasted);
                    wasted = 0;
                }
                retryText = nextCandidate(text, Utf8.next(text, retryText), pattern[retryPattern]);
                t = retryText;
                p = retryPattern;
            } else {
                return false;
            }
        }
        while (p < pattern.length && pattern[p] == '%') {
            p++;
        }
        return p == pattern.length;
    }

    /** Passes over the text at which a pattern that goes on with this byte can't start. No character starts as another goes on. */
    private static int nextCandidate(byte[] text, int from, byte first) {
        int at = from;
        while (first != '_' && first != '\\' && at < text.length && text[at] != first) {
            at++;
        }
        return at;
    }

    /** The character of an ESCAPE clause, or -1 if it names none. */
    static int escape(String clause) {
        if (clause.codePointCount(0, clause.length()) > 1) {
            throw new SqlException(SqlState.INVALID_ESCAPE_SEQUENCE, "invalid escape string");
        }
        return clause.isEmpty() ? -1 : clause.codePointAt(0);
    }

    /** The same pattern, written for a backslash as its escape. */
    private static String withBackslash(String pattern, int escape) {
        StringBuilder out = new StringBuilder();
        boolean escaped = false;
        for (int c : pattern.codePoints().toArray()) {
            boolean isEscape = c == escape && !escaped;
            if (isEscape) {
                out.append('\\');
            } else {
                out.append(c == '\\' && !escaped ? "\\" : "").appendCodePoint(c);
            }
            escaped = isEscape;
        }
        return out.toString();
    }

    /** Text with a character for each byte. No text holds a zero, so another character stands for it. */
    private static byte[] asCharacters(Arguments a, int index) {
        return new String(a.bytes(index), StandardCharsets.ISO_8859_1)
                .replace('\0', (char) 0x100)
                .getBytes(UTF_8);
    }
}
