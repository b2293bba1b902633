package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Access;
import io.freshet.sql.ast.Name;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The parsers' cursor over a text's tokens, with the count of how deeply they have nested. */
final class Tokens {
    /** Each parenthesis, operator or join around a token costs one level, and each query three. */
    static final int MAX_DEPTH = 300;

    private static final int MAX_PARAMETERS = 65_535;

    private final String text;
    private final List<Token> tokens;
    private int @Nullable [] closers;
    private @Nullable Spans spans;
    private int at;
    private int depth;
    private int deepest;
    private int origin;
    private int parameters;

    Tokens(String text) {
        this.text = text;
        this.tokens = Lexer.tokenize(text);
    }

    Token peek() {
        return tokens.get(at);
    }

    Token peek(int ahead) {
        return tokens.get(Math.min(at + ahead, tokens.size() - 1));
    }

    Token next() {
        Token token = peek();
        if (token.kind() == Kind.END) {
            throw syntaxError();
        }
        at++;
        return token;
    }

    /** Whether these keywords or symbols come next. */
    boolean sees(String... sequence) {
        for (int i = 0; i < sequence.length; i++) {
            if (!peek(i).is(sequence[i])) {
                return false;
            }
        }
        return true;
    }

    boolean sees(Kind kind) {
        return peek().kind() == kind;
    }

    /** Takes these keywords or symbols if they all come next. */
    boolean accept(String... sequence) {
        boolean seen = sees(sequence);
        if (seen) {
            at += sequence.length;
        }
        return seen;
    }

    /** Takes whichever of these keywords or symbols comes next. */
    boolean acceptAny(String... choices) {
        for (String choice : choices) {
            if (accept(choice)) {
                return true;
            }
        }
        return false;
    }

    void expect(String... sequence) {
        for (String expected : sequence) {
            if (!accept(expected)) {
                throw syntaxError();
            }
        }
    }

    String expect(Kind kind) {
        return textIf(sees(kind));
    }

    /** Refuses a construct by name if its keywords come next. */
    void refuse(String... keywords) {
        if (sees(keywords)) {
            throw SqlException.unsupported(String.join(" ", keywords).toUpperCase(Locale.ROOT));
        }
    }

    String name() {
        return textIf(peek().isName());
    }

    String label() {
        return textIf(peek().isLabel());
    }

    private String textIf(boolean acceptable) {
        if (!acceptable) {
            throw syntaxError();
        }
        return next().text();
    }

    String role() {
        refuse("session_user");
        return acceptAny("current_user", "current_role") ? Access.CURRENT_USER : name();
    }

    /** The places of names count from the next token. */
    void startStoredText() {
        origin = peek().start();
    }

    /** From here on it notes where each part stands. */
    Spans noteSpans() {
        spans = new Spans();
        return spans;
    }

    /** The part that has just been read, from this token on. */
    <T> T placed(Token first, T part) {
        if (spans != null) {
            spans.note(part, new Spans.Span(first.start(), tokens.get(at - 1).end()));
        }
        return part;
    }

    /** Refuses a form that release 0.4.0 took, unless it may have stored this text. */
    void refuseUnlessStored(SqlException refusal, Consumer<Edits> correction) {
        if (spans == null) {
            throw refusal;
        }
        spans.noteCorrection(correction);
    }

    /** What the parser gives. If that is null, it has taken no token. */
    <T> @Nullable T attempt(Supplier<@Nullable T> parser) {
        int before = at;
        T parsed = parser.get();
        at = parsed == null ? before : at;
        return parsed;
    }

    /** The deepest that it has nested. */
    int deepest() {
        return deepest;
    }

    Name qualifiedName() {
        Token first = peek();
        List<String> parts = new ArrayList<>(List.of(name()));
        while (accept(".")) {
            parts.add(label());
        }
        return toName(parts, first);
    }

