package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.syntax.Token.Kind;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Cuts text into tokens as PostgreSQL does with {@code standard_conforming_strings} on. */
final class Lexer {
    private static final int MAX_NAME_BYTES = 63;
    private static final int MAX_RADIX_DIGITS = 1000;
    private static final String OPERATOR_CHARACTERS = "+-*/<>=~!@#%^&|`?";
    private static final String NON_STANDARD_OPERATOR_CHARACTERS = "~!@#%^&|`?";

    private final String text;
    private final Consumer<Token> tokens;
    private int at;

    private Lexer(String text, Consumer<Token> tokens) {
        this.tokens = tokens;
        this.text = text;
    }

    /** The tokens, the last of which is the END. */
    static List<Token> tokenize(String text) {
        List<Token> tokens = new ArrayList<>();
        scan(text, tokens::add);
        return tokens;
    }

    static void scan(String text, Consumer<Token> tokens) {
        Lexer lexer = new Lexer(text, tokens);
        for (lexer.skipSpace(); lexer.at < text.length(); lexer.skipSpace()) {
            lexer.token();
        }
        lexer.add(Kind.END, "", text.length());
    }

    /** Whether the text starts with this keyword, after any comments and empty statements. It reads no further. */
    static boolean startsWith(String text, String keyword) {
        Lexer lexer = new Lexer(text, _ -> {});
        for (lexer.skipSpace(); lexer.peek(0) == ';'; lexer.skipSpace()) {
            lexer.at++;
        }
        char after = lexer.peek(keyword.length());
        return text.regionMatches(true, lexer.at, keyword, 0, keyword.length())
                && !(startsName(after) || isDigit(after) || after == '$');
    }

    private void token() {
        int start = at;
        char c = peek(0);
        if (c == '\'') {
            add(Kind.STRING, string(false), start);
        } else if (c == '"') {
            add(Kind.QUOTED_NAME, quotedName(), start);
        } else if (isDigit(c) || (c == '.' && isDigit(peek(1)))) {
            add(Kind.NUMBER, number(), start);
        } else if (startsName(c)) {
            word();
        } else if (c == '$') {
            dollar();
        } else if (OPERATOR_CHARACTERS.indexOf(c) >= 0) {
            add(Kind.OPERATOR, operator(), start);
        } else if (text.startsWith(":=", at)) {
            at += 2;
            add(Kind.OPERATOR, "=>", start);
        } else {
            at += c == ':' && peek(1) == ':' ? 2 : 1;
            add(Kind.PUNCTUATION, text.substring(start, at), start);
        }
    }

    private void word() {
        int start = at;
        char prefix = Character.toLowerCase(peek(0));
        if (peek(1) == '\'' && prefix == 'e') {
            at++;
            add(Kind.STRING, string(true), start);
            return;
        }
        if (peek(1) == '\'' && prefix == 'n') {
            at++;
            add(Kind.WORD, "nchar", start);
            return;
        }
        if (peek(1) == '\'' && (prefix == 'b' || prefix == 'x')) {
            throw SqlException.unsupported("a bit string");
        }
        if (prefix == 'u' && peek(1) == '&' && (peek(2) == '\'' || peek(2) == '"')) {
            at += 2;
            Kind kind = peek(0) == '"' ? Kind.QUOTED_NAME : Kind.STRING;
            String raw = kind == Kind.STRING
                    ? string(false)
                    : quoted('"', false, "quoted identifier").replace("\"\"", "\"");
            String value = Escapes.decodeUnicode(raw, unicodeEscape());
            add(kind, kind == Kind.STRING ? value : truncate(value), start);
            return;
        }
        while (startsName(peek(0)) || isDigit(peek(0)) || peek(0) == '$') {
            at++;
        }
        char[] folded = new char[at - start];
        for (int i = 0; i < folded.length; i++) {
            char c = text.charAt(start + i);
            folded[i] = c >= 'A' && c <= 'Z' ? (char) (c + ('a' - 'A')) : c;
        }
        add(Kind.WORD, truncate(new String(folded)), start);
    }

    /** The character that a UESCAPE clause names, or the backslash. */
    private char unicodeEscape() {
        int end = at;
        skipSpace();
        if (!text.regionMatches(true, at, "uescape", 0, "uescape".length())) {
            at = end;
            return '\\';
        }
        at += "uescape".length();
        skipSpace();
        String escape = peek(0) == '\'' ? string(false) : "";
        if (!escape.matches("[!-~&&[^\\p{XDigit}+'\"]]")) {
            throw error("invalid Unicode escape character");
        }
        return escape.charAt(0);
    }

    private String quotedName() {
        String name = quoted('"', false, "quoted identifier").replace("\"\"", "\"");
        if (name.isEmpty()) {
            throw error("zero-length delimited identifier");
        }
        return truncate(name);
    }

    /** Strings that only white space with a line break separates are one string. */
    private String string(boolean escapes) {
        String value = stringPart(escapes);
        if (!continuesString()) {
            return value;
        }
        StringBuilder whole = new StringBuilder(value);
        do {
            whole.append(stringPart(escapes));
        } while (continuesString());
        return whole.toString();
    }

    private String stringPart(boolean escapes) {
        String raw = quoted('\'', escapes, "quoted string");
        return escapes ? Escapes.decode(raw) : raw.replace("''", "'");
    }

    private boolean continuesString() {
        int end = at;
        boolean newLine = false;
        for (; isSpace(peek(0)) || (peek(0) == '-' && peek(1) == '-'); at++) {
            if (peek(0) == '-') {
                skipLine();
            }
            newLine |= peek(0) == '\n' || peek(0) == '\r';
        }
        if (newLine && peek(0) == '\'') {
            return true;
        }
        at = end;
        return false;
    }

