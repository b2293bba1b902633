package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.AggregateParts;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.Name;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the arguments of the functions that take rows, which have no type of their own here: those that make JSON, and {@code count}. */
final class RowValues {
    private static final Pattern MAKES_JSON =
            Pattern.compile("(row|array)_to_json|to_jsonb?|jsonb?_(build_(array|object)|(object_)?agg)");

    private final Context context;
    private final Scope scope;
    private final ExpressionBinder expressions;

    RowValues(Context context, Scope scope, ExpressionBinder expressions) {
        this.context = context;
        this.scope = scope;
        this.expressions = expressions;
    }

    /** A call's arguments, with each row as JSON or, for {@code count}, as bytes that are equal when the rows are. */
    List<Expr> arguments(Expression.Call call) {
        boolean counted = call.function().name().equals("count");
        if (!counted && !MAKES_JSON.matcher(call.function().name()).matches()) {
            return expressions.bindAll(call.arguments());
        }
        return Lists.map(
                call.arguments(), argument -> counted ? bind(argument, this::bytes) : bind(argument, this::json));
    }

    /** Whether a bound argument was a row. */
    static boolean isRow(Expr value) {
        return value instanceof Expr.Case choice
                ? isRow(choice.branches().getFirst().result())
                : value instanceof Expr.Call call && call.name().equals(AggregateParts.JSON_ROW);
    }

    private Expr bind(Expression argument, Function<List<Field>, Expr> form) {
        if (argument instanceof Expression.Row(List<Expression> fields) && !fields.isEmpty()) {
            List<Expr> values = new ArrayList<>();
            for (Expression field : fields) {
                if (field instanceof Expression.Star star && !star.qualifier().isEmpty()) {
                    context.transcript.star(star, scope, false);
                    values.addAll(Field.values(scope.range(star.qualifier()).fields()));
                } else {
                    values.add(context.resolver.settle(bind(field, form)));
                }
            }
            return form.apply(Field.zip(
                    IntStream.rangeClosed(1, values.size())
                            .mapToObj(i -> "f" + i)
                            .toList(),
                    values));
        }
        if (argument instanceof Expression.Call(Name name, List<Expression> values, Expression.CallOptions options)
                && name.name().equals("array_agg")
                && values.size() == 1
                && range(values.getFirst()) != null) {
            // An array of rows has no type either, but as JSON it is the same as an array of their JSON.
            if (options.distinct() && options.over() == null) {
                return new AggregateBinder(context, scope, expressions)
                        .bind((Expression.Call) argument, List.of(bind(values.getFirst(), this::json)));
            }
            return expressions.bind(new Expression.Call(name, List.of(Expression.Call.of("to_json", values)), options));
        }
        Namespace.Range range = range(argument);
        if (range == null || range.fields().isEmpty()) {
            return expressions.bind(argument);
        }
        context.transcript.row(argument, range);
        return context.rows
                .scalar(range)
                .orElseGet(() -> context.rows.unlessPadded(
                        range.fields(), context.rows.noteWhole(form.apply(context.rows.fieldsOf(range)))));
    }

    private Namespace.@Nullable Range range(Expression value) {
        return switch (value) {
            case Expression.Star(List<String> qualifier) when !qualifier.isEmpty() -> scope.range(qualifier);
            case Expression.ColumnName(List<String> qualifier, String name)
            when qualifier.isEmpty() -> scope.wholeRow(name);
            default -> null;
        };
    }

    private Expr json(List<Field> fields) {
        List<Expr> arguments = fields.stream()
                .flatMap(field -> Stream.of(Exprs.text(field.name()), field.value()))
                .toList();
        return context.rows.noteJson(context.resolver.unfolded(AggregateParts.JSON_ROW, arguments), fields);
    }

    private Expr bytes(List<Field> fields) {
        return context.resolver.function(AggregateParts.ROW_BYTES, Lists.map(Field.values(fields), Exprs::key));
    }
}
