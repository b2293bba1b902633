package io.freshet.gateway.statement;

import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.plan.UniqueKey;
import java.util.BitSet;
import java.util.List;

/** A bound on a plan's rows that holds whatever the data. */
final class MostRows {
    private static final long ANY = Long.MAX_VALUE;

    private MostRows() {}

    static long of(Plan plan) {
        return switch (plan) {
            case Plan.TopK top when top.partition().isEmpty() -> Math.min(top.limit(), of(top.input()));
            case Plan.Project _, Plan.Filter _, Plan.Window _ ->
                of(plan.inputs().getFirst());
            case Plan.Join join ->
                switch (join.kind()) {
                    case SEMI, ANTI -> of(join.left());
                    case LEFT -> byLeft(join);
                    case INNER -> Math.min(byLeft(join), findsByKey(join, join.left(), 0) ? of(join.right()) : ANY);
                    case FULL -> ANY;
                };
            default -> ANY;
        };
    }

    private static long byLeft(Plan.Join join) {
        return findsByKey(join, join.right(), join.left().types().size()) ? of(join.left()) : ANY;
    }

    /** Whether this side, whose columns begin at {@code start}, is a table whose whole key must equal columns of the other. */
    private static boolean findsByKey(Plan.Join join, Plan side, int start) {
        int width = join.left().types().size();
        BitSet equated = new BitSet();
        for (Expr test : Exprs.conjuncts(join.condition())) {
            if (test instanceof Expr.Compare(Comparison operator, Expr.Column one, Expr.Column other)
                    && operator == Comparison.EQUAL
                    && (one.index() < width) != (other.index() < width)) {
                equated.or(Exprs.columns(test));
            }
        }
        List<Integer> key = side instanceof Plan.TableScan(TableDef table) ? UniqueKey.of(table) : List.of();
        return !key.isEmpty() && key.stream().allMatch(place -> equated.get(start + place));
    }
}
