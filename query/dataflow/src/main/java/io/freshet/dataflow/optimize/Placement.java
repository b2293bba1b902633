package io.freshet.dataflow.optimize;

import io.freshet.expr.Expr;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * The values by whose hash a node's rows are placed in ranges. With none, they are all in one range.
 *
 * @param values for each value in turn, the columns that hold it
 */
record Placement(List<BitSet> values) {
    static final Placement ONE_RANGE = new Placement(List.of());

    static Placement by(List<Integer> columns) {
        return new Placement(
                columns.stream().map(column -> setOf(IntStream.of(column))).toList());
    }

    /** Whether rows that agree on these columns are in the same range. */
    boolean groups(List<Integer> columns) {
        return values.stream().allMatch(value -> columns.stream().anyMatch(value::get));
    }

    /** If it hashes all these columns and nothing else, the order in which it takes them. */
    Optional<List<Integer>> orderOf(List<Integer> columns) {
        List<Integer> order = values.stream()
                .flatMap(value -> IntStream.range(0, columns.size())
                        .filter(i -> value.get(columns.get(i)))
                        .limit(1)
                        .boxed())
                .toList();
        return Optional.of(order)
                .filter(_ -> order.size() == values.size()
                        && order.stream().distinct().count() == columns.size());
    }

    /** Whether it hashes exactly these columns, in this order. */
    boolean is(List<Integer> columns) {
        return columns.size() == values.size()
                && IntStream.range(0, columns.size())
                        .allMatch(i -> values.get(i).get(columns.get(i)));
    }

    /** The placement of these outputs, if they keep every value. */
    Optional<Placement> after(List<Expr> outputs) {
        List<BitSet> kept = values.stream()
                .map(value -> setOf(IntStream.range(0, outputs.size())
                        .filter(i -> outputs.get(i) instanceof Expr.Column column && value.get(column.index()))))
                .toList();
        return Optional.of(new Placement(kept)).filter(_ -> kept.stream().noneMatch(BitSet::isEmpty));
    }

    Placement map(IntUnaryOperator places) {
        return new Placement(
                values.stream().map(value -> setOf(value.stream().map(places))).toList());
    }

    /** The same, knowing that two columns are equal. */
    Placement withEqual(int first, int second) {
        return new Placement(values.stream()
                .map(value -> value.get(first) || value.get(second)
                        ? setOf(IntStream.concat(value.stream(), IntStream.of(first, second)))
                        : value)
                .toList());
    }

    private static BitSet setOf(IntStream columns) {
        return columns.collect(BitSet::new, BitSet::set, BitSet::or);
    }
}
