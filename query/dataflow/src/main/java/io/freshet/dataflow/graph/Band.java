package io.freshet.dataflow.graph;

import java.util.stream.IntStream;

/**
 * That a column of one side of a join lies between two columns of the other, both included. An ERROR lies anywhere.
 *
 * @param pointSide the side of {@code point}: 0 for the left and 1 for the right
 * @param low a column of the other side, or {@link #OPEN}
 * @param high likewise
 */
public record Band(int pointSide, int point, int low, int high) {
    public static final int OPEN = -1;

    /** The columns that it reads on one side. */
    public IntStream columns(int side) {
        return side == pointSide ? IntStream.of(point) : IntStream.of(low, high).filter(column -> column != OPEN);
    }
}
