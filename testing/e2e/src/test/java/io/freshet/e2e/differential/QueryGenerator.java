package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Random queries with one right answer. Wherever rows are cut or numbered, the order covers every column that is shown,
 * so ties are between rows that can't be told apart.
 */
final class QueryGenerator {
    private final Dice dice;
    private final ExpressionGenerator expressions;
    private final FromGenerator from;
    private final AggregateGenerator aggregates;
    private final WindowGenerator windows;
    private final int maxWeight;
    private int weight;
    private int nesting;
    private int aliases;

    /** The queries will read about {@code maxWeight} tables in all. */
    QueryGenerator(Dice dice, int maxWeight) {
        this.dice = dice;
        this.maxWeight = maxWeight;
        this.expressions = new ExpressionGenerator(dice, this);
        this.from = new FromGenerator(dice, this, expressions);
        this.aggregates = new AggregateGenerator(dice, expressions);
        this.windows = new WindowGenerator(dice, this, from, aggregates);
    }

    int weight() {
        return weight;
    }

    boolean canNest() {
        return weight + nesting < maxWeight + 1 && nesting < 4;
    }

    String alias() {
        return "r" + aliases++;
    }

    Relation read(Scope scope) {
        int room = Math.max(1, maxWeight - weight);
        Relation relation = dice.pick(
                scope.relations().stream().filter(r -> r.weight() <= room).toList());
        weight += relation.weight();
        return relation;
    }

    /** A query whose columns are c0, c1 and so on, of these types. */
    Fragment query(List<Type> types, Scope scope) {
        nesting++;
        Fragment query = switch (canNest() ? dice.below(24) : dice.between(3, 23)) {
            case 0, 1 -> setOperation(types, scope);
            case 2 -> with(types, scope);
            case 3, 4 -> limited(types, scope, Fragment.varying(() -> String.valueOf(dice.below(4))));
            case 5, 6 -> windows.ranked(types, scope);
            case 7, 15 -> windows.windowed(types, scope);
            case 16 -> canNest() && dice.percent(50) ? using(types, scope) : expanded(types, scope);
            case 8 ->
                dice.percent(50)
                        ? windows.firstOfEach(types, scope)
                        : scope.outer().isEmpty() && dice.percent(50) ? recursive(types, scope) : values(types, scope);
            case 9, 10, 11, 12, 13, 14 -> grouped(types, scope, dice.percent(80));
            default -> plain(types, scope);
        };
        nesting--;
        return query;
    }

    /** A subquery that gives at most one row. */
    Fragment scalar(Type type, Scope scope) {
        nesting++;
        List<Type> types = List.of(type);
        Fragment query = switch (dice.below(4)) {
            case 0 -> limited(types, scope, Fragment.of("1"));
            case 1 -> lookup(type, scope);
            default -> grouped(types, scope, false);
        };
        nesting--;
        return Fragment.of("({})", query);
    }

    /** A view's query with one more, integer, column that fails for some rows. */
    Fragment failing(List<Type> types, Scope scope) {
        FromGenerator.Items items = from.items(scope);
        Scope rows = scope.with(items.columns());
        Fragment divisor = expressions.value(Type.INTEGER, rows, 0);
        List<Fragment> outputs = Lists.map(types, type -> expressions.value(type, rows, 0));
        Fragment failure = switch (dice.below(4)) {
            case 0 -> Fragment.of("CASE WHEN {} THEN 12 / {} END", expressions.condition(rows, 0), divisor);
            case 1 -> Fragment.of("(SELECT z.id FROM s.t0 z WHERE z.a = {})", divisor);
            default -> Fragment.of("12 / {}", divisor);
        };
        if (dice.percent(30)) {
            return Fragment.of(
                    "SELECT {} FROM {}{} GROUP BY " + positions(types.size()),
                    selectList(Lists.append(outputs, Fragment.of("max({})", failure))),
                    items.sql(),
                    where(rows));
        }
        return Fragment.of("SELECT {} FROM {}{}", selectList(Lists.append(outputs, failure)), items.sql(), where(rows));
    }

    private Fragment lookup(Type type, Scope scope) {
        Relation table = scope.relations().getFirst();
        String alias = alias();
        weight++;
        return Fragment.of(
                "SELECT {} FROM {} " + alias + " WHERE " + alias + ".id = {}",
                expressions.value(type, scope.with(table.as(alias)), 1),
                table.name(),
                expressions.value(Type.INTEGER, scope.with(scope.outer()), 0));
    }

