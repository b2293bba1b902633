package io.freshet.dataflow.graph;

import io.freshet.expr.SqlType;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One aggregate. It skips rows whose first column is NULL. If another row holds an ERROR, so does the result.
 *
 * @param columns none for {@code count(*)}, and more than one only for lists
 * @param order the order of a list, by places in {@code columns}
 * @param distinct whether a list leaves out repeats; other folds get their distinct values from a grouping below
 */
public record Fold(Kind kind, List<Integer> columns, List<SortKey> order, boolean distinct, SqlType type) {
    public enum Kind {
        COUNT,
        SUM,
        /** A sum of counts, which is 0 rather than NULL for no values. */
        TOTAL,
        AVERAGE,
        MIN,
        MAX,
        VAR_POP,
        VAR_SAMP,
        STDDEV_POP,
        STDDEV_SAMP,
        /** A list whose columns are a string, the separator that goes before it, and what it is ordered by. */
        STRING,
        /** A list whose columns are a mark that the row counts, an element, and what it is ordered by. */
        ARRAY;

        public boolean isList() {
            return this == STRING || this == ARRAY;
        }
    }

    public static Fold of(Kind kind, int column, SqlType type) {
        return new Fold(kind, List.of(column), List.of(), false, type);
    }

    public boolean countsRows() {
        return columns.isEmpty();
    }

    /** The same fold of other columns. */
    public Fold map(UnaryOperator<Integer> places) {
        return new Fold(kind, columns.stream().map(places).toList(), order, distinct, type);
    }
}
