package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.SortKey;
import io.freshet.sql.ast.Expression;
import io.freshet.sql.ast.OrderItem;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.ColumnIds;
import io.freshet.sql.rel.Conditions;
import io.freshet.sql.rel.Extension;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.WrittenCalls;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT with its ORDER BY: first all its expressions over the FROM items, then the operators in turn. */
final class SelectBinder {
    private final Context context;
    private final Query.Select select;
    private final Scope scope;
    private final Level level;
    private Rel rel;

    /** The order in which the rows of {@link #rel} would come. */
    private List<Sort> arrival;

    private SelectBinder(Context context, Query.Select select, Scope scope, Input from) {
        this.context = context;
        this.select = select;
        this.scope = scope;
        this.level = scope.level();
        this.rel = from.rel();
        this.arrival = from.order();
    }

    /** @param late null unless a LIMIT follows */
    static Selection bind(
            Context context, Query.Select select, List<OrderItem> order, @Nullable LateResults late, Scope outer) {
        Scope scope = outer.nested(Clause.OUTPUT);
        Input from = new FromBinder(context, scope).bind(select.from());
        return new SelectBinder(context, select, scope.seeing(from.names()), from).bind(order, late);
    }

    private Selection bind(List<OrderItem> orderBy, @Nullable LateResults late) {
        if (select.from().isEmpty()
                && select.items().stream().anyMatch(item -> item.value().equals(new Expression.Star(List.of())))) {
            throw new SqlException(SqlState.SYNTAX_ERROR, "SELECT * with no tables specified is not valid");
        }
        level.windows.define(select.windows());
        Query.GroupBy groupBy = select.groupBy();
        if (groupBy != null) {
            level.constantKeys.expect(groupBy, select.items());
        }
        ExpressionBinder expressions = new ExpressionBinder(context, scope);
        int resultCalls = context.settings.count();
        OutputList outputs = new OutputList(context, scope, expressions.fields(select.items()));
        // These multiply the rows even if no result takes their values, as pg_typeof does not.
        List<Expr> listedSets = level.sets.columns();
        int whereCalls = context.settings.count();
        Expr where = expressions.condition(select.where(), Clause.WHERE);
        int laterCalls = context.settings.count();
        rel = context.subqueries.filter(rel, where);
        Expr having = expressions.condition(select.having(), Clause.HAVING);
        if (groupBy != null) {
            level.within(Clause.GROUP_BY, () -> outputs.separateKeys(groupBy, select.items()));
        }
        List<Sort> order = outputs.order(orderBy);
        List<Expr> distinctOn = Lists.map(select.distinctOn(), item -> outputs.resolve(item, "DISTINCT ON"));
        List<Expr> unused = unusedWindowItems(expressions);
        Grouping grouping = grouping(outputs);
        context.settings.check(
                resultCalls,
                whereCalls,
                laterCalls,
                () -> !listedSets.isEmpty()
                        || !context.ownRows.hasOneRowAtMost(select, scope.names(), where, grouping != null));
        List<Field> fields = outputs.fields();
        if (select.distinct()) {
            fields = Lists.map(fields, field -> field.with(context.comparable(field.value())));
        }

        UnaryOperator<Expr> regroup = grouping == null ? UnaryOperator.identity() : grouping::rewrite;
        if (grouping != null) {
            fields = grouping.rewriteResults(fields);
            order = grouping.rewriteOrder(order);
            if (select.distinct()) {
                fields = Lists.map(fields, field -> field.with(grouping.compared(field.value())));
            }
            distinctOn = Lists.map(distinctOn, item -> grouping.compared(grouping.rewriteWhole(item)));
            having = grouping.rewriteHaving(having);
            if (context.references == null) {
                unused.forEach(grouping::rewrite);
            }
        }
        fields = Lists.map(fields, field -> field.with(WrittenCalls.inlined(field.value())));
        order = Lists.map(order, sort -> sort.map(WrittenCalls::inlined));
        distinctOn = Lists.map(distinctOn, WrittenCalls::inlined);
        Windows.Computation windows = level.windows.rewrite(
                regroup,
                grouping == null ? regroup : item -> grouping.compared(grouping.rewriteWhole(outputs.asKey(item))));

        List<Expr> results =
                Lists.concat(Lists.concat(Field.values(fields), distinctOn), Lists.map(order, Sort::value));
        Map<Expr, Column> sets =
                level.sets.take(context.subqueries.needs(Lists.concat(results, listedSets), Rel.UNIT), context);
        List<Expr> arrays = Lists.map(List.copyOf(sets.keySet()), regroup);

        if (level.sets.columns().isEmpty()) {
            context.ownRows.noteSelect(select, scope.names(), where, grouping != null);
        }
        Input filtered = new Input(rel, scope.names(), arrival);
        if (grouping != null) {
            // PostgreSQL doesn't look at the rows if no group can pass, so nothing in them can fail.
            boolean never = Conditions.forFilter(having, Rel.UNIT).equals(Exprs.FALSE);
            rel = context.subqueries.filter(
                    grouping.groups().over(never ? rel.filter(Exprs.FALSE) : rel, arrival), having);
            arrival = grouping.groups().orderAfter(arrival, !sets.isEmpty());
        } else if (!sets.isEmpty()) {
            arrival = Orders.rowByRow(new Input(rel, scope.names(), arrival), context);
        }
        if (!order.isEmpty() || !sets.isEmpty()) {
            context.lastSorts.put(
                    select,
                    new LastSort(
                            select,
                            filtered,
                            where,
                            grouping == null ? filtered.order() : arrival,
                            !level.windows.isEmpty(),
                            windows.sorts(),
                            grouping == null ? List.of() : grouping.groups().sortedKeys(),
                            Field.values(fields),
                            sets,
                            order));
        }
        rel = windows.over(rel, Lists.concat(results, arrays), arrival, context);
        arrival = Orders.then(windows.order(), arrival);
        if (!distinctOn.isEmpty()
                && !sets.isEmpty()
                && !order.isEmpty()
                && !sortsByAny(sets.values(), distinctOn, order)) {
            // With an ORDER BY, PostgreSQL expands last, unless it sorts by what the functions give.
            Rel sortable = context.subqueries.attach(rel, Lists.concat(distinctOn, Lists.map(order, Sort::value)));
            Selection firsts = firstOfEach(
                    sortable,
                    distinctOn,
                    Lists.map(Lists.concat(results, arrays), value -> new Field("", value)),
                    order);
            rel = firsts.rel();
            arrival = firsts.order();
            expand(arrays, List.copyOf(sets.values()), late);
            return Selection.ordered(context.subqueries.attach(rel, Field.values(fields)), fields, arrival);
        }
        // Without an order any row may be among the first, and DISTINCT or a sort by the elements needs them all.
        LateResults deferred = (order.isEmpty() && filtered.order().isEmpty())
                        || select.distinct()
                        || !distinctOn.isEmpty()
                        || sortsByAny(sets.values(), distinctOn, order)
                        || rel.acts()
                        || Lists.concat(results, arrays).stream().anyMatch(HostedCalls::actIn)
                ? null
                : late;
        expand(arrays, List.copyOf(sets.values()), deferred);
        rel = deferred == null ? context.subqueries.attach(rel, results) : deferred.attach(rel, results, order);
        return select.distinct() ? distinct(fields, order) : firstOfEach(rel, distinctOn, fields, order);
    }

