package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.FunctionHeader;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.ast.TypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** CREATE FUNCTION, from its name. */
final class FunctionParser {
    private final Tokens in;
    private final QueryParser queries;
    private @Nullable String body;
    private boolean quoted;

    /** A stored header may be. */
    private boolean isContradictory;

    FunctionParser(Tokens in, QueryParser queries) {
        this.in = in;
        this.queries = queries;
    }

    Statement create(boolean orReplace) {
        Name name = in.qualifiedName();
        FunctionHeader header = header();
        if (body == null) {
            throw new SqlException(SqlState.INVALID_FUNCTION_DEFINITION, "no function body specified");
        }
        if (isContradictory) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "conflicting or redundant options");
        }
        if (header.results().stream().anyMatch(result -> result.defaultValue() != null)) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "a function's result can have no default");
        }
        // They are the function's, and not the statement's.
        in.takeParameterCount();
        return new Statement.CreateFunction(name, orReplace, header, quoted, body);
    }

    /** It also takes the body, which may stand among the options. */
    FunctionHeader header() {
        Token first = in.peek();
        List<Statement.Column> parameters = parameters();
        in.expect("returns");
        boolean isTable = in.accept("table");
        boolean returnsSet = isTable || in.accept("setof");
        in.refuse("trigger");
        List<Statement.Column> results = isTable ? in.parenthesizedList(() -> typed(in.name())) : List.of(typed(""));
        StringBuilder text = new StringBuilder(in.textSince(first)).append(" LANGUAGE sql");
        boolean strict = false;
        boolean isVolatile = true;
        Set<String> settled = new HashSet<>();
        while (in.sees(Token.Kind.WORD)) {
            Token option = in.peek();
            if (in.accept("language")) {
                String language = in.next().text();
                if (!language.equalsIgnoreCase("sql")) {
                    throw SqlException.unsupported("a function in the language " + language);
                }
            } else if (body == null && (in.sees("as") || in.sees("return") || in.sees("begin"))) {
                quoted = in.sees("as");
                body = body();
            } else {
                if (in.acceptAny("immutable", "stable", "volatile")) {
                    isContradictory |= !settled.add("volatility");
                    isVolatile = option.is("volatile");
                } else if (in.accept("strict")
                        || in.accept("returns", "null", "on", "null", "input")
                        || in.accept("called", "on", "null", "input")) {
                    isContradictory |= !settled.add("strictness");
                    strict = !option.is("called");
                } else {
                    skipOption();
                }
                text.append(' ').append(in.textSince(option));
            }
        }
        return new FunctionHeader(parameters, results, returnsSet, strict, isVolatile, text.toString());
    }

    /** These are the defaults, or only guide PostgreSQL's planner. */
    private void skipOption() {
        in.accept("external");
        in.refuse("security", "definer");
        if (in.acceptAny("parallel", "cost", "rows")) {
            in.next();
        } else if (!in.accept("leakproof") && !in.accept("not", "leakproof") && !in.accept("security", "invoker")) {
            throw SqlException.unsupported("the function option " + in.label().toUpperCase(Locale.ROOT));
        }
    }

    private String body() {
        if (in.accept("as")) {
            return in.expect(Token.Kind.STRING);
        }
        boolean isBlock = in.accept("begin", "atomic");
        boolean isValue = in.accept("return");
        Token first = in.peek();
        var _ = isValue ? queries.expressions().expression() : queries.query();
        String text = (isValue ? "SELECT " : "") + in.textSince(first);
        if (isBlock && !in.accept(";", "end")) {
            throw SqlException.unsupported("a function whose body is anything but one query");
        }
        return text;
    }

    List<Statement.Column> parameters() {
        return in.parenthesized(() -> in.sees(")") ? List.of() : in.commaList(this::parameter));
    }

    private Statement.Column parameter() {
        in.refuse("out");
        in.refuse("inout");
        in.refuse("variadic");
        in.accept("in");
        Statement.Column unnamed = in.attempt(() -> {
            Statement.Column column = typed("");
            return in.sees(",") || in.sees(")") ? column : null;
        });
        return unnamed != null ? unnamed : typed(in.name());
    }

    private Statement.Column typed(String name) {
        for (int dots = 1; dots <= 3; dots++) {
            if (in.peek(2 * dots - 1).is(".")
                    && in.peek(2 * dots + 1).is("%")
                    && in.peek(2 * dots + 2).is("type")) {
                throw SqlException.unsupported("%TYPE");
            }
        }
        TypeName type = new TypeParser(in).type();
        return new Statement.Column(
                name,
                type,
                false,
                in.acceptAny("default", "=") ? queries.expressions().expression() : null,
                null);
    }
}
