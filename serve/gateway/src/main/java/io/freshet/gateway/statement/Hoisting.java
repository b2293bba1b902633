package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.rel.Lists;
import java.util.List;

/**
 * Has a query make its calls only until each of its limits has its rows. Below a limit, {@link #of} has a case for every operator: its
 * calls are taken up to the limit, or it needs all its rows in PostgreSQL too, or the query is refused.
 */
final class Hoisting {
    /** The limit of rows that are cut already. Unlike none, it keeps a condition above from dropping a row before its call is made. */
    private static final long ALREADY_CUT = Integer.MAX_VALUE;

    private Hoisting() {}

    /** A statement's plan, of which it gives only these rows. */
    static Plan limited(Plan plan, List<SortKey> order, Expr offset, Expr limit) {
        return limit instanceof Expr.Literal most
                        && (most.value().isNull()
                                || isCutBelow(plan, most.value().word()))
                ? readToItsEnd(plan, false)
                : Turns.of(of(plan), List.of(), order).first(offset, limit);
    }

    /** Whether a limit over its calls leaves at most so many rows anyway. One limit takes far less memory than two. */
    private static boolean isCutBelow(Plan plan, long rows) {
        return rows >= Math.max(1, MostRows.of(plan))
                && plan.find(Plan.TopK.class).stream().anyMatch(Hoisting::acts);
    }

    private static Plan readToItsEnd(Plan plan, boolean belowLimit) {
        if (!acts(plan)) {
            return plan;
        }
        return switch (plan) {
            case Plan.TopK top
            when top.limit() != Plan.TopK.NO_LIMIT ->
                firstRows(top, Turns.of(of(top.input()), top.partition(), top.order()));
            case Plan.Filter(Plan.Window window, Expr test)
            when ActingMark.PLACE.isIn(test)
                    && window.calls().equals(ActingCalls.ROW_NUMBER)
                    && Exprs.columns(test).cardinality() == 1 -> firstRows(window, test);
            case Plan.Filter filter
            when ActingMark.PLACE.isIn(filter.predicate()) ->
                new Plan.TopK(of(filter).plan(), List.of(), List.of(), 0, ALREADY_CUT, false);
            case Plan.Filter(Plan outer, Expr mark)
            when ActingMark.COPY.isIn(mark) -> belowLimit ? side(outer).knownRows() : readToItsEnd(outer, false);
            default -> plan.mapInputs(input -> readToItsEnd(input, belowLimit));
        };
    }

    private static Plan firstRows(Plan.TopK top, Turns turns) {
        Plan first = turns.first(Exprs.int8(top.offset()), Exprs.int8(top.limit()));
        long limit = turns.areKnown() && turns.input().hasUndecidedRows() ? ALREADY_CUT : top.limit();
        return new Plan.TopK(first, top.partition(), top.order(), top.offset(), limit, top.numbered());
    }

    /** For a test that reads only the row's number. */
    private static Plan firstRows(Plan.Window numbered, Expr test) {
        Expr limit = Exprs.and(
                Exprs.conjuncts(test).stream().filter(ActingMark.PLACE::isIn).toList());
        Plan first = Turns.of(of(numbered.input()), numbered.partition(), numbered.order())
                .first(number -> ActingMark.PLACE.replaced(limit, _ -> number));
        return new Plan.Filter(
                new Plan.TopK(first, numbered.partition(), numbered.order(), 0, ALREADY_CUT, true),
                ActingMark.PLACE.replaced(test, number -> number));
    }

