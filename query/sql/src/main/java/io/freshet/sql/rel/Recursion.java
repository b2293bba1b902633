package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import java.util.List;

/** Builds a recursive query, if its step is one whose fixed point is what PostgreSQL's iteration gives. */
public final class Recursion {

    private Recursion() {}

    /** The query's rows, each followed by its {@code origin}, which is the last column of the base, and by its round. */
    public static Rel of(Rel base, Rel step, boolean distinct, ColumnIds ids) {
        if (scans(step) != 1) {
            throw SqlException.unsupported("this correlated subquery in the recursive term of WITH RECURSIVE");
        }
        return Rel.of(
                new Step.Recursive(base, step, distinct, Exprs.nullOf(SqlType.INT8)),
                Lists.append(ids.freshFor(base.columns()), ids.fresh(SqlType.INT8)));
    }

    /** The order in which PostgreSQL gives a recursion's rows, as far as no join decides it. */
    public static List<Sort> order(Rel recursion) {
        return Lists.map(recursion.columns().reversed().subList(0, 2), key -> new Sort(key, false, false));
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
    public static Rel stoppedAfter(Expr rows, Rel rel, List<Sort> order) {
        return switch (rel.step()) {
            case Step.Project(Rel input, List<Expr> values) -> {
                List<Sort> below = Lists.map(
                        order,
                        sort -> sort.map(key -> rel.columns().contains(key)
                                ? values.get(rel.columns().indexOf(key))
                                : key));
                yield stoppedAfter(rows, input, below).project(values, rel.columns());
            }
            case Step.Recursive r
            when order.equals(order(rel)) ->
                Rel.of(new Step.Recursive(r.base(), r.step(), r.distinct(), rows), rel.columns());
            case Step.Leaf(Plan plan)
            when order.stream().map(Sort::value).allMatch(rel.columns()::contains) -> {
                Plan stopped = stoppedAfter(
                        rows,
                        plan,
                        Lists.map(order, sort -> sort.at(rel.columns().indexOf(sort.value()))));
                yield stopped.equals(plan) ? rel : Rel.of(new Step.Leaf(stopped), rel.columns());
            }
            default -> rel;
        };
    }

    /** The same within a plain view. */
    private static Plan stoppedAfter(Expr rows, Plan plan, List<SortKey> order) {
        int width = plan.types().size();
        return switch (plan) {
            case Plan.TopK top when top.isFence() -> top.mapInputs(input -> stoppedAfter(rows, input, order));
            case Plan.Project(Plan input, List<Expr> outputs)
            when order.stream().allMatch(key -> outputs.get(key.column()) instanceof Expr.Column) ->
                new Plan.Project(
                        stoppedAfter(
                                rows,
                                input,
                                Lists.map(
                                        order,
                                        key -> new SortKey(
                                                ((Expr.Column) outputs.get(key.column())).index(),
                                                key.descending(),
                                                key.nullsFirst()))),
                        outputs);
            case Plan.Recursive recursion
            when recursion.rounds() != null
                    && order.equals(
                            List.of(new SortKey(width - 1, false, false), new SortKey(width - 2, false, false))) ->
                recursion.stoppedAfter(rows);
            default -> plan;
        };
    }

    private static boolean onlyProjects(Rel rel) {
        return rel.step() instanceof Step.Project project
                ? onlyProjects(project.input())
                : rel.step() instanceof Step.Leaf;
    }
}
