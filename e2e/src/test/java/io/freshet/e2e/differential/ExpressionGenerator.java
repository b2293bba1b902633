package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Random expressions that never fail, so that the order of evaluation can't show. */
final class ExpressionGenerator {
    /** A function or operator, with the types of its operands. */
    private record Form(Type result, String template, List<Type> operands) {}

    private static final List<Form> FORMS = List.of(
            form(Type.INTEGER, "({} + {})", Type.INTEGER, Type.INTEGER),
            form(Type.INTEGER, "({} - {})", Type.INTEGER, Type.INTEGER),
            form(Type.INTEGER, "({}::bigint * {} % 5)", Type.INTEGER, Type.INTEGER),
            form(Type.INTEGER, "({} / 2)", Type.INTEGER),
            form(Type.INTEGER, "({} / nullif({}, 0))", Type.INTEGER, Type.INTEGER),
            form(Type.INTEGER, "abs({})", Type.INTEGER),
            form(Type.INTEGER, "length({})", Type.TEXT),
            form(Type.INTEGER, "{}::integer", Type.BOOLEAN),
            form(Type.INTEGER, "(({} - {}) % 7)", Type.DATE, Type.DATE),
            form(Type.TEXT, "({} || {})", Type.TEXT, Type.TEXT),
            form(Type.TEXT, "substring({} FROM 1 FOR 1)", Type.TEXT),
            form(Type.TEXT, "upper({})", Type.TEXT),
            form(Type.TEXT, "{}::text", Type.INTEGER),
            form(Type.TEXT, "{}::text", Type.MONEY),
            form(Type.BOOLEAN, "({} LIKE 'a%')", Type.TEXT),
            form(Type.BOOLEAN, "({} = {})", Type.INTEGER, Type.NUMERIC),
            form(Type.BOOLEAN, "({} = {})", Type.MONEY, Type.NUMERIC),
            form(Type.BOOLEAN, "({} <= {})", Type.DATE, Type.TIMESTAMP),
            form(Type.BOOLEAN, "(({}, {}) < ({}, {}))", Type.INTEGER, Type.TEXT, Type.INTEGER, Type.TEXT),
            form(Type.BOOLEAN, "({} IS NOT TRUE)", Type.BOOLEAN),
            form(Type.MONEY, "({} + {})", Type.MONEY, Type.MONEY),
            form(Type.MONEY, "({} * {})", Type.MONEY, Type.INTEGER),
            form(Type.MONEY, "round({}, 2)", Type.NUMERIC),
            form(Type.NUMERIC, "({} - {})", Type.NUMERIC, Type.NUMERIC),
            form(Type.NUMERIC, "({} * {})", Type.NUMERIC, Type.INTEGER),
            form(Type.NUMERIC, "({} / 3)", Type.MONEY),
            form(Type.NUMERIC, "{}::numeric", Type.INTEGER),
            form(Type.NUMERIC, "extract(day FROM {})", Type.TIMESTAMP),
            form(Type.DATE, "({} + ({} % 3)::integer)", Type.DATE, Type.INTEGER),
            form(Type.DATE, "{}::date", Type.TIMESTAMP),
            form(Type.TIMESTAMP, "date_trunc('day', {})", Type.TIMESTAMP),
            form(Type.TIMESTAMP, "({} + {})", Type.TIMESTAMP, Type.INTERVAL),
            form(Type.INTERVAL, "({} - {})", Type.TIMESTAMP, Type.TIMESTAMP),
            form(Type.INTERVAL, "({} + {})", Type.INTERVAL, Type.INTERVAL));

    private final Dice dice;
    private final QueryGenerator queries;

    ExpressionGenerator(Dice dice, QueryGenerator queries) {
        this.dice = dice;
        this.queries = queries;
    }

    private static Form form(Type result, String template, Type... operands) {
        return new Form(result, template, List.of(operands));
    }

