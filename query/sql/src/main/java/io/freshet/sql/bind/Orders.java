package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.AggregateParts;
import io.freshet.plan.AggregateCall;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * SQL leaves the order of a subquery's rows open, but PostgreSQL passes rows on as they come and applications rely on it.
 * So whatever has an order (ORDER BY, VALUES, a function's rows, UNION ALL, a recursion's rounds) hands on sort keys, in
 * columns that have no name. They cost nothing unless a LIMIT, list, window, DISTINCT ON or the result uses them.
 */
final class Orders {
    private Orders() {}

    static List<Sort> ascending(List<? extends Expr> values) {
        return Lists.map(values, value -> new Sort(value, false, false));
    }

    /** The first order, whole, with its ties broken by the second. */
    static List<Sort> then(List<Sort> first, List<Sort> second) {
        Set<Expr> seen = new HashSet<>(Lists.map(first, Sort::value));
        return Lists.concat(
                first, second.stream().filter(sort -> seen.add(sort.value())).toList());
    }

    /** As much of an order as is left when the rows are grouped by these values. */
    static List<Sort> among(List<Sort> order, Collection<? extends Expr> keys) {
        return order.stream().takeWhile(sort -> keys.contains(sort.value())).toList();
    }

    /** The rows that one outer row gives come together, whichever order the outer rows are in. */
    static List<Sort> ofJoin(Input outer, Input inner, Context context) {
        boolean perRow =
                !inner.order().isEmpty() && inner.rel().dependsOn(outer.rel().columnSet());
        return then(perRow ? rowByRow(outer, context) : outer.order(), inner.order());
    }

    /** The input's order, with its ties broken by primary keys, or by all columns where there is none. */
    static List<Sort> rowByRow(Input input, Context context) {
        if (context.restates() || (context.references != null && context.references.isTrial())) {
            return input.order();
        }
        List<Namespace.Range> keyed = input.names().ranges().stream()
                .filter(range -> !range.keys().isEmpty())
                .toList();
        Set<Expr> determined = new HashSet<>();
        keyed.forEach(range -> determined.addAll(Field.values(range.fields())));
        List<Sort> separators = ascending(Stream.concat(
                        keyed.stream().flatMap(range -> range.keys().getFirst().stream()),
                        Field.values(input.names().fields()).stream().filter(value -> !determined.contains(value)))
                .map(Orders::sortable)
                .toList());
        context.separators.addAll(separators);
        return then(input.order(), separators);
    }

    /** As much of the order of arrival as breaks a window's ties. Outer rows need be told apart only for the sake of a later key. */
    static List<Sort> breakingTies(List<Sort> own, List<Sort> arrival, Context context) {
        List<Sort> left = then(own, arrival).stream().skip(own.size()).toList();
        int needless = (int)
                left.reversed().stream().takeWhile(context.separators::contains).count();
        return needless > 0 ? left.subList(0, left.size() - needless) : arrival;
    }

    static Expr sortable(Expr value) {
        return value.type().isComparable() ? value : spelling(value);
    }

    private static Expr spelling(Expr value) {
        return new Expr.Cast(value, SqlType.TEXT, true);
    }

    /** One order for all the lists of a group, so that their nth elements come from one row. A lone list sorts by its own. */
    static List<Sort> liningUp(List<AggregateCall> lists) {
        if (lists.size() < 2) {
            return List.of();
        }
        List<Expr> values = lists.stream()
                .flatMap(call -> call.arguments().stream()
                        .filter(argument -> !Exprs.isConstant(argument))
                        .map(argument -> call.filter().equals(Exprs.TRUE)
                                ? argument
                                : Conditions.choose(
                                        call.filter(), argument, Exprs.nullOf(argument.type()), argument.type())))
                .toList();
        // 1.0 and 1.00 tie, and each list would then choose for itself.
        return ascending(Stream.concat(
                        values.stream().map(Orders::sortable),
                        values.stream()
                                .filter(value -> !value.type().hasUniqueEncoding())
                                .map(Orders::spelling))
                .distinct()
                .toList());
    }

    /** A value whose ascending order is this sort's. */
    static Expr asBytes(Sort sort) {
        return new Expr.Call(
                AggregateParts.SORT_KEY,
                List.of(
                        sort.value(),
                        sort.descending() ? Exprs.TRUE : Exprs.FALSE,
                        sort.nullsFirst() ? Exprs.TRUE : Exprs.FALSE),
                SqlType.BYTEA);
    }

    /** UNION ALL: each branch's rows in their order, after those of the branch before. */
    static Selection oneAfterAnother(List<Selection> branches, List<SqlType> types, ColumnIds ids) {
        int depth = branches.stream()
                .mapToInt(branch -> branch.order().size())
                .max()
                .orElseThrow();
        List<Column> keys = ids.fresh(Lists.concat(List.of(SqlType.INT4), Collections.nCopies(depth, SqlType.BYTEA)));
        List<Column> columns = ids.uniting(Lists.map(branches, Selection::values), types);
        List<Rel> numbered = new ArrayList<>();
        for (Selection branch : branches) {
            List<Expr> values = new ArrayList<>(branch.values());
            values.add(Exprs.int4(numbered.size()));
            branch.order().forEach(sort -> values.add(asBytes(sort)));
            values.addAll(Collections.nCopies(depth - branch.order().size(), Exprs.nullOf(SqlType.BYTEA)));
            numbered.add(branch.rel().project(values, ids.freshFor(values)));
        }
        return Selection.ordered(
                Rel.union(numbered, Lists.concat(columns, keys)),
                Field.zip(Field.names(branches.getFirst().fields()), columns),
                ascending(keys));
    }
}