    /** A window that nothing uses is not computed, but an aggregate in it still makes the query one of groups. */
    private List<Expr> unusedWindowItems(ExpressionBinder expressions) {
        List<Expr> items = new ArrayList<>();
        for (Expression item : level.windows.unusedItems()) {
            try {
                items.add(level.within(Clause.WINDOW, () -> expressions.bind(item)));
            } catch (SqlException e) {
                // A stored query may name there what is gone, or what release 0.4.0 never looked at.
                if (context.references == null) {
                    throw e;
                }
                context.transcript.dead(item, SqlType.INT4);
            }
        }
        return items;
    }

    private boolean sortsByAny(Collection<Column> columns, List<Expr> distinctOn, List<Sort> order) {
        return context.subqueries
                .needs(Lists.concat(distinctOn, Lists.map(order, Sort::value)), rel)
                .intersects(ColumnIds.usedBy(columns));
    }

    private void expand(List<Expr> arrays, List<Column> elements, @Nullable LateResults late) {
        rel = SetCalls.expand(
                rel,
                arrays,
                elements,
                context,
                late,
                place -> arrival = Orders.then(arrival, Orders.ascending(List.of(place))));
    }

    private @Nullable Grouping grouping(OutputList outputs) {
        Query.GroupBy groupBy = select.groupBy();
        if (groupBy == null) {
            boolean aggregated = select.having() != null || !level.aggregates.isEmpty() || !level.groupings.isEmpty();
            return aggregated ? new Grouping(context, scope, List.of(List.of()), false, outputs) : null;
        }
        if (context.restates()) {
            level.within(Clause.GROUP_BY, () -> new ExpressionBinder(context, scope).bindAll(repeatedKeys(groupBy)));
        }
        Map<Expression, Expr> keys = new HashMap<>();
        List<List<Expr>> sets = level.within(
                Clause.GROUP_BY,
                () -> Lists.map(
                        groupBy.sets(), set -> Lists.map(set, key -> keys.computeIfAbsent(key, outputs::groupKey))));
        BitSet used = context.subqueries.needs(keys.values(), Rel.UNIT);
        // A set-returning function that is grouped by multiplies the rows before they are grouped. Its arguments are
        // used too.
        Map<Expr, Column> calls = level.sets.take(used, context);
        if (level.hasAggregateIn(used)) {
            Clause.GROUP_BY.checkAggregate();
        }
        if (level.windows.occurIn(used)) {
            Clause.GROUP_BY.checkWindowFunction();
        }

        expand(List.copyOf(calls.keySet()), List.copyOf(calls.values()), null);
        if (!calls.isEmpty()) {
            level.addInputs(rel.keep(List.copyOf(calls.values())));
        }
        return new Grouping(context, scope, sets, groupBy.distinct(), outputs);
    }

