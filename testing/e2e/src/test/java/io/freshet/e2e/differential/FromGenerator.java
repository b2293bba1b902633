package io.freshet.e2e.differential;

import io.freshet.sql.rel.Lists;
import java.util.List;
import java.util.Optional;

/** Random FROM clauses: tables, views and subqueries, under every kind of join. */
final class FromGenerator {
    record Items(Fragment sql, List<Value> columns) {}

    private final Dice dice;
    private final QueryGenerator queries;
    private final ExpressionGenerator expressions;

    FromGenerator(Dice dice, QueryGenerator queries, ExpressionGenerator expressions) {
        this.dice = dice;
        this.queries = queries;
        this.expressions = expressions;
    }

    Items items(Scope scope) {
        Items items = item(scope);
        while (queries.canNest() && dice.percent(45)) {
            items = join(items, scope);
        }
        return items;
    }

    private Items item(Scope scope) {
        if (queries.canNest() && dice.percent(25)) {
            return derived(scope);
        }
        Relation relation = queries.read(scope);
        String alias = queries.alias();
        return new Items(Fragment.of("{} " + alias, relation.name()), relation.as(alias));
    }

    private Items derived(Scope scope) {
        List<Type> types = Lists.append(dice.several(0, 3, () -> Type.any(dice)), Type.INTEGER);
        String alias = queries.alias();
        return new Items(
                Fragment.of("({}) " + alias, queries.query(types, scope)),
                Relation.result(Fragment.EMPTY, types, 0).as(alias));
    }

    private Items join(Items left, Scope scope) {
        String kind = dice.oneOf(
                "JOIN", "JOIN", "JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN");
        boolean full = kind.equals("FULL JOIN");
        boolean lateral = !full && !kind.equals("RIGHT JOIN") && dice.percent(22);
        Items right = lateral
                ? (dice.percent(40)
                        ? function(scope.with(left.columns))
                        : derived(scope.with(left.columns).nested()))
                : dice.percent(10) ? nested(scope) : item(scope);
        List<Value> columns = Lists.concat(left.columns, right.columns);
        Scope visible = scope.with(columns);
        Optional<Fragment> link = full || dice.percent(lateral ? 20 : 92)
                ? expressions.link(left.columns, right.columns, full)
                : Optional.empty();
        Fragment more = dice.percent(30) && (link.isPresent() || !full)
                ? Fragment.of(" AND {}", expressions.condition(visible, full ? 0 : 1))
                        .optional()
                : Fragment.EMPTY;
        Fragment sql = Fragment.of(
                "{} {} " + (lateral ? "LATERAL " : "") + "{} ON {}{}",
                left.sql,
                kind.equals("JOIN") ? Fragment.of(kind) : Fragment.of(kind).or(Fragment.of("JOIN")),
                right.sql,
                link.orElse(Fragment.of("true")).or(Fragment.of("true")),
                more);
        return new Items(sql.or(left.sql, right.sql), columns);
    }

    /** A set-returning function of the values in scope, with each row's number. */
    private Items function(Scope scope) {
        record Call(String template, Type argument, List<Type> results) {}
        Call call = dice.pick(List.of(
                new Call("unnest({})", Type.ARRAY, List.of(Type.INTEGER)),
                new Call("generate_series(({} % 4)::integer, 2)", Type.INTEGER, List.of(Type.INTEGER)),
                new Call(
                        "generate_series(greatest({}, now() - interval '1 day'), now(), '12 hours')",
                        Type.TIMESTAMP,
                        List.of(Type.TIMESTAMP)),
                new Call("string_to_table(left({}, 3), NULL)", Type.TEXT, List.of(Type.TEXT)),
                new Call("jsonb_array_elements('[]' || {})", Type.JSONB, List.of(Type.JSONB)),
                new Call(
                        "jsonb_each(jsonb_strip_nulls(jsonb_build_object('a', 1, 'b', {})))",
                        Type.JSONB,
                        List.of(Type.TEXT, Type.JSONB))));
        String alias = queries.alias();
        Relation result = Relation.result(Fragment.EMPTY, Lists.append(call.results, Type.INTEGER), 0);
        return new Items(
                Fragment.of(
                        call.template + " WITH ORDINALITY " + alias + " (" + String.join(", ", result.columns()) + ")",
                        expressions.value(call.argument, scope, 1)),
                result.as(alias));
    }

    private Items nested(Scope scope) {
        Items join = join(item(scope), scope);
        return new Items(Fragment.of("({})", join.sql), join.columns);
    }
}
