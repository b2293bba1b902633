package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.List;

/**
 * What is known of the relation that a scan reads.
 *
 * @param given about how many of its rows the scan gives
 * @param key columns on which no two rows agree, or none
 */
public record ScanSize(long rows, long given, List<Integer> key) {
    public static final ScanSize UNKNOWN = new ScanSize(0, 0, List.of());

    /** Guesses how many of a relation's rows meet a condition. */
    public static ScanSize filtered(long rows, Expr condition, List<Integer> key) {
        return new ScanSize(rows, (long) Math.ceil((double) rows * shareOf(condition)), key);
    }

    /** Guesses how many rows a relation has, of which so many meet a condition. */
    public static ScanSize giving(long given, Expr condition) {
        return new ScanSize((long) ((double) Math.max(1, given) / shareOf(condition)), given, List.of());
    }

    public ScanSize withGiven(long count) {
        return new ScanSize(Math.max(Math.max(rows, count), 1), count, key);
    }

    private static double shareOf(Expr condition) {
        return RelationSize.shareOf(
                Exprs.conjuncts(condition).stream().map(Condition::holds).toList());
    }
}