    /** The name that has just been read, from this token on. */
    Name toName(List<String> parts, Token first) {
        if (parts.size() > 3) {
            throw new SqlException(
                    SqlState.SYNTAX_ERROR,
                    "improper qualified name (too many dotted names): " + String.join(".", parts));
        }
        if (parts.size() == 3 && !parts.getFirst().equals("freshet")) {
            throw SqlException.unsupported("the cross-database reference " + String.join(".", parts));
        }
        return placed(
                first,
                new Name(
                        parts.size() == 1 ? null : parts.get(parts.size() - 2),
                        parts.getLast(),
                        first.start() - origin,
                        tokens.get(at - 1).end() - origin));
    }

    /** An integer with an optional sign. */
    long integer() {
        String sign = accept("-") ? "-" : "";
        accept("+");
        try {
            long value = Long.parseLong(sign + (sees(Kind.NUMBER) ? peek().text() : ""));
            at++;
            return value;
        } catch (NumberFormatException notAnInteger) {
            throw syntaxError();
        }
    }

    int parameter() {
        String digits = expect(Kind.PARAMETER);
        int number = digits.length() > 9 ? 0 : Integer.parseInt(digits);
        if (number < 1 || number > MAX_PARAMETERS) {
            throw new SqlException(SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + digits);
        }
        parameters = Math.max(parameters, number);
        return number;
    }

    /** The highest parameter number since the last call. */
    int takeParameterCount() {
        int count = parameters;
        parameters = 0;
        return count;
    }

    <T> List<T> commaList(Supplier<T> item) {
        List<T> items = new ArrayList<>();
        do {
            items.add(item.get());
        } while (accept(","));
        return items;
    }

    <T> T parenthesized(Supplier<T> inside) {
        expect("(");
        T result = inside.get();
        expect(")");
        return result;
    }

    <T> List<T> parenthesizedList(Supplier<T> item) {
        return parenthesized(() -> commaList(item));
    }

    /** The names in parentheses that come next, or none. */
    List<String> optionalNames() {
        return sees("(") ? parenthesizedList(this::name) : List.of();
    }

    /** Whether the next token is a parenthesis that holds a whole query, however many more it is wrapped in. */
    boolean seesParenthesizedQuery() {
        int ahead = 0;
        while (peek(ahead).is("(") && ahead <= MAX_DEPTH) {
            ahead++;
        }
        boolean query = ahead > 0
                && switch (peek(ahead).syntax()) {
                    case "select", "with", "table" -> true;
                    case "values" -> peek(ahead + 1).is("(");
                    default -> false;
                };
        for (int inner = 1; query && inner < ahead; inner++) {
            query = switch (peek(closerOf(at + inner) + 1 - at).syntax()) {
                case ")", "union", "intersect", "except", "order", "limit", "offset", "fetch" -> true;
                default -> false;
            };
        }
        return query;
    }

    private int closerOf(int opener) {
        if (closers == null) {
            closers = new int[tokens.size()];
            Arrays.fill(closers, tokens.size());
            Deque<Integer> open = new ArrayDeque<>();
            for (int i = 0; i < tokens.size(); i++) {
                if (tokens.get(i).is("(")) {
                    open.push(i);
                } else if (tokens.get(i).is(")") && !open.isEmpty()) {
                    closers[open.pop()] = i;
                }
            }
        }
        return closers[opener];
    }

    /** Goes deeper, and returns the depth to {@link #leave} to. */
    int enter(int levels) {
        int before = depth;
        depth += levels;
        deepest = Math.max(deepest, depth);
        if (depth > MAX_DEPTH) {
            throw new SqlException(
                    SqlState.STATEMENT_TOO_COMPLEX, "statement is nested more than " + MAX_DEPTH + " levels deep");
        }
        return before;
    }

    void leave(int outerDepth) {
        depth = outerDepth;
    }

    /** The text from the start of this token to the end of the last one taken. */
    String textSince(Token first) {
        return text.substring(first.start(), tokens.get(at - 1).end());
    }

    SqlException syntaxError() {
        Token token = peek();
        return new SqlException(
                SqlState.SYNTAX_ERROR,
                token.kind() == Kind.END
                        ? "syntax error at end of input"
                        : "syntax error at or near \"" + text.substring(token.start(), token.end()) + "\"");
    }
}
