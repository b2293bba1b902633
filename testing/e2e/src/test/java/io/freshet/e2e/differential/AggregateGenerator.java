package io.freshet.e2e.differential;

import java.util.Optional;
import java.util.UUID;

/** Random aggregate calls of a wanted type, whose results don't depend on the order of rows. */
final class AggregateGenerator {
    /** An aggregate call, as the call itself and a template that gives it the wanted type. */
    record Aggregate(Fragment call, String wrapper) {
        Fragment over(Fragment window) {
            return Fragment.of(wrapper, Fragment.of("{}{}", call, window));
        }
    }

    private static final String AS_IT_IS = "({})";

    private final Dice dice;
    private final ExpressionGenerator expressions;

    AggregateGenerator(Dice dice, ExpressionGenerator expressions) {
        this.dice = dice;
        this.expressions = expressions;
    }

    Aggregate draw(Type type, Scope scope, boolean windowed) {
        Scope own = scope.ownOnly();
        Aggregate plain = !windowed && dice.percent(25)
                ? ordered(type, own)
                : unordered(type, scope, !windowed && dice.percent(15) ? "DISTINCT " : "");
        Fragment filter = dice.percent(15)
                ? Fragment.of(" FILTER (WHERE {})", expressions.condition(own, 1))
                        .optional()
                : Fragment.EMPTY;
        return new Aggregate(Fragment.of("{}{}", plain.call, filter), plain.wrapper);
    }

    private Aggregate unordered(Type type, Scope scope, String distinct) {
        Scope own = scope.ownOnly();
        Fragment argument = argument(type, scope);
        String extreme = dice.oneOf("min", "max");
        return switch (type) {
            case INTEGER ->
                switch (dice.below(3)) {
                    case 0 ->
                        call(
                                "count",
                                distinct,
                                distinct.isEmpty() && dice.percent(60) ? Fragment.of("*") : counted(own),
                                AS_IT_IS);
                    case 1 -> call("sum", distinct, argument, "({})::bigint");
                    default -> call(extreme, distinct, argument, AS_IT_IS);
                };
            case NUMERIC ->
                dice.percent(50)
                        ? call(dice.oneOf("sum", extreme), distinct, argument, AS_IT_IS)
                        : call(
                                dice.oneOf("avg", "avg", "avg", "var_pop", "variance", "stddev", "stddev_pop"),
                                distinct,
                                expressions.value(dice.percent(50) ? Type.INTEGER : Type.MONEY, own, 1),
                                AS_IT_IS);
            case MONEY, INTERVAL, FLOAT -> call(dice.oneOf("sum", extreme), distinct, argument, AS_IT_IS);
            case BOOLEAN -> call(dice.oneOf("bool_and", "bool_or"), distinct, argument, AS_IT_IS);
            case UUID -> call(extreme, distinct, Fragment.of("{}::text", argument), "({})::uuid");
            case JSONB -> call("count", distinct, argument, "to_jsonb({})");
            default -> call(extreme, distinct, argument, AS_IT_IS);
        };
    }

    /** A list, or an ordered-set aggregate. */
    private Aggregate ordered(Type type, Scope own) {
        Fragment argument = expressions.value(type, own, 1);
        String direction = dice.oneOf("", " DESC");
        String fraction = dice.oneOf("0", "0.25", "0.5", "0.75", "1");
        if (dice.percent(60)) {
            Optional<Aggregate> special = Optional.ofNullable(
                    switch (type) {
                        case TEXT ->
                            list("string_agg", "{}::text, ','", Fragment.of("{}", argument), "{}::text" + direction);
                        case ARRAY ->
                            list(
                                    "array_agg",
                                    "{}",
                                    Fragment.of("{}::bigint", expressions.value(Type.INTEGER, own, 1)),
                                    "{}" + direction);
                        case JSONB -> list("jsonb_agg", "{}", argument, "{}" + direction);
                        case FLOAT ->
                            withinGroup(
                                    "percentile_cont(" + fraction + ")",
                                    expressions.value(Type.INTEGER, own, 1),
                                    direction);
                        default -> null;
                    });
            if (special.isPresent()) {
                return special.get();
            }
        }
        return withinGroup(
                dice.percent(35) ? "mode()" : "percentile_disc(" + dice.oneOf(fraction, "0.9") + ")",
                argument,
                direction);
    }

    private Aggregate list(String function, String arguments, Fragment value, String order) {
        return call(
                function,
                dice.percent(20) ? "DISTINCT " : "",
                Fragment.of(arguments + " ORDER BY " + order, value, value),
                AS_IT_IS);
    }

    private Fragment counted(Scope own) {
        Fragment value = expressions.subject(own).sql();
        return dice.percent(20)
                ? Fragment.of("({}, {})", value, expressions.subject(own).sql()).or(value)
                : value;
    }

    /** Now and then it uses an outer query's column too. */
    private Fragment argument(Type type, Scope scope) {
        Fragment argument = expressions.value(type, scope.ownOnly(), 1);
        Optional<Value> integer = scope.own().stream()
                .filter(value -> value.type() == Type.INTEGER)
                .findFirst();
        return type == Type.INTEGER && integer.isPresent() && !scope.outer().isEmpty() && dice.percent(20)
                ? Fragment.of("{} + {}", integer.get().sql(), expressions.value(type, scope.with(scope.outer()), 0))
                        .or(argument)
                : argument;
    }

    private static Aggregate withinGroup(String call, Fragment value, String direction) {
        return new Aggregate(Fragment.of(call + " WITHIN GROUP (ORDER BY {}" + direction + ")", value), AS_IT_IS);
    }

    private static Aggregate call(String function, String distinct, Fragment arguments, String wrapper) {
        return new Aggregate(Fragment.of(function + "(" + distinct + "{})", arguments), wrapper);
    }
}