    private Fragment plain(List<Type> types, Scope scope) {
        FromGenerator.Items items = from.items(scope);
        Scope rows = scope.with(items.columns());
        Fragment where = where(rows);
        Fragment distinct = dice.percent(15) ? Fragment.of("DISTINCT ").optional() : Fragment.EMPTY;
        return Fragment.of("SELECT {}{} FROM {}{}", distinct, outputs(types, rows), items.sql(), where);
    }

    private Fragment using(List<Type> types, Scope scope) {
        List<Type> columns = List.of(Type.any(dice), Type.any(dice), Type.INTEGER);
        String join = dice.oneOf(" JOIN", " LEFT JOIN", " RIGHT JOIN", " FULL JOIN");
        String left = alias();
        String right = alias();
        Relation side = Relation.result(Fragment.EMPTY, columns, 0);
        Value merged = Value.computed(Fragment.of("c0"), columns.getFirst());
        Scope rows = scope.with(Lists.concat(List.of(merged, merged), Lists.concat(side.as(left), side.as(right))));
        return Fragment.of(
                "SELECT {} FROM ({}) " + left + join + " ({}) " + right + " USING (c0)",
                selectList(Lists.map(types, type -> expressions.value(type, rows, 0))),
                query(columns, scope),
                query(columns, scope));
    }

    /** Set-returning functions in a select list, which may be grouped by. */
    private Fragment expanded(List<Type> types, Scope scope) {
        FromGenerator.Items items = from.items(scope);
        Scope rows = scope.with(items.columns()).ownOnly();
        boolean grouped = dice.percent(40);
        Fragment second = grouped
                ? Fragment.of("count(*)")
                : Fragment.of("generate_series(1, ({} % 3)::integer)", expressions.value(Type.INTEGER, rows, 0));
        String alias = alias();
        List<Value> columns = Relation.result(Fragment.EMPTY, List.of(Type.INTEGER, Type.INTEGER), 0)
                .as(alias);
        return Fragment.of(
                "SELECT {} FROM (SELECT unnest({}) AS c0, {} AS c1 FROM {}" + (grouped ? " GROUP BY 1) " : ") ")
                        + alias,
                outputs(types, scope.with(columns)),
                expressions.value(Type.ARRAY, rows, 1),
                second,
                items.sql());
    }

    Fragment where(Scope rows) {
        List<Fragment> conditions = new ArrayList<>();
        if (dice.percent(75)) {
            expressions.link(rows.outer(), rows.own(), false).ifPresent(conditions::add);
        }
        conditions.addAll(dice.several(0, dice.percent(25) ? 2 : 1, () -> expressions.condition(rows, 2)));
        List<Fragment> droppable = Lists.map(conditions, condition -> condition.or(Fragment.of("true")));
        return conditions.isEmpty()
                ? Fragment.EMPTY
                : Fragment.of(" WHERE {}", Fragment.join(" AND ", droppable)).optional();
    }

    private Fragment grouped(List<Type> types, Scope scope, boolean keyed) {
        FromGenerator.Items items = from.items(scope);
        Scope rows = scope.with(items.columns());
        Fragment where = where(rows);
        String sets = dice.percent(10) ? dice.oneOf("ROLLUP ({})", "CUBE ({})", "GROUPING SETS ({}, ())") : "{}";
        List<Value> keys = keyed ? dice.several(1, 2, () -> key(rows, sets.equals("{}"))) : List.of();
        List<Value> values = new ArrayList<>(keys);
        for (Type type : Lists.append(types, Type.INTEGER)) {
            Fragment aggregate = aggregates.draw(type, rows, false).over(Fragment.EMPTY);
            values.add(Value.computed(aggregate.or(Fragment.of(type.nullLiteral())), type));
        }
        Scope groups = scope.with(values);
        Fragment groupBy =
                keyed ? Fragment.of(" GROUP BY " + sets, Fragment.join(", ", Value.sql(keys))) : Fragment.EMPTY;
        Fragment having = dice.percent(25)
                ? Fragment.of(" HAVING {}", expressions.condition(groups, 1)).optional()
                : Fragment.EMPTY;
        // Without GROUP BY, only an aggregate that is really used makes the query give a single row.
        Fragment outputs = keyed
                ? outputs(types, groups)
                : selectList(IntStream.range(0, types.size())
                        .mapToObj(i -> i > 0
                                ? expressions.value(types.get(i), groups, 1)
                                : aggregates.draw(types.get(i), rows, false).over(Fragment.EMPTY))
                        .toList());
        return Fragment.of("SELECT {} FROM {}{}{}{}", outputs, items.sql(), where, groupBy, having);
    }

