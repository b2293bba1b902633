package io.freshet.dataflow.operator;

import java.util.BitSet;
import java.util.List;

/**
 * Which columns an operator deals in.
 *
 * @param read the columns that it reads from each input
 * @param live the columns of its output that something reads
 * @param width the number of its output's columns, live or not
 */
public record Columns(List<BitSet> read, BitSet live, int width) {
    /** The columns read from the first input. */
    public int[] input() {
        return read.getFirst().stream().toArray();
    }

    public static int[] toArray(List<Integer> columns) {
        return columns.stream().mapToInt(Integer::intValue).toArray();
    }
}
