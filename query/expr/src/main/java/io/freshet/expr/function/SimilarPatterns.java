package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.List;

/** Writes the pattern of SIMILAR TO as a regular expression. */
final class SimilarPatterns {
    /** Two escaped quotes mark the part that SUBSTRING gives. It takes all that it can, and the part before it the least. */
    private static final List<String> MARKERS = List.of("){1,1}?(", "){1,1}(?:");

    private final StringBuilder out = new StringBuilder("^(?:");
    private int markers;
    private int brackets;

    /** How far into its brackets the pattern is: 1 at their start, 2 after a caret, and from 3 on they can close. */
    private int progress;

    private SimilarPatterns() {}

    static String toRegex(String pattern, int escape) {
        SimilarPatterns similar = new SimilarPatterns();
        boolean escaped = false;
        for (int c : pattern.codePoints().toArray()) {
            if (escaped) {
                similar.escaped(c);
            } else if (c != escape) {
                similar.plain(c);
            }
            escaped = !escaped && c == escape;
        }
        return similar.out.append(")$").toString();
    }

    private void escaped(int c) {
        if (c != '"' || brackets > 0) {
            out.append('\\').appendCodePoint(c);
            progress = 3;
        } else if (markers < MARKERS.size()) {
            out.append(MARKERS.get(markers++));
        } else {
            throw new SqlException(
                    SqlState.INVALID_USE_OF_ESCAPE_CHARACTER,
                    "SQL regular expression may not contain more than two escape-double-quote separators");
        }
    }

    private void plain(int c) {
        out.append(brackets > 0 && c != '\\' ? Character.toString(c) : symbol(c));
        if (c == '[') {
            progress = brackets++ == 0 ? 1 : 3;
        } else if (c == ']' && brackets > 0 && progress > 2) {
            brackets--;
        } else {
            progress = c == '^' ? progress + 1 : 3;
        }
    }

    private static String symbol(int c) {
        return switch (c) {
            case '%' -> ".*";
            case '_' -> ".";
            case '(' -> "(?:";
            case '\\', '.', '^', '$' -> "\\" + (char) c;
            default -> Character.toString(c);
        };
    }
}
