package io.freshet.sql.bind;

import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.resolve.Zoning;
import io.freshet.sql.ast.From;
import io.freshet.sql.ast.Query;
import io.freshet.sql.rel.Lists;
import io.freshet.sql.rel.Origins;
import io.freshet.sql.rel.Rel;
import io.freshet.sql.rel.Sort;
import io.freshet.sql.rel.Subqueries;
import io.freshet.sql.rel.Subquery;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What PostgreSQL makes of one SELECT's ORDER BY. It doesn't sort rows that come in that order, and it computes some
 * results only after it has sorted.
 *
 * @param from the rows that pass WHERE
 * @param arrival their order, once they are grouped
 * @param windows the order that each window sorts by, if it sorts
 * @param sortedGroups the keys of groups that can only be found by sorting
 * @param sets the set-returning calls among the results, each as an array and the column of its elements
 */
record LastSort(
        Query.Select select,
        Input from,
        Expr where,
        List<Sort> arrival,
        boolean windowed,
        List<List<Sort>> windows,
        List<Expr> sortedGroups,
        List<Expr> results,
        Map<Expr, Column> sets,
        List<Sort> order) {

    /** PostgreSQL's bound is ten operators, which it counts in another form of the expression. */
    private static final int CHEAP_OPERATORS = 8;

    /** Whether the rows are known to have the order already. */
    boolean isNeedless() {
        List<Sort> wanted = unfixed(order);
        if (wanted.isEmpty()) {
            return true;
        }
        if (!windows.isEmpty()) {
            List<Sort> longest =
                    windows.stream().max(Comparator.comparingInt(List::size)).orElseThrow();
            return startsWith(longest, order) && windows.stream().allMatch(window -> startsWith(longest, window));
        }
        if (select.from().size() != 1 || select.groupBy() != null) {
            return false;
        }
        return switch (select.from().getFirst()) {
            case From.Derived derived ->
                startsWith(
                        arrival.stream().limit(derived.query().order().size()).toList(), order);
            case From.TableFunction function -> function.withOrdinality() && startsWith(arrival, order);
            case From.Relation _ -> select.where() == null && !windowed && followsKey();
            case From.Joined _ -> false;
        };
    }

    /** The key's index gives the first row soonest, forwards or backwards, unless a condition or a window makes a sort cheaper. */
    private boolean followsKey() {
        return from.names().ranges().stream()
                .flatMap(range -> range.keys().stream())
                .anyMatch(key -> Stream.of(false, true)
                        .anyMatch(back -> startsWith(Lists.map(key, part -> new Sort(part, back, back)), order)));
    }

    private boolean startsWith(List<Sort> whole, List<Sort> start) {
        List<Sort> given = unfixed(whole);
        List<Sort> wanted = unfixed(start);
        return given.size() >= wanted.size() && given.subList(0, wanted.size()).equals(wanted);
    }

    /** Without the keys that are constant, or that WHERE holds to a constant. Grouping sets give those their NULLs. */
    private List<Sort> unfixed(List<Sort> keys) {
        Origins own = new Origins(Rel.UNIT.filter(select.groupBy() == null ? where : Exprs.TRUE));
        return differing(keys, own).toList();
    }

    /** Whether a result that depends on the time zone is computed once for all the rows that a set-returning call makes of one. */
    boolean repeatsResult(Subqueries subqueries) {
        return !sets.isEmpty()
                && costs(new Origins(from.rel()), subqueries).anyMatch(cost -> cost.zoned && !cost.expands);
    }

    /**
     * Whether all rows are sorted, with every result that depends on the time zone computed before that.
     *
     * @param partial whether the client may want only some of the rows, so that costly results wait
     */
    boolean settlesResults(Subqueries subqueries, boolean partial) {
        Origins origins = new Origins(from.rel());
        Optional<Sort> first = differing(order, origins).findFirst();
        boolean mayTakeIndex = windows.isEmpty()
                && select.from().size() == 1
                && select.from().getFirst() instanceof From.Relation
                && select.groupBy() == null
                && followsKey();
        if (first.isEmpty() || mayTakeIndex || mayComeIn(first.get(), origins)) {
            return false;
        }
        return costs(origins, subqueries)
                .noneMatch(cost -> cost.zoned && (cost.expands || (partial && cost.operators > CHEAP_OPERATORS)));
    }

    /** Those of the results that are not sorted by. */
    private Stream<Cost> costs(Origins origins, Subqueries subqueries) {
        Costs costs = new Costs(origins, subqueries, sets, new HashMap<>());
        List<Expr> keys = Lists.map(order, Sort::value);
        return results.stream().filter(result -> !keys.contains(result)).map(costs::of);
    }

    private boolean mayComeIn(Sort key, Origins origins) {
        Set<Expr> equal = origins.equalTo(key.value());
        List<Sort> known = select.from().stream().anyMatch(LastSort::mayHaveOrder) ? arrival : List.of();
        return sortedGroups.contains(key.value())
                || (windows.isEmpty() ? Stream.of(known) : windows.stream())
                        .flatMap(given -> differing(given, origins).limit(1))
                        .anyMatch(given -> given.descending() == key.descending()
                                && given.nullsFirst() == key.nullsFirst()
                                && origins.equalTo(given.value()).equals(equal));
    }

    /** PostgreSQL doesn't know the order of a series' values. */
    private static boolean mayHaveOrder(From item) {
        return switch (item) {
            case From.Derived _ -> true;
            case From.Relation relation -> relation.name().schema() == null;
            case From.TableFunction function -> function.withOrdinality();
            case From.Joined joined -> mayHaveOrder(joined.left()) || mayHaveOrder(joined.right());
        };
    }

    /** Nothing is sorted by a value that is the same in every row. */
    private static Stream<Sort> differing(List<Sort> keys, Origins origins) {
        return keys.stream()
                .filter(key -> origins.equalTo(key.value()).stream()
                        .noneMatch(value -> Exprs.columns(value).isEmpty()));
    }

    private record Cost(int operators, boolean zoned, boolean expands) {
        static final Cost FREE = new Cost(0, false, false);

        Cost plus(Cost other) {
            return new Cost(
                    Math.min(operators + other.operators, CHEAP_OPERATORS + 1),
                    zoned || other.zoned,
                    expands || other.expands);
        }
    }

    /** What results take to compute, with those of the subqueries in FROM written into them. */
    private record Costs(Origins origins, Subqueries subqueries, Map<Expr, Column> sets, Map<Column, Cost> known) {
        Cost of(Expr value) {
            if (!(value instanceof Column column)) {
                return value.children().stream()
                        .map(this::of)
                        .reduce(new Cost(operators(value), Zoning.varies(value), false), Cost::plus);
            }
            Cost cost = known.get(column);
            if (cost == null) {
                known.put(column, Cost.FREE);
                cost = ofColumn(column);
                known.put(column, cost);
            }
            return cost;
        }

        private Cost ofColumn(Column column) {
            Subquery subquery = subqueries.find(column);
            if (subquery != null) {
                Rel rows = subquery.rows();
                return of(subquery.value())
                        .plus(new Cost(CHEAP_OPERATORS + 1, new Origins(rows).evaluates(Zoning::varies), false));
            }
            for (Map.Entry<Expr, Column> call : sets.entrySet()) {
                if (call.getValue().equals(column)) {
                    return of(call.getKey()).plus(new Cost(0, false, true));
                }
            }
            Expr definition = origins.definitionOf(column);
            return definition == null ? Cost.FREE : of(definition);
        }

        private static int operators(Expr node) {
            return switch (node) {
                case Expr.Call _, Expr.Compare _ -> 1;
                case Expr.Cast cast
                when cast.type().kind() != cast.operand().type().kind() ->
                    cast.type().kind().isString()
                                    || cast.operand().type().kind().isString()
                            ? 2
                            : 1;
                default -> 0;
            };
        }
    }
}
