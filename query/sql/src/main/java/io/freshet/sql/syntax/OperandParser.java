package io.freshet.sql.syntax;

import io.freshet.core.SqlException;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Expression.Call;
import io.freshet.sql.ast.TypeName;
import io.freshet.sql.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Expressions that no operator splits: literals, names, CASE, calls, and anything in parentheses. */
final class OperandParser {
    private final Tokens in;
    private final ExpressionParser expressions;
    private final QueryParser queries;
    private final TypeParser types;
    private final CallParser calls;

    OperandParser(Tokens in, ExpressionParser expressions, QueryParser queries, TypeParser types) {
        this.in = in;
        this.expressions = expressions;
        this.queries = queries;
        this.types = types;
        this.calls = new CallParser(in, expressions, queries);
    }

    Expression operand() {
        return switch (in.peek().kind()) {
            case NUMBER -> new Expression.Numeral(in.next().text());
            case STRING -> new Expression.Text(in.next().text());
            case PARAMETER -> new Expression.Parameter(in.parameter());
            case WORD -> {
                Expression special = keyword();
                yield special != null ? special : named();
            }
            case QUOTED_NAME -> named();
            case PUNCTUATION, OPERATOR, END -> parenthesized();
        };
    }

    /** Null if the word starts a name. This has a big frame, so it isn't left on the stack under nested calls. */
    private @Nullable Expression keyword() {
        Token word = in.peek();
        in.refuse("variadic");
        in.refuse("collation", "for");
        in.refuse("system_user");
        if (in.acceptAny("true", "false")) {
            return new Expression.Truth(word.is("true"));
        } else if (in.accept("null")) {
            return new Expression.Null();
        } else if (in.accept("default")) {
            return new Expression.Default();
        } else if (in.accept("case")) {
            return caseExpression();
        } else if (in.accept("cast")) {
            return in.parenthesized(this::cast);
        } else if (in.accept("array")) {
            return in.sees("(") ? new Expression.ArrayOf(queries.parenthesized()) : array();
        } else if (in.sees("exists", "(") && in.accept("exists")) {
            return new Expression.Exists(queries.parenthesized());
        } else if (in.accept("row", "(")) {
            List<Expression> fields = in.sees(")") ? List.of() : expressions.list();
            in.expect(")");
            return in.accept("overlaps") ? overlaps(fields) : new Expression.Row(fields);
        }
        return switch (word.text()) {
            case "current_timestamp", "localtimestamp", "localtime", "current_time" -> clock();
            case "current_date", "current_user", "current_role", "session_user", "user", "current_catalog" ->
                Call.of(in.label(), List.of());
            case "current_schema" -> in.peek(1).is("(") ? null : Call.of(in.label(), List.of());
            default -> null;
        };
    }

    private Expression clock() {
        Token word = in.next();
        Expression time = Call.of(word.text(), List.of());
        List<Integer> precision = types.modifiers();
        String type = word.is("current_timestamp") ? "timestamptz" : word.is("localtimestamp") ? "timestamp" : "time";
        return precision.isEmpty() ? time : new Expression.Cast(time, new TypeName(type, precision, false));
    }

    private Expression named() {
        Token first = in.peek();
        if (first.isName() && types.seesTypedLiteral()) {
            return types.typedLiteral();
        }
        boolean function = in.peek(1).is("(") && Keywords.canBeFunction(first.syntax());
        List<String> parts = new ArrayList<>(List.of(function ? in.label() : in.name()));
        while (in.accept(".")) {
            if (in.accept("*")) {
                return new Expression.Star(parts);
            }
            parts.add(in.label());
        }
        if (in.sees("(")) {
            return calls.call(in.toName(parts, first), function && first.kind() == Kind.WORD);
        }
        return new Expression.ColumnName(parts.subList(0, parts.size() - 1), parts.getLast());
    }

    private Expression parenthesized() {
        if (in.seesParenthesizedQuery()) {
            return new Expression.Subquery(queries.parenthesized());
        }
        in.expect("(");
        List<Expression> fields = expressions.list();
        in.expect(")");
        if (fields.size() == 2 && in.accept("overlaps")) {
            return overlaps(fields);
        }
        if (fields.size() == 1 && in.accept(".")) {
            return new Expression.FieldOf(fields.getFirst(), in.accept("*") ? null : in.label());
        }
        return fields.size() == 1 ? fields.getFirst() : new Expression.Row(fields);
    }

    private Expression overlaps(List<Expression> period) {
        in.accept("row");
        List<Expression> other = in.parenthesized(expressions::list);
        return Call.of(
                "overlaps", Stream.concat(period.stream(), other.stream()).toList());
    }

    private Expression cast() {
        Expression operand = expressions.expression();
        in.expect("as");
        return new Expression.Cast(operand, types.type());
    }

    private Expression caseExpression() {
        Expression operand = in.sees("when") ? null : expressions.expression();
        List<Expression.When> branches = new ArrayList<>();
        do {
            in.expect("when");
            Expression condition = expressions.expression();
            in.expect("then");
            branches.add(new Expression.When(condition, expressions.expression()));
        } while (in.sees("when"));
        Expression otherwise = expressions.after("else");
        in.expect("end");
        return new Expression.Case(operand, branches, otherwise);
    }

    private Expression array() {
        in.expect("[");
        if (in.sees("[")) {
            throw SqlException.unsupported("an array of more than one dimension");
        }
        List<Expression> elements = in.sees("]") ? List.of() : expressions.list();
        in.expect("]");
        return new Expression.Array(elements);
    }
}
