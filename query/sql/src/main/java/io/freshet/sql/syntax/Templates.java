package io.freshet.sql.syntax;

import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Template;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the literals that a parameter can stand for without changing what a statement means. */
public final class Templates {
    /** A longer statement is a bulk insert, whose shape is unlikely to come again. */
    private static final int MAX_TOKENS = 4096;

    private static final Set<String> STATEMENTS = Set.of("select", "insert", "update", "delete");
    private static final Set<String> BEFORE_OPERAND = Set.of("(", ",", "=", "<>", "<", "<=", ">", ">=", "+", "*");
    private static final Set<String> TYPED_LITERALS = Set.of("date", "timestamp", "timestamptz");

    private static final Pattern UNITLESS = Pattern.compile("[ +-]*+[0-9][0-9 .:]*+");

    /** From these words on a literal may be a position, a label, or have to match another expression. */
    private static final Set<String> STOPS = Set.of("select", "group", "order", "window", "returning");

    private final String text;
    private final List<Token> tokens;
    private final StringBuilder out = new StringBuilder();
    private final List<SqlType> types = new ArrayList<>();
    private final List<String> values = new ArrayList<>();
    private int copied;

    private Templates(String text, List<Token> tokens) {
        this.text = text;
        this.tokens = tokens;
    }

    public static Optional<Template> of(String text) {
        List<Token> tokens = Lexer.tokenize(text);
        if (tokens.size() > MAX_TOKENS || !STATEMENTS.contains(tokens.getFirst().syntax())) {
            return Optional.empty();
        }
        for (int i = 0; i < tokens.size(); i++) {
            if (tokens.get(i).kind() == Kind.PARAMETER || (tokens.get(i).is(";") && i < tokens.size() - 2)) {
                return Optional.empty();
            }
        }
        return Optional.of(new Templates(text, tokens).template());
    }

    private Template template() {
        boolean inSelectList = tokens.getFirst().is("select");
        for (int i = 1; i < tokens.size() - 1 && !STOPS.contains(tokens.get(i).syntax()); i++) {
            inSelectList &= !tokens.get(i).is("from") || !tokens.get(i + 1).isName() || isNested(i);
            if (!inSelectList && BEFORE_OPERAND.contains(tokens.get(i).syntax())) {
                replaceOperand(i + 1);
            }
        }
        return new Template(out.append(text, copied, text.length()).toString(), types, values);
    }

    /** Whether a FROM belongs to something like EXTRACT or IS DISTINCT FROM. */
    private boolean isNested(int from) {
        int depth = 0;
        for (Token token : tokens.subList(0, from)) {
            depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
        }
        return depth > 0 || tokens.get(from - 1).is("distinct");
    }

    private void replaceOperand(int first) {
        Token token = tokens.get(first);
        boolean prefixed = token.is("-") || TYPED_LITERALS.contains(token.syntax());
        int last = prefixed ? first + 1 : first;
        Token literal = tokens.get(last);
        if (literal.kind() == Kind.END || tokens.get(last + 1).is("::")) {
            return;
        }
        if (literal.kind() == Kind.NUMBER && (!prefixed || token.is("-"))) {
            String digits = prefixed ? "-" + literal.text() : literal.text();
            replace(token, literal, Resolver.number(digits).type(), digits);
        } else if (literal.kind() == Kind.STRING && !token.is("-") && !isUnitless(literal.text())) {
            replace(
                    token,
                    literal,
                    prefixed ? SqlType.named(token.text(), List.of()) : SqlType.UNKNOWN,
                    literal.text());
        }
    }

    /** As a literal for an {@code interval minute} column, '5' is five minutes. As a parameter it is five seconds. */
    private static boolean isUnitless(String value) {
        return UNITLESS.matcher(value).matches();
    }

    private void replace(Token first, Token last, SqlType type, String value) {
        types.add(type);
        values.add(value);
        out.append(text, copied, first.start())
                .append('$')
                .append(values.size())
                .append(' ');
        copied = last.end();
    }
}
