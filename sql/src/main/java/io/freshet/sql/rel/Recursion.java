package io.freshet.sql.rel;

import io.freshet.core.SqlException;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;

/** Builds a recursive query, if its step is one whose fixed point is what PostgreSQL's iteration gives. */
public final class Recursion {
    private Recursion() {}

    public static Rel of(Rel base, Rel step, boolean distinct, ColumnIds ids) {
        if (scans(step) != 1) {
            throw SqlException.unsupported("this correlated subquery in the recursive term of WITH RECURSIVE");
        }
        return Rel.of(new Step.Recursive(base, step, distinct), ids.freshFor(base.columns()));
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
}
