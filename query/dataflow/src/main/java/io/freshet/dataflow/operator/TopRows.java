package io.freshet.dataflow.operator;

import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.SqlType;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How a top-k reads, sorts and gives its rows.
 *
 * @param numbered whether anything reads their places
 * @param layout of a stored row, and then its place if so
 */
record TopRows(Sieve sieve, Packing partition, RowOrder order, boolean numbered, Layout layout) {
    static TopRows of(Op.TopK top, List<SqlType> inputTypes, Columns columns) {
        int[] stored = storedOf(top, columns);
        return new TopRows(
                new Sieve(columns.input()),
                new Packing(Columns.toArray(top.partition())),
                new RowOrder(inputTypes, stored, top.partition(), top.order(), top.ties()),
                isNumbered(top, columns),
                layoutOf(top, IntStream.of(stored), columns));
    }

    /** The columns that it gives, or that break ties. */
    static int[] storedOf(Op.TopK top, Columns columns) {
        return IntStream.of(columns.input())
                .filter(column -> top.ties() || columns.live().get(column))
                .toArray();
    }

    static boolean isNumbered(Op.TopK top, Columns columns) {
        return top.numbered() && columns.live().get(columns.width() - 1);
    }

    static Layout layoutOf(Op.TopK top, IntStream written, Columns columns) {
        IntStream place = isNumbered(top, columns) ? IntStream.of(columns.width() - 1) : IntStream.empty();
        return new Layout(
                columns.width(),
                IntStream.concat(written, place)
                        .map(column -> columns.live().get(column) ? column : Layout.SKIP)
                        .toArray());
    }
}
