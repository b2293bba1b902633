package io.freshet.expr.function;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.Errors;
import java.util.HexFormat;

/**
 * Compiles PostgreSQL's regular expressions for RE2/J, which matches in linear time and can prefer the longest match as
 * PostgreSQL does. What needs backtracking is refused.
 */
final class Regexes {
    /** A pattern and its flags. */
    record Source(String pattern, String flags) {}

    private static final int MAX_GROUPS = 250;
    private static final int MAX_REPEAT = 255;
    private static final long MAX_EXPANDED_SIZE = 100_000;
    private static final Pattern BOUND = Pattern.compile("\\{(\\d{1,9})(?:,(\\d{0,9}))?}");

    private final String source;
    private final boolean ignoresCase;
    private final boolean newlineSensitive;
    private final StringBuilder out = new StringBuilder();
    /** For each open group, its size so far once every bound is written out. */
    private final long[] sizes = new long[MAX_GROUPS + 1];

    private long lastSize;
    private int depth;
    private int at;
    private boolean lazy;

    private Regexes(String source, String flags) {
        this.source = source;
        this.ignoresCase = flags.lastIndexOf('i') > flags.lastIndexOf('c');
        this.newlineSensitive = Math.max(flags.lastIndexOf('n'), flags.lastIndexOf('m')) > flags.lastIndexOf('s');
    }

    static Pattern compile(Source source) {
        for (char flag : source.flags().toCharArray()) {
            if ("gicnms".indexOf(flag) < 0) {
                throw "bepqtwx".indexOf(flag) >= 0
                        ? SqlException.unsupported("the regular expression option \"" + flag + "\"")
                        : Errors.invalidParameter("invalid regular expression option: \"" + flag + "\"");
            }
        }
        return source.pattern().startsWith("(?i)")
                ? new Regexes(source.pattern().substring(4), source.flags() + "i").compile()
                : new Regexes(source.pattern(), source.flags()).compile();
    }

    private Pattern compile() {
        while (at < source.length()) {
            translateNext();
            if (sizes[depth] > MAX_EXPANDED_SIZE) {
                throw invalid("it is too complex");
            }
        }
        try {
            return Pattern.compile(
                    out.toString(),
                    (ignoresCase ? Pattern.CASE_INSENSITIVE : 0)
                            | (newlineSensitive ? Pattern.MULTILINE : Pattern.DOTALL)
                            | (lazy ? 0 : Pattern.LONGEST_MATCH));
        } catch (PatternSyntaxException e) {
            throw invalid(e.getDescription());
        }
    }

    private void translateNext() {
        char c = source.charAt(at++);
        switch (c) {
            case '(' -> openGroup();
            case ')' -> {
                if (depth == 0) {
                    throw invalid("parentheses () not balanced");
                }
                atom(")", sizes[depth--] + 1);
            }
            case '[' -> atom(bracket(), 1);
            case '\\' -> atom(escape(), 1);
            case '{' -> bound();
            case '*', '+', '?' -> quantifier(String.valueOf(c));
            // RE2/J would fold the case of any letter, but the C locale knows only ASCII's.
            default ->
                atom(ignoresCase && c > 127 && !Character.isSurrogate(c) ? "(?-i:" + c + ")" : String.valueOf(c), 1);
        }
    }

    private void atom(String text, long size) {
        out.append(text);
        sizes[depth] += size;
        lastSize = size;
    }

    private void quantifier(String text) {
        out.append(text);
        lazy |= source.startsWith("?", at);
    }

    private void openGroup() {
        if (source.startsWith("?", at) && !source.startsWith("?:", at)) {
            throw SqlException.unsupported("lookaround or an embedded option in a regular expression");
        }
        if (depth == MAX_GROUPS) {
            throw invalid("it is too complex");
        }
        sizes[++depth] = 0;
        out.append('(');
    }

    private void bound() {
        if (at == source.length() || !Ascii.isDigit(source.charAt(at))) {
            atom("\\{", 1);
            return;
        }
        var bound = BOUND.matcher(source.substring(at - 1, Math.max(at, source.indexOf('}', at) + 1)));
        if (!bound.matches()) {
            throw invalid("braces {} not balanced");
        }
        String upper = bound.group(2);
        int most = Integer.parseInt(upper == null || upper.isEmpty() ? bound.group(1) : upper);
        if (most > MAX_REPEAT) {
            throw invalid("invalid repetition count(s)");
        }
        at += bound.end() - 1;
        sizes[depth] += lastSize * most;
        quantifier(bound.group());
    }

    private String bracket() {
        StringBuilder set = new StringBuilder("[");
        boolean negated = source.startsWith("^", at);
        int first = negated ? at + 1 : at;
        while (at <= first || !source.startsWith("]", at)) {
            if (at == source.length()) {
                throw invalid("brackets [] not balanced");
            }
            if (source.startsWith("[.", at) || source.startsWith("[=", at)) {
                throw SqlException.unsupported("a collating element in a regular expression");
            }
            int end = source.startsWith("[:", at) ? Math.max(source.indexOf(":]", at) + 2, at + 1) : at + 1;
            String item = source.substring(at, end);
            at = end;
            set.append(item.equals("\\") ? escape() : item);
        }
        at++;
        return negated && newlineSensitive
                ? set.insert(set.charAt(set.length() - 1) == '-' ? set.length() - 1 : set.length(), "\\n") + "]"
                : set + "]";
    }

    private String escape() {
        if (at == source.length()) {
            throw invalid("invalid escape \\ sequence");
        }
        char c = source.charAt(at++);
        return switch (c) {
            case 'd', 'D', 'w', 'W', 'A', 'a', 'f', 'n', 'r', 't', 'v', 's', 'S' -> "\\" + c;
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'Z' -> "\\z";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            case 'e' -> "\\x1b";
            case 'x', 'u', 'U' -> codePoint(c == 'u' ? 4 : 8);
            case 'm', 'M', 'c', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9' ->
                throw SqlException.unsupported("\\" + c + " in a regular expression");
            default -> {
                if (Ascii.isLetter(c)) {
                    throw invalid("invalid escape \\ sequence");
                }
                yield c < 128 ? "\\" + c : String.valueOf(c);
            }
        };
    }

    private String codePoint(int mostDigits) {
        int start = at;
        while (at < source.length() && at - start < mostDigits && HexFormat.isHexDigit(source.charAt(at))) {
            at++;
        }
        return "\\x{" + source.substring(start, at) + "}";
    }

    private static SqlException invalid(String reason) {
        return new SqlException(SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: " + reason);
    }
}