    private Value key(Scope rows, boolean mayCompute) {
        Value column = dice.pick(rows.own());
        if (!mayCompute || dice.percent(80)) {
            return column;
        }
        return Value.computed(
                Fragment.of("coalesce({}, {})", column.sql(), expressions.constant(column.type())), column.type());
    }

    private Fragment limited(List<Type> types, Scope scope, Fragment limit) {
        Fragment rows = dice.percent(70) ? plain(types, scope) : grouped(types, scope, true);
        Fragment offset =
                dice.percent(25) ? Fragment.of(" OFFSET " + dice.between(1, 2)).optional() : Fragment.EMPTY;
        Fragment order = order(IntStream.rangeClosed(1, types.size())
                .mapToObj(i -> Fragment.of("" + i))
                .toList());
        return Fragment.of("{} ORDER BY {} LIMIT {}{}", rows, order, limit, offset)
                .or(rows);
    }

    private Fragment values(List<Type> types, Scope scope) {
        Scope visible = scope.with(List.of());
        List<Fragment> rows = dice.several(
                1,
                3,
                () -> Fragment.of(
                        "({})", Fragment.join(", ", Lists.map(types, type -> expressions.value(type, visible, 1)))));
        String names =
                String.join(", ", Relation.result(Fragment.EMPTY, types, 0).columns());
        return Fragment.of("SELECT * FROM (VALUES {}) " + alias() + " (" + names + ")", Fragment.join(", ", rows));
    }

    private Fragment setOperation(List<Type> types, Scope scope) {
        Fragment left = query(types, scope);
        Fragment right = query(types, scope);
        String operator = dice.oneOf(
                "UNION ALL", "UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL");
        return Fragment.of("({}) " + operator + " ({})", left, right).or(left, right);
    }

    private Fragment with(List<Type> types, Scope scope) {
        List<Type> columns = Lists.append(dice.several(1, 2, () -> Type.any(dice)), Type.INTEGER);
        String name = "w" + alias();
        int before = weight;
        Fragment definition = query(columns, scope);
        Relation table = Relation.result(Fragment.of(name), columns, Math.max(1, weight - before));
        weight = before;
        Fragment body = plain(types, scope.with(table).with(table));
        return Fragment.of("WITH " + name + " AS ({}) {}", definition, body).or(body);
    }

    /** Paths through a table's (id, a) pairs, which have cycles. UNION ALL is ended by a depth. */
    private Fragment recursive(List<Type> types, Scope scope) {
        String name = "w" + alias();
        boolean all = dice.percent(40);
        Relation paths = Relation.result(Fragment.of(name), List.of(Type.INTEGER, Type.INTEGER, Type.INTEGER), 2);
        Relation edges = dice.pick(scope.relations().stream()
                .filter(r -> r.columns().contains("id"))
                .toList());
        weight += 2;
        return Fragment.of(
                "WITH RECURSIVE " + name + " (c0, c1, c2) AS (SELECT e.id::bigint, e.a::bigint, 0 FROM {} e{} UNION "
                        + (all ? "ALL " : "")
                        + "SELECT p.c0, e.a, " + (all ? "p.c2 + 1" : "0") + " FROM " + name + " p "
                        + dice.oneOf("JOIN", "JOIN", "LEFT JOIN")
                        + " {} e ON e.id = p.c1" + (all ? " WHERE p.c2 < 3" : "") + ") SELECT {} FROM " + name + " p",
                edges.name(),
                where(scope.with(edges.as("e"))),
                edges.name(),
                outputs(types, scope.with(paths.as("p"))));
    }

    Fragment order(List<Fragment> keys) {
        return Fragment.join(
                ", ",
                Lists.map(
                        dice.shuffled(keys),
                        key -> Fragment.of(
                                "{}" + dice.oneOf("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"), key)));
    }

    Fragment outputs(List<Type> types, Scope scope) {
        return selectList(Lists.map(
                types,
                type -> expressions.value(type, scope, dice.percent(50) ? 0 : 2).or(Fragment.of(type.nullLiteral()))));
    }

    static Fragment selectList(List<Fragment> outputs) {
        return Fragment.join(
                ", ",
                IntStream.range(0, outputs.size())
                        .mapToObj(i -> Fragment.of("{} AS c" + i, outputs.get(i)))
                        .toList());
    }

    private static String positions(int count) {
        return IntStream.rangeClosed(1, count).mapToObj(String::valueOf).collect(Collectors.joining(", "));
    }
}
