package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.List;

/** Random queries that rank rows or look at their neighbours. */
final class WindowGenerator {
    /** Some columns of a FROM clause, in a random order, which are all that a ranking or window may show. */
    private record Shown(Fragment source, List<Value> values, List<Value> partition, Fragment order) {
        Fragment window(Fragment keys) {
            Fragment parts = partition.isEmpty()
                    ? Fragment.EMPTY
                    : Fragment.of("PARTITION BY {} ", Fragment.join(", ", Value.sql(partition)))
                            .optional();
            return Fragment.of("{}ORDER BY {}", parts, keys);
        }

        /** Only rows that look alike tie in it. */
        Fragment window() {
            return window(order);
        }
    }

    private final Dice dice;
    private final QueryGenerator queries;
    private final FromGenerator from;
    private final AggregateGenerator aggregates;

    WindowGenerator(Dice dice, QueryGenerator queries, FromGenerator from, AggregateGenerator aggregates) {
        this.dice = dice;
        this.queries = queries;
        this.from = from;
        this.aggregates = aggregates;
    }

    Fragment ranked(List<Type> types, Scope scope) {
        Shown shown = shown(scope);
        Fragment place = dice.percent(60)
                ? Fragment.of("row_number() OVER ({})", shown.window())
                : Fragment.of(dice.oneOf("rank", "dense_rank") + "() OVER ({})", withPeers(shown));
        String bound = ".c" + shown.values.size() + dice.oneOf(" <= ", " <= ", " < ", " = ", " > ");
        String alias = queries.alias();
        Fragment where = Fragment.of(
                " WHERE " + alias + bound + "{}", Fragment.varying(() -> String.valueOf(dice.between(1, 3))));
        return over(types, scope, shown, Value.computed(place, Type.INTEGER), alias, where.optional());
    }

    Fragment windowed(List<Type> types, Scope scope) {
        Shown shown = shown(scope);
        Value subject = dice.pick(shown.values);
        Value result = switch (dice.below(12)) {
            case 0, 1, 2, 3 ->
                Value.computed(
                        Fragment.of(
                                dice.oneOf(
                                                "lag({})",
                                                "lead({}, 2)",
                                                "lag({}, 1, " + subject.type().literal(dice) + ")",
                                                "first_value({})",
                                                "last_value({})",
                                                "nth_value({}, 2)")
                                        + " OVER ({}" + frame("ROWS", "#") + ")",
                                subject.sql(),
                                shown.window()),
                        subject.type());
            case 4 -> Value.computed(Fragment.of("ntile(3) OVER ({})", shown.window()), Type.INTEGER);
            case 5 ->
                Value.computed(
                        Fragment.of(
                                "round((" + dice.oneOf("percent_rank", "cume_dist") + "() OVER ({}))::numeric, 2)",
                                withPeers(shown)),
                        Type.MONEY);
            default -> aggregated(scope, shown, subject);
        };
        return over(types, scope, shown, result, queries.alias(), Fragment.EMPTY);
    }

    Fragment firstOfEach(List<Type> types, Scope scope) {
        Shown shown = shown(scope);
        Fragment key = shown.values.getFirst().sql();
        return Fragment.of(
                "SELECT DISTINCT ON ({}) {} FROM {} ORDER BY {}, {}",
                key,
                queries.outputs(types, scope.with(shown.values)),
                shown.source,
                key,
                shown.order);
    }

    private Value aggregated(Scope scope, Shown shown, Value subject) {
        Fragment window = switch (dice.below(4)) {
            case 0 ->
                Fragment.of("PARTITION BY {}", dice.pick(shown.values).sql()).optional();
            case 1 -> Fragment.of("ORDER BY {}" + peerFrame(subject.type()), queries.order(List.of(subject.sql())));
            default -> Fragment.of("{}" + frame("ROWS", "#"), shown.window());
        };
        Type type = dice.pick(shown.values).type();
        return Value.computed(
                aggregates.draw(type, scope.with(shown.values), true).over(Fragment.of(" OVER ({})", window)), type);
    }

    private Shown shown(Scope scope) {
        FromGenerator.Items items = from.items(scope);
        List<Value> values = dice.shuffled(items.columns()).stream()
                .limit(dice.between(1, 4))
                .toList();
        Fragment order = queries.order(Value.sql(values));
        return new Shown(
                Fragment.of("{}{}", items.sql(), queries.where(scope.with(items.columns()))),
                values,
                values.subList(0, dice.below(Math.min(values.size(), 3))),
                dice.percent(75)
                        ? order
                        : Fragment.of("{} IS NULL, {}", dice.pick(values).sql(), order));
    }

    /** A window in which different rows tie. */
    private Fragment withPeers(Shown shown) {
        return shown.window(queries.order(List.of(dice.pick(shown.values).sql())));
    }

    private String peerFrame(Type order) {
        return dice.percent(30)
                ? frame("GROUPS", "#")
                : switch (order) {
                    case INTEGER, MONEY, NUMERIC -> frame("RANGE", "#");
                    case DATE, TIMESTAMP, INTERVAL -> frame("RANGE", "'# days'");
                    default -> frame("GROUPS", "#");
                };
    }

    /** @param offset how an offset is written, with # for its number */
    private String frame(String unit, String offset) {
        List<String> edges = List.of(
                "UNBOUNDED PRECEDING",
                offset.replace("#", "2") + " PRECEDING",
                offset.replace("#", "1") + " PRECEDING",
                "CURRENT ROW",
                offset.replace("#", "1") + " FOLLOWING",
                "UNBOUNDED FOLLOWING");
        int start = dice.below(edges.size() - 1);
        int end = dice.between(Math.max(start, 1), edges.size() - 1);
        String exclusion = dice.percent(25) ? " EXCLUDE " + dice.oneOf("CURRENT ROW", "GROUP", "TIES") : "";
        return dice.percent(30)
                ? ""
                : " " + unit + " BETWEEN " + edges.get(start) + " AND " + edges.get(end) + exclusion;
    }

    /** A query over the shown values and one window function. */
    private Fragment over(List<Type> types, Scope scope, Shown shown, Value result, String alias, Fragment where) {
        List<Value> inner = Lists.append(shown.values, result);
        List<Value> columns = Relation.result(Fragment.EMPTY, Lists.map(inner, Value::type), 0)
                .as(alias);
        return Fragment.of(
                "SELECT {} FROM (SELECT {} FROM {}) " + alias + "{}",
                queries.outputs(types, scope.with(Lists.append(columns, columns.getLast()))),
                QueryGenerator.selectList(Value.sql(inner)),
                shown.source,
                where);
    }
}
