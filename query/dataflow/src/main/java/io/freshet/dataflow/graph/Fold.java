package io.freshet.dataflow.graph;

import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate. It skips rows whose first column is NULL. If another row holds an ERROR, so does the result.
 * @param columns none for {@code count(*)}, and more than one only for lists. Those of {@code string_agg} are a string,
 *     the separator that goes before it, and what it is ordered by. Those of {@code array_agg} are a mark that the row
 *     counts, an element, and what it is ordered by.
 * @param order the order of a list, a percentile or a mode, by places in {@code columns}
 * @param distinct whether a list leaves out repeats; other folds get their distinct values from a grouping below
 * @param fraction a percentile's, from 0 to 1
 */
public record Fold(
        AggregateKind kind,
        List<Integer> columns,
        List<SortKey> order,
        boolean distinct,
        double fraction,
        SqlType type) {
    public static Fold of(AggregateKind kind, int column, SqlType type) {
        return new Fold(kind, List.of(column), List.of(), false, 0, type);
    }

    public boolean countsRows() {
        return columns.isEmpty();
    }

    /** The same fold of other columns. */
    public Fold map(UnaryOperator<Integer> places) {
        return new Fold(kind, columns.stream().map(places).toList(), order, distinct, fraction, type);
    }
}