    Fragment value(Type type, Scope scope, int depth) {
        if (depth <= 0 || dice.percent(55)) {
            return leaf(type, scope);
        }
        return (type == Type.BOOLEAN ? condition(scope, depth) : compound(type, scope, depth - 1))
                .or(leaf(type, scope));
    }

    private Fragment leaf(Type type, Scope scope) {
        if ((type == Type.TIMESTAMP || type == Type.DATE) && dice.percent(30)) {
            return Fragment.of(type == Type.DATE ? "now()::date" : dice.oneOf("now()", "(now() - interval '1 day')"));
        }
        List<Value> pool = !scope.outer().isEmpty() && dice.percent(15) ? scope.outer() : scope.own();
        List<Value> usable = pool.stream().filter(value -> value.type() == type).toList();
        if (!usable.isEmpty() && dice.percent(90)) {
            return dice.pick(usable).sql();
        }
        return dice.percent(10) ? Fragment.of(type.nullLiteral()) : constant(type);
    }

    Fragment constant(Type type) {
        return dice.percent(60) ? Fragment.varying(() -> type.literal(dice)) : Fragment.of(type.literal(dice));
    }

    private Fragment compound(Type type, Scope scope, int depth) {
        Fragment first = value(type, scope, depth);
        Fragment second = value(type, scope, depth);
        return switch (dice.below(10)) {
            case 0 ->
                Fragment.of(dice.oneOf("coalesce", "coalesce", "nullif", "greatest") + "({}, {})", first, second)
                        .or(first, second);
            case 1 ->
                Fragment.of(
                                "CASE WHEN {} THEN {}{} END",
                                condition(scope, depth),
                                first,
                                Fragment.of(" ELSE {}", second).optional())
                        .or(first, second);
            case 2, 3, 4 -> queries.canNest() ? queries.scalar(type, scope.nested()) : first;
            default -> form(type, scope, depth);
        };
    }

    private Fragment form(Type type, Scope scope, int depth) {
        Form form = dice.pick(FORMS.stream().filter(f -> f.result == type).toList());
        return Fragment.of(
                form.template,
                form.operands.stream().map(t -> value(t, scope, depth)).toArray(Fragment[]::new));
    }

    Fragment condition(Scope scope, int depth) {
        int choice = dice.below(depth <= 0 ? 10 : 20);
        if (choice >= 15 && queries.canNest()) {
            return subqueryTest(scope).or(Fragment.of("true"));
        }
        if (choice >= 10) {
            Fragment first = condition(scope, depth - 1);
            Fragment second = condition(scope, depth - 1);
            return Fragment.of(
                            dice.oneOf("({} AND {})", "({} OR {})", "({} AND NOT {})", "(NOT ({} OR {}))"),
                            first,
                            second)
                    .or(first, second);
        }
        Value subject = subject(scope);
        Fragment left = subject.sql();
        Type type = subject.type();
        return switch (choice) {
            case 0 -> Fragment.of("({} IS " + dice.oneOf("NULL", "NOT NULL") + ")", left);
            case 1 ->
                Fragment.of(
                        "({} " + dice.oneOf("IN", "NOT IN") + " ({}, {}))", left, constant(type), leaf(type, scope));
            case 2 -> form(Type.BOOLEAN, scope, depth - 1);
            case 3 -> Fragment.of("({} BETWEEN {} AND {})", left, constant(type), leaf(type, scope));
            case 6 -> Fragment.of("({} " + comparison() + " {})", leaf(type, scope.with(List.of())), left);
            case 4, 5 -> Fragment.of("({} " + comparison() + " {})", left, value(type, scope, depth));
            default -> Fragment.of("({} " + comparison() + " {})", left, constant(type));
        };
    }

    private Value subject(Scope scope) {
        return scope.own().isEmpty() ? Value.computed(leaf(Type.INTEGER, scope), Type.INTEGER) : dice.pick(scope.own());
    }