    static Hoisted of(Plan plan) {
        if (!acts(plan)) {
            return Hoisted.unchanged(plan);
        }
        Hoisted hoisted = switch (plan) {
            case Plan.TableScan _, Plan.ViewScan _, Plan.SystemScan _, Plan.RecursiveScan _ -> whole(plan);
            case Plan.Values values -> Hoisted.of(values);
            case Plan.Project(Plan input, List<Expr> outputs) -> of(input).project(outputs);
            case Plan.Filter filter when ActingMark.COPY.isIn(filter.predicate()) -> whole(filter);
            case Plan.Filter(Plan input, Expr predicate) -> of(input).filter(predicate);
            case Plan.UnionAll(List<Plan> branches) -> Hoisted.union(Lists.map(branches, Hoisting::of), plan.types());
            case Plan.Join join -> of(join);
            case Plan.Expand expand ->
                isLoneRow(expand.input()) ? whole(expand) : of(expand.input()).expand(expand.arrays());
            case Plan.Aggregate groups ->
                groups.keys().isEmpty()
                        ? whole(groups)
                        : of(groups.input()).aggregate(groups).orElseGet(() -> whole(groups));
            case Plan.TopK top -> {
                Turns turns = Turns.of(of(top.input()), top.partition(), top.order());
                yield turns.areKnown() ? turns.cut(top) : Hoisted.unchanged(firstRows(top, turns));
            }
            case Plan.Window window -> of(window);
            case Plan.Recursive recursion -> PausingRecursion.of(recursion);
        };
        return hoisted.orElsePlain();
    }

    private static Hoisted of(Plan.Join join) {
        Plan right = join.right();
        Hoisted other = switch (join.kind()) {
            case INNER -> side(right);
            case LEFT -> value(right);
            // PostgreSQL hashes the rows of a subquery that reads no outer column.
            case SEMI, ANTI -> whole(right);
            case FULL -> throw refusal("in a FULL JOIN");
        };
        return new HoistedJoin(side(join.left()), other, join).hoisted();
    }

    private static Hoisted of(Plan.Window window) {
        boolean sorts = !window.order().isEmpty();
        if (window.calls().stream().allMatch(WindowCall.Rank.class::isInstance)) {
            Turns turns = Turns.of(of(window.input()), window.partition(), window.order());
            if (turns.areKnown()) {
                return turns.ranked(Lists.map(window.calls(), WindowCall.Rank.class::cast));
            }
        } else {
            sorts |= !window.partition().isEmpty() || window.calls().stream().anyMatch(Hoisting::readsAllPeers);
        }
        if (!sorts && !isLoneRow(window.input())) {
            throw refusal("below this window or another lock");
        }
        return whole(window);
    }

    private static boolean readsAllPeers(WindowCall call) {
        return switch (call) {
            case WindowCall.Rank _ -> false;
            case WindowCall.Pick pick -> !(pick.frame().end() instanceof Edge.Rows);
            case WindowCall.Aggregated total -> !(total.frame().end() instanceof Edge.Rows);
        };
    }

    /** A lone row takes a lock that is wanted even if the other side of its join has no rows. */
    private static Hoisted side(Plan plan) {
        return isLoneRow(plan) ? whole(plan) : of(plan);
    }

    /** A scalar subquery's lone row is found at once, but its value is computed only if that is needed. */
    private static Hoisted value(Plan plan) {
        return plan instanceof Plan.Project(Plan input, List<Expr> outputs)
                ? value(input).project(outputs).orElsePlain()
                : side(plan);
    }

    private static boolean isLoneRow(Plan plan) {
        return switch (plan) {
            case Plan.Expand _ -> false;
            case Plan.TopK top when top.partition().isEmpty() && top.limit() == 1 -> true;
            default -> plan.inputs().size() == 1 ? isLoneRow(plan.inputs().getFirst()) : ActingCalls.isOneRow(plan);
        };
    }

    private static Hoisted whole(Plan plan) {
        return Hoisted.unchanged(readToItsEnd(plan, true));
    }

    private static boolean acts(Plan plan) {
        return !ActingCalls.partsOf(plan, part -> HostedCalls.acts(part) || ActingMark.isAnyOn(part))
                .isEmpty();
    }

    static SqlException refusal(String where) {
        return SqlException.unsupported("under a LIMIT, an advisory lock or another call with an effect " + where);
    }
}
