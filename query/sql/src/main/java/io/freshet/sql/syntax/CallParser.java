package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.Expression.CallOptions;
import io.freshet.sql.ast.Name;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.ast.WindowSpec;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Calls, from their opening parenthesis: plain ones, those with keywords among their arguments, and aggregates. */
final class CallParser {
    private static final List<String> INTERVAL_FIELDS =
            List.of("years", "months", "weeks", "days", "hours", "mins", "secs");
    private static final List<String> PATH_ARGUMENTS = List.of("target", "path", "vars", "silent");

    private final Tokens in;
    private final ExpressionParser expressions;
    private final QueryParser queries;

    CallParser(Tokens in, ExpressionParser expressions, QueryParser queries) {
        this.in = in;
        this.expressions = expressions;
        this.queries = queries;
    }

    /** A name that was a bare {@code keyword} may bring a syntax of its own. */
    Expression call(Name name, boolean keyword) {
        return switch (keyword ? name.name() : "") {
            case "extract" -> special(name, this::extract);
            case "position" -> special(name, this::position);
            case "substring" -> special(name, this::substring);
            case "overlay" -> special(name, this::overlay);
            case "trim" -> in.parenthesized(() -> trim());
            case "json",
                    "json_array",
                    "json_arrayagg",
                    "json_objectagg",
                    "json_exists",
                    "json_query",
                    "json_value",
                    "json_scalar",
                    "json_serialize",
                    "json_object" -> throw SqlException.unsupported("the SQL/JSON function " + name.name());
            case "normalize" -> special(name, this::normalize);
            case "treat" -> throw SqlException.unsupported("TREAT");
            case "make_interval" -> special(name, () -> named(name, INTERVAL_FIELDS, new Expression.Numeral("0")));
            case "jsonb_path_exists",
                    "jsonb_path_match",
                    "jsonb_path_query",
                    "jsonb_path_query_array",
                    "jsonb_path_query_first" ->
                special(name, () -> named(name, PATH_ARGUMENTS, new Expression.Text("{}")));
            default -> {
                refuseSpecialSyntax(name);
                yield general(name);
            }
        };
    }

    /** These have a grammar of their own, so their arguments can't be read. */
    static void refuseSpecialSyntax(Name function) {
        if (function.name().matches("json_table|xml(concat|element|exists|forest|parse|pi|root|serialize|table)")) {
            throw SqlException.unsupported("the function " + function.name());
        }
    }

    private List<Expression> normalize() {
        Expression text = expressions.expression();
        return in.accept(",") ? List.of(text, new Expression.Text(normalForm(in))) : List.of(text);
    }

    static String normalForm(Tokens in) {
        if (!in.peek().syntax().matches("nfk?[cd]")) {
            throw in.syntaxError();
        }
        return in.label().toUpperCase(Locale.ROOT);
    }

    private Expression special(Name name, Supplier<List<Expression>> arguments) {
        return new Call(name, in.parenthesized(arguments), CallOptions.NONE);
    }

    private List<Expression> extract() {
        Expression field = new Expression.Text(in.sees(Kind.STRING) ? in.next().text() : in.name());
        in.expect("from");
        return List.of(field, expressions.expression());
    }

    private List<Expression> position() {
        Expression sought = expressions.tighterThan(Precedence.MEMBERSHIP);
        in.expect("in");
        return List.of(expressions.expression(), sought);
    }

    private List<Expression> substring() {
        List<Expression> arguments = expressions.list();
        if (in.accept("similar")) {
            arguments.add(expressions.expression());
            in.expect("escape");
            arguments.add(expressions.expression());
            return arguments;
        }
        Expression length = expressions.after("for");
        Expression start = expressions.after("from");
        if (length == null) {
            length = expressions.after("for");
        }
        if (start != null || length != null) {
            arguments.add(start == null ? new Expression.Numeral("1") : start);
        }
        if (length != null) {
            arguments.add(start == null ? new Expression.Cast(length, new TypeName("int4", List.of(), false)) : length);
        }
        return arguments;
    }

    private List<Expression> overlay() {
        List<Expression> arguments = expressions.list();
        if (in.accept("placing")) {
            arguments.add(expressions.expression());
            in.expect("from");
            arguments.add(expressions.expression());
            if (in.accept("for")) {
                arguments.add(expressions.expression());
            }
        }
        return arguments;
    }

    /** For the functions that are usually called with named arguments, where those that are passed over have one default. */
    private List<Expression> named(Name function, List<String> names, Expression absent) {
        List<Expression> arguments = new ArrayList<>();
        Map<Integer, Expression> named = new TreeMap<>();
        for (boolean more = !in.sees(")"); more; more = in.accept(",")) {
            if (in.peek(1).is("=>")) {
                int place = names.indexOf(in.label());
                in.expect("=>");
                if (place < arguments.size() || named.put(place, expressions.expression()) != null) {
                    throw new SqlException(
                            SqlState.UNDEFINED_FUNCTION,
                            "function " + function + " does not take these named arguments");
                }
            } else if (named.isEmpty()) {
                arguments.add(expressions.expression());
            } else {
                throw in.syntaxError();
            }
        }
        named.forEach((place, value) -> {
            arguments.addAll(Collections.nCopies(place - arguments.size(), absent));
            arguments.add(value);
        });
        return arguments;
    }

    private Expression trim() {
        String function = in.sees("leading") ? "ltrim" : in.sees("trailing") ? "rtrim" : "btrim";
        in.acceptAny("leading", "trailing", "both");
        List<Expression> arguments = in.sees("from") ? new ArrayList<>() : expressions.list();
        if (in.accept("from")) {
            arguments.addAll(0, expressions.list());
        }
        return Call.of(function, arguments);
    }

    private Expression general(Name name) {
        in.expect("(");

        boolean star = in.accept("*");
        boolean distinct = !star && in.accept("distinct");
        boolean quantified = distinct || (!star && in.accept("all"));
        List<Expression> arguments = star || (!quantified && in.sees(")")) ? List.of() : expressions.list();
        return new Call(name, arguments, options(star, distinct, !arguments.isEmpty()));
    }

    private CallOptions options(boolean star, boolean distinct, boolean hasArguments) {
        List<OrderItem> order = hasArguments ? queries.orderBy() : List.of();
        in.expect(")");
        boolean withinGroup = order.isEmpty() && in.accept("within", "group");
        if (withinGroup) {
            order = in.parenthesized(queries::orderBy);
        }
        Expression filter = null;
        if (in.accept("filter", "(", "where")) {
            filter = expressions.expression();
            in.expect(")");
        }
        WindowSpec over = in.accept("over") ? new WindowParser(in, expressions, queries).over() : null;
        return new CallOptions(star, distinct, order, withinGroup, filter, over);
    }
}