    private Fragment subqueryTest(Scope scope) {
        if (dice.percent(45)) {
            return Fragment.of(
                    "(" + dice.oneOf("", "NOT ") + "EXISTS ({}))",
                    queries.query(List.of(Type.INTEGER), scope.nested()));
        }
        List<Value> left = dice.several(1, dice.percent(15) ? 2 : 1, () -> subject(scope));
        String test = dice.percent(65) || left.size() > 1
                ? dice.oneOf("IN", "NOT IN")
                : dice.oneOf("=", "<>", "<", ">=") + dice.oneOf(" ANY", " ALL");
        return Fragment.of(
                "(({}) " + test + " ({}))",
                Fragment.join(", ", Value.sql(left)),
                queries.query(Lists.map(left, Value::type), scope.nested()));
    }

    /** A comparison of a value from each side. One that {@code mustHash} is a plain equality. */
    Optional<Fragment> link(List<Value> left, List<Value> right, boolean mustHash) {
        boolean byKey = dice.percent(50);
        for (Value second : dice.shuffled(right).stream()
                .sorted(Comparator.comparing(v -> !(byKey && v.isKey())))
                .toList()) {
            for (Value first : dice.shuffled(left)) {
                if (first.type() == second.type()) {
                    String operator = mustHash || dice.percent(75) ? "=" : comparison();
                    return Optional.of(Fragment.of("({} " + operator + " {})", first.sql(), second.sql()));
                }
            }
        }
        return Optional.empty();
    }

    private String comparison() {
        return dice.oneOf(
                "=", "=", "=", "<>", "<>", "<", "<=", ">", ">=", ">=", "IS NOT DISTINCT FROM", "IS DISTINCT FROM");
    }

    /** An aggregate call, as the call itself and a template that gives it the wanted type. */
    record Aggregate(Fragment call, String wrapper) {
        Fragment over(Fragment window) {
            return Fragment.of(wrapper, Fragment.of("{}{}", call, window));
        }
    }

    Aggregate aggregate(Type type, Scope scope, boolean windowed) {
        Scope own = scope.ownOnly();
        String distinct = !windowed && dice.percent(15) ? "DISTINCT " : "";
        Fragment argument = value(type, own, 1);
        Optional<Value> integer =
                own.own().stream().filter(v -> v.type() == Type.INTEGER).findFirst();
        if (type == Type.INTEGER && integer.isPresent() && !scope.outer().isEmpty() && dice.percent(20)) {
            argument = Fragment.of("{} + {}", integer.get().sql(), leaf(type, scope.with(scope.outer())))
                    .or(argument);
        }
        String function = switch (type) {
            case INTEGER -> dice.oneOf("count", "count", "sum", "sum", "min", "max");
            case MONEY, INTERVAL -> dice.oneOf("sum", "sum", "min", "max");
            case NUMERIC -> dice.oneOf("sum", "avg", "min", "max");
            case BOOLEAN -> dice.oneOf("bool_and", "bool_or");
            case TEXT -> dice.oneOf("min", "max", windowed ? "max" : "string_agg");
            case DATE, TIMESTAMP -> dice.oneOf("min", "max");
        };
        Fragment arguments = switch (function) {
            case "count" ->
                distinct.isEmpty() && dice.percent(60)
                        ? Fragment.of("*")
                        : subject(own).sql();
            case "avg" -> value(dice.percent(50) ? Type.INTEGER : Type.MONEY, own, 1);
            case "string_agg" ->
                Fragment.of("{}::text, ',' ORDER BY {}::text" + dice.oneOf("", " DESC"), argument, argument);
            default -> argument;
        };
        Fragment filter = dice.percent(15)
                ? Fragment.of(" FILTER (WHERE {})", condition(own, 1)).optional()
                : Fragment.EMPTY;
        boolean widens = type == Type.INTEGER && function.equals("sum");
        return new Aggregate(
                Fragment.of(function + "(" + distinct + "{}){}", arguments, filter), widens ? "({})::bigint" : "({})");
    }
}