    private String quoted(char quote, boolean escapes, String what) {
        int start = ++at;
        while (at < text.length()) {
            char c = text.charAt(at);
            if (c == quote && peek(1) != quote) {
                return text.substring(start, at++);
            }
            at += c == quote || (escapes && c == '\\') ? 2 : 1;
        }
        throw error("unterminated " + what);
    }

    private void dollar() {
        int start = at++;
        if (isDigit(peek(0))) {
            while (isDigit(peek(0))) {
                at++;
            }
            refuseJunk("parameter");
            add(Kind.PARAMETER, text.substring(start + 1, at), start);
            return;
        }
        while (startsName(peek(0)) || isDigit(peek(0))) {
            at++;
        }
        if (peek(0) != '$') {
            throw error("syntax error at or near \"$\"");
        }
        String tag = text.substring(start, ++at);
        int end = text.indexOf(tag, at);
        if (end < 0) {
            throw error("unterminated dollar-quoted string");
        }
        String value = text.substring(at, end);
        at = end + tag.length();
        add(Kind.STRING, value, start);
    }

    private String number() {
        int radix = peek(0) != '0'
                ? 10
                : switch (peek(1)) {
                    case 'x', 'X' -> 16;
                    case 'o', 'O' -> 8;
                    case 'b', 'B' -> 2;
                    default -> 10;
                };
        String digits = radix == 10 ? decimal() : integerInRadix(radix);
        refuseJunk("numeric literal");
        return digits;
    }

    private String decimal() {
        int start = at;
        skipDigits(10);
        if (peek(0) == '.' && peek(1) != '.') {
            at++;
            if (isDigit(peek(0))) {
                skipDigits(10);
            }
        }
        int sign = peek(1) == '+' || peek(1) == '-' ? 1 : 0;
        if ((peek(0) == 'e' || peek(0) == 'E') && isDigit(peek(1 + sign))) {
            at += 1 + sign;
            skipDigits(10);
        }
        return text.substring(start, at).replace("_", "");
    }

    private String integerInRadix(int radix) {
        at += 2;
        int start = at;
        skipDigits(radix);
        if (at == start || at - start > MAX_RADIX_DIGITS) {
            throw error("invalid integer literal");
        }
        return new BigInteger(text.substring(start, at).replace("_", ""), radix).toString();
    }

    private void skipDigits(int radix) {
        while (isDigit(peek(0), radix) || (peek(0) == '_' && isDigit(peek(1), radix))) {
            at++;
        }
    }

    private void refuseJunk(String what) {
        if (startsName(peek(0))) {
            throw error("trailing junk after " + what);
        }
    }

    /** Only an operator that no standard one resembles may end in a sign, so that {@code a<-1} is {@code a < -1}. */
    private String operator() {
        int start = at;
        boolean standard = true;
        do {
            standard &= NON_STANDARD_OPERATOR_CHARACTERS.indexOf(text.charAt(at++)) < 0;
            if (at - start > MAX_NAME_BYTES) {
                throw error("operator too long");
            }
        } while (OPERATOR_CHARACTERS.indexOf(peek(0)) >= 0 && !text.startsWith("--", at) && !text.startsWith("/*", at));
        while (standard && at - start > 1 && (peek(-1) == '+' || peek(-1) == '-')) {
            at--;
        }
        String symbol = text.substring(start, at);
        return symbol.equals("!=") ? "<>" : symbol;
    }

    private void skipSpace() {
        while (true) {
            char c = peek(0);
            if (isSpace(c)) {
                at++;
            } else if (c == '-' && peek(1) == '-') {
                skipLine();
            } else if (c == '/' && peek(1) == '*') {
                skipBlockComment();
            } else {
                return;
            }
        }
    }

    private void skipLine() {
        while (at < text.length() && peek(0) != '\n' && peek(0) != '\r') {
            at++;
        }
    }

    private void skipBlockComment() {
        int depth = 0;
        do {
            if (at >= text.length()) {
                throw error("unterminated /* comment");
            }
            int change = text.startsWith("/*", at) ? 1 : text.startsWith("*/", at) ? -1 : 0;
            depth += change;
            at += change == 0 ? 1 : 2;
        } while (depth > 0);
    }

    private static String truncate(String name) {
        if (name.length() * 3 <= MAX_NAME_BYTES) {
            return name;
        }
        byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
        if (utf8.length <= MAX_NAME_BYTES) {
            return name;
        }
        int length = MAX_NAME_BYTES;
        while ((utf8[length] & 0xc0) == 0x80) {
            length--;
        }
        return new String(utf8, 0, length, StandardCharsets.UTF_8);
    }

    private void add(Kind kind, String value, int start) {
        tokens.accept(new Token(kind, value, start, at));
    }

    private char peek(int ahead) {
        return at + ahead < text.length() ? text.charAt(at + ahead) : 0;
    }

    private static boolean isSpace(char c) {
        return c == ' ' || (c >= '\t' && c <= '\r');
    }

    private static boolean isDigit(char c) {
        return c >= '0' && c <= '9';
    }

    static boolean isDigit(char c, int radix) {
        return c < 128 && Character.digit(c, radix) >= 0;
    }

    private static boolean startsName(char c) {
        return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || c == '_' || c >= 128;
    }

    private static SqlException error(String message) {
        return new SqlException(SqlState.SYNTAX_ERROR, message);
    }
}
