package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A cursor over the tokens of a JSON path. */
final class JsonPathLexer {
    enum Kind {
        SYMBOL,
        WORD,
        STRING,
        VARIABLE,
        INTEGER,
        DECIMAL,
        END
    }

    private static final String LETTER = "[^?%$.\\[\\]{}()|&!=<>@#,*:\\-+/\\\\\" \\t\\n\\r\\f]";
    private static final String DIGITS = "\\d(?:_?\\d)*+";
    private static final String WHOLE = "(?:0|[1-9](?:_?\\d)*+)";
    private static final Pattern GAP = Pattern.compile("(?:[ \\t\\n\\r\\f]++|/\\*(?:[^*]++|\\*(?!/))*+\\*/)*+");
    private static final Pattern INTEGER = Pattern.compile(
            "0[xX]\\p{XDigit}(?:_?\\p{XDigit})*+|0[oO][0-7](?:_?[0-7])*+|0[bB][01](?:_?[01])*+|" + WHOLE);
    private static final Pattern DECIMAL = Pattern.compile("(?:W\\.(?:D)?+|\\.D|W(?=[eE][-+]?\\d))(?:[eE][-+]?D)?+"
            .replace("W", WHOLE)
            .replace("D", DIGITS));
    private static final Pattern SYMBOL =
            Pattern.compile("&&|\\|\\||\\*\\*|<=|>=|==|<>|!=|[-?%$.\\[\\]{}()|&!=<>@#,*:+/]");
    private static final Pattern LETTERS = Pattern.compile(LETTER + "++");
    private static final Pattern QUOTED = Pattern.compile("[^\"\\\\]++");
    private static final Pattern CODE =
            Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|u(\\p{XDigit}{4})|u\\{(\\p{XDigit}{1,6})})");

    private final String source;
    private final Matcher matcher;
    private int at;
    private Kind kind = Kind.END;
    private String text = "";

    JsonPathLexer(String source) {
        this.source = source;
        this.matcher = GAP.matcher(source);
        advance();
    }

    Kind kind() {
        return kind;
    }

    /** Whether the token is this symbol, or this word in any case. */
    boolean sees(String wanted) {
        return (kind == Kind.SYMBOL || kind == Kind.WORD) && Ascii.lower(text).equals(wanted);
    }

    boolean accept(String wanted) {
        boolean seen = sees(wanted);
        if (seen) {
            advance();
        }
        return seen;
    }

    void expect(String wanted) {
        if (!accept(wanted)) {
            throw unexpected();
        }
    }

    String take(Kind wanted) {
        if (kind != wanted) {
            throw unexpected();
        }
        String taken = text;
        advance();
        return taken;
    }

    SqlException unexpected() {
        return error(kind == Kind.END ? "syntax error at end" : "syntax error at or near \"" + text + "\"");
    }

    private static SqlException error(String what) {
        return new SqlException(SqlState.SYNTAX_ERROR, what + " of jsonpath input");
    }

    private void advance() {
        match(GAP);
        if (at == source.length()) {
            set(Kind.END, "");
        } else if (match(DECIMAL)) {
            number(Kind.DECIMAL);
        } else if (match(INTEGER)) {
            number(Kind.INTEGER);
        } else if (source.startsWith("\"", at)) {
            set(Kind.STRING, quoted());
        } else if (!match(SYMBOL)) {
            set(Kind.WORD, unescaped(LETTERS));
        } else if (!matcher.group().equals("$")) {
            set(Kind.SYMBOL, matcher.group());
        } else if (source.startsWith("\"", at)) {
            set(Kind.VARIABLE, quoted());
        } else if (match(LETTERS)) {
            set(Kind.VARIABLE, matcher.group());
        } else {
            set(Kind.SYMBOL, "$");
        }
    }

    private void number(Kind which) {
        set(which, matcher.group());
        if (match(LETTERS)) {
            throw error("trailing junk after numeric literal at or near \"" + text + "\"");
        }
    }

    private String quoted() {
        at++;
        String string = unescaped(QUOTED);
        if (at++ == source.length()) {
            throw error("unterminated quoted string at end");
        }
        return string;
    }

    private String unescaped(Pattern plain) {
        StringBuilder out = new StringBuilder();
        while (true) {
            if (match(plain)) {
                out.append(matcher.group());
            } else if (match(CODE)) {
                int code = Integer.parseInt(matcher.group().replaceAll("\\P{XDigit}", ""), 16);
                if (!Character.isValidCodePoint(code)) {
                    throw error("invalid Unicode code point at or near \"" + matcher.group() + "\"");
                }
                out.appendCodePoint(code);
            } else if (source.startsWith("\\", at)) {
                out.append(escaped());
            } else {
                return Jsonb.checkString(out.toString());
            }
        }
    }

    private char escaped() {
        if (at + 1 == source.length() || "ux\n".indexOf(source.charAt(at + 1)) >= 0) {
            throw error("invalid escape sequence");
        }
        char letter = source.charAt(at + 1);
        at += 2;
        int known = "bfnrtv".indexOf(letter);
        return known < 0 ? letter : "\b\f\n\r\t\013".charAt(known);
    }

    private boolean match(Pattern pattern) {
        boolean found = matcher.usePattern(pattern).region(at, source.length()).lookingAt();
        at = found ? matcher.end() : at;
        return found;
    }

    private void set(Kind newKind, String newText) {
        kind = newKind;
        text = newText;
    }
}
