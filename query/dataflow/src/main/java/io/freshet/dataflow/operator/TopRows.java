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
        boolean numbered = top.numbered() && columns.live().get(inputTypes.size());
        int[] stored = IntStream.of(columns.input())
                .filter(column -> top.ties() || columns.live().get(column))
                .toArray();
        int[] places = IntStream.concat(
                        IntStream.of(stored), numbered ? IntStream.of(inputTypes.size()) : IntStream.empty())
                .map(column -> columns.live().get(column) ? column : Layout.SKIP)
                .toArray();
        return new TopRows(
                new Sieve(columns.input()),
                new Packing(Columns.toArray(top.partition())),
                new RowOrder(inputTypes, stored, top.partition(), top.order(), top.ties()),
                numbered,
                new Layout(columns.width(), places));
    }
}