    /** Those that are written like an earlier one, and so would not be bound. A bare name or number may mean a result. */
    private static List<Expression> repeatedKeys(Query.GroupBy groupBy) {
        Set<Expression> seen = new HashSet<>();
        return groupBy.sets().stream()
                .flatMap(List::stream)
                .filter(Collections.<Expression>newSetFromMap(new IdentityHashMap<>())::add)
                .filter(key -> !seen.add(key))
                .filter(key -> !(key instanceof Expression.ColumnName column
                        && column.qualifier().isEmpty()))
                .toList();
    }

    private Selection distinct(List<Field> fields, List<Sort> order) {
        List<Expr> keys = Field.values(fields).stream().distinct().toList();
        List<Column> columns = context.ids.freshFor(keys);
        UnaryOperator<Expr> toColumn = value -> {
            if (!keys.contains(value)) {
                throw new SqlException(
                        SqlState.INVALID_COLUMN_REFERENCE,
                        "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
            }
            return columns.get(keys.indexOf(value));
        };
        return Selection.ordered(
                rel.aggregate(keys, List.of(), columns),
                Lists.map(fields, field -> field.with(toColumn.apply(field.value()))),
                Lists.map(Orders.then(order, Orders.among(arrival, keys)), sort -> sort.map(toColumn)));
    }

    private Selection firstOfEach(Rel rows, List<Expr> distinctOn, List<Field> fields, List<Sort> order) {
        if (distinctOn.isEmpty()) {
            return Selection.ordered(rows, fields, Orders.then(order, arrival));
        }
        List<Expr> sorted = order.stream().map(Sort::value).distinct().toList();
        List<Expr> leading = sorted.stream().takeWhile(distinctOn::contains).toList();
        if (leading.size() < sorted.size() && !leading.containsAll(distinctOn)) {
            throw new SqlException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        Extension input = new Extension(rows, context.ids);
        List<Column> partition = input.columns(distinctOn);
        List<Sort> byKeys =
                Orders.then(Orders.then(order, Orders.among(arrival, distinctOn)), Orders.ascending(distinctOn));
        List<Sort> columnOrder = Lists.map(Orders.then(byKeys, arrival), sort -> sort.map(input::column));
        BitSet needed =
                context.subqueries.needs(Lists.concat(Field.values(fields), Lists.map(columnOrder, Sort::value)), rows);
        List<SortKey> within = input.keys(columnOrder.stream()
                .filter(sort -> !partition.contains(sort.value()))
                .toList());
        within.forEach(key -> needed.set(key.column()));
        return Selection.ordered(input.rel().keep(needed).topK(partition, within, 0, 1, null), fields, columnOrder);
    }
}
