package io.freshet.expr.regex;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A cursor over a pattern, with the options that its flags and its beginning set. */
final class PatternText {
    static final int NO_CHARACTER = -1;
    private static final Pattern OPTIONS = Pattern.compile("\\(\\?([a-zA-Z]++)(\\))?");

    private final String text;
    int at;
    boolean ignoresCase;
    boolean literal;

    /** Whether a dot or a negated bracket leaves out the newline. */
    boolean stopsAtLines;

    /** Whether {@code ^} and {@code $} match at each line. */
    boolean anchorsAtLines;

    private boolean expanded;

    PatternText(Regex.Source source) {
        this.text = source.pattern();
        for (char flag : source.flags().toCharArray()) {
            if (flag != 'g' && !set(flag)) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE, "invalid regular expression option: \"" + flag + "\"");
            }
        }
        literal = literal || accept("***=");
        if (!literal) {
            accept("***:");
            Matcher options = OPTIONS.matcher(text).region(at, text.length());
            if (options.lookingAt()) {
                require(
                        options.group(1).chars().allMatch(this::set) && options.group(2) != null,
                        "invalid embedded option");
                at = options.end();
            }
        }
    }

    private boolean set(int flag) {
        switch (flag) {
            case 'c', 'i' -> ignoresCase = flag == 'i';
            case 't', 'x' -> expanded = flag == 'x';
            case 'q' -> literal = true;
            case 'm', 'n', 'p', 's', 'w' -> {
                stopsAtLines = flag != 's' && flag != 'w';
                anchorsAtLines = flag != 's' && flag != 'p';
            }
            case 'b', 'e' -> throw SqlException.unsupported("the regular expression option \"" + (char) flag + "\"");
            default -> {
                return false;
            }
        }
        return true;
    }

    static void require(boolean wellFormed, String otherwise) {
        if (!wellFormed) {
            throw Term.invalid(otherwise);
        }
    }

    boolean atEnd() {
        return at >= text.length();
    }

    int peek() {
        return atEnd() ? NO_CHARACTER : text.codePointAt(at);
    }

    int take() {
        int c = peek();
        at += Character.charCount(c);
        return c;
    }

    boolean sees(String expected) {
        return text.startsWith(expected, at);
    }

    boolean accept(String expected) {
        boolean seen = sees(expected);
        at += seen ? expected.length() : 0;
        return seen;
    }

    /** Takes the text before a closing mark, and the mark. Without one it takes all the rest, and gives null. */
    @Nullable
    String takeUntil(String mark) {
        int start = at;
        int end = text.indexOf(mark, at);
        at = end < 0 ? text.length() : end + mark.length();
        return end < 0 ? null : text.substring(start, end);
    }

    /** Passes over comments and, in the expanded syntax, white space. */
    void skipComments() {
        while (true) {
            if (accept("(?#")) {
                takeUntil(")");
            } else if (expanded && accept("#")) {
                takeUntil("\n");
            } else if (expanded && (peek() == ' ' || (peek() >= '\t' && peek() <= '\r'))) {
                at++;
            } else {
                return;
            }
        }
    }

    boolean seesDigit(int radix) {
        return peek() < 128 && Character.digit(peek(), radix) >= 0;
    }

    /** A number of some digits, or -1 if there are too few. One that is too large becomes the largest int. */
    int number(int radix, int leastDigits, int mostDigits) {
        long value = 0;
        int digits = 0;
        for (; digits < mostDigits && seesDigit(radix); digits++) {
            value = Math.min(value * radix + Character.digit(take(), radix), Integer.MAX_VALUE);
        }
        return digits < leastDigits ? -1 : (int) value;
    }
}
