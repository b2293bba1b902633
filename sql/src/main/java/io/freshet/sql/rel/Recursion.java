package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Expr.Column;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.List;

/** Builds a recursive query, if its step is one whose fixed point is what PostgreSQL's iteration gives. */
public final class Recursion {
    /** The dataflow's limit. */
    public static final long MAX_ROUNDS = 100_000;

    private Recursion() {}

    /** The query's rows. Unless they are {@code distinct}, each is followed by the number of the round that gave it. */
    public static Rel of(Rel base, Rel step, boolean distinct, ColumnIds ids) {
        if (scans(step) != 1) {
            throw SqlException.unsupported("this correlated subquery in the recursive term of WITH RECURSIVE");
        }
        if (distinct) {
            return Rel.of(new Step.Recursive(base, step, true), ids.freshFor(base.columns()));
        }
        Column round = ids.fresh(SqlType.INT4);
        Rel first = base.extend(List.of(Exprs.int4(0)), List.of(round));
        Expr following = new Expr.Call("+", List.of(round, Exprs.int4(1)), SqlType.INT4);
        Rel next = carrying(round, step)
                .project(Lists.append(step.columns(), following), Lists.append(step.columns(), round));
        return Rel.of(new Step.Recursive(first, next, false), ids.freshFor(first.columns()));
    }

    /** The tree with one more column, which it passes up from the recursive reference. */
    private static Rel carrying(Column round, Rel rel) {
        List<Column> columns = Lists.append(rel.columns(), round);
        return switch (rel.step()) {
            case Step _ when scans(rel) == 0 -> rel.extend(List.of(Exprs.int4(0)), List.of(round));
            case Step.Filter(Rel input, Expr predicate) ->
                carrying(round, input).filter(predicate);
            case Step.Project(Rel input, List<Expr> values) ->
                carrying(round, input).project(Lists.append(values, round), columns);
            case Step.Expand(Rel input, List<Expr> arrays) ->
                carrying(round, input).expand(arrays, rel.addedColumns());
            case Step.Union(List<Rel> branches) ->
                Rel.union(
                        Lists.map(
                                branches,
                                branch -> carrying(round, branch).keep(Lists.append(branch.columns(), round))),
                        columns);
            case Step.Join(JoinKind kind, Rel left, Rel right, Expr condition) ->
                scans(left) > 0
                        ? carrying(round, left).join(kind, right, condition)
                        : left.join(kind, carrying(round, right), condition);
            default -> Rel.of(new Step.Leaf(new Plan.RecursiveScan(Lists.map(columns, Column::type))), columns);
        };
    }

    /** Counts the recursive references, and checks that each operator above one treats its rows one by one. */
    private static int scans(Rel rel) {
        return switch (rel.step()) {
            case Step.Leaf(Plan plan) -> plan instanceof Plan.RecursiveScan ? 1 : 0;
            case Step.Recursive _ -> 0;
            case Step.Join join
            when join.kind() != JoinKind.INNER -> {
                int left = scans(join.left());
                if (scans(join.right()) > 0 || (join.kind() == JoinKind.FULL && left > 0)) {
                    throw SqlException.unsupported("a recursive reference within an outer join or subquery");
                }
                yield left;
            }
            case Step.Aggregate _, Step.TopK _, Step.Window _ -> {
                if (scans(rel.step().inputs().getFirst()) > 0) {
                    throw SqlException.unsupported("grouping, DISTINCT, LIMIT or a window over a recursive reference");
                }
                yield 0;
            }
            case Step step -> step.inputs().stream().mapToInt(Recursion::scans).sum();
        };
    }

    /**
     * The tree, with a recursion under its projections stopped once it has given this many rows. Each round gives one at
     * least, so a LIMIT ends a recursion that has no end of its own.
     */
    public static Rel stoppedAfter(long rows, Rel rel, List<Sort> order, ColumnIds ids) {
        return switch (rel.step()) {
            case Step _ when rows >= MAX_ROUNDS -> rel;
            case Step.Project(Rel input, List<Expr> values) -> {
                List<Sort> below = Lists.map(
                        order,
                        sort -> sort.map(key -> rel.columns().contains(key)
                                ? values.get(rel.columns().indexOf(key))
                                : key));
                yield stoppedAfter(rows, input, below, ids).project(values, rel.columns());
            }
            case Step.Recursive(Rel base, Rel step, boolean distinct)
            when !distinct && order.equals(byRound(rel)) ->
                Rel.of(
                        new Step.Recursive(
                                base,
                                step.filter(new Expr.Compare(
                                        Comparison.LESS, step.columns().getLast(), Exprs.int8(rows))),
                                false),
                        rel.columns());
            case Step.Recursive(Rel base, Rel step, boolean distinct)
            when distinct && order.isEmpty() && onlyProjects(step) -> {
                Rel all = of(base, step, false, ids);
                yield stoppedAfter(rows, all, byRound(all), ids)
                        .aggregate(all.columns().subList(0, rel.columns().size()), List.of(), rel.columns());
            }
            default -> rel;
        };
    }

    private static List<Sort> byRound(Rel recursion) {
        return List.of(new Sort(recursion.columns().getLast(), false, false));
    }

    private static boolean onlyProjects(Rel rel) {
        return rel.step() instanceof Step.Project project
                ? onlyProjects(project.input())
                : rel.step() instanceof Step.Leaf;
    }
}
