package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Random expressions that never fail, so that the order of evaluation can't show. */
final class ExpressionGenerator {

    private final Dice dice;
    private final QueryGenerator queries;

    ExpressionGenerator(Dice dice, QueryGenerator queries) {
        this.dice = dice;
        this.queries = queries;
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
        Form form = Form.giving(type, dice);
        return Fragment.of(
                form.template(),
                form.operands().stream().map(t -> value(t, scope, depth)).toArray(Fragment[]::new));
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

    Value subject(Scope scope) {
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
                    if (!mustHash && dice.percent(12)) {
                        Fragment high = value(first.type(), new Scope(right, List.of(), List.of()), 0);
                        return Optional.of(Fragment.of(
                                dice.oneOf("({} >= {} AND {} <= {})", "({} > {} AND {} < {})"),
                                first.sql(),
                                second.sql(),
                                first.sql(),
                                high));
                    }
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
}
