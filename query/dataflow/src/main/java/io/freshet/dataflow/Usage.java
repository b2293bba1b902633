package io.freshet.dataflow;

import java.util.Arrays;

/**
 * What each operator of one range holds and has done, in the order of the program's steps.
 *
 * @param rows the changes that it has passed on
 */
public record Usage(long[] stateBytes, long[] rows) {
    static Usage none(int operators) {
        return new Usage(new long[operators], new long[operators]);
    }

    /** That of two ranges together. */
    public Usage plus(Usage other) {
        Usage sum = none(rows.length);
        Arrays.setAll(sum.stateBytes, step -> stateBytes[step] + other.stateBytes[step]);
        Arrays.setAll(sum.rows, step -> rows[step] + other.rows[step]);
        return sum;
    }

    /** The same state, with the rows for each second since an earlier reading. */
    public Usage perSecondSince(Usage earlier, long nanos) {
        long[] rates = new long[rows.length];
        Arrays.setAll(rates, step -> Math.round((rows[step] - earlier.rows[step]) * 1e9 / nanos));
        return new Usage(stateBytes, rates);
    }
}
