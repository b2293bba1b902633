package io.freshet.dataflow;

import java.util.Arrays;

/**
 * What each operator of one range holds and has done, in the order of the program's steps.
 *
 * @param rows the changes that it has passed on
 * @param nanos the CPU time that it has had
 */
public record Usage(long[] stateBytes, long[] rows, long[] nanos) {
    static Usage none(int operators) {
        return new Usage(new long[operators], new long[operators], new long[operators]);
    }

    /** That of two ranges together. */
    public Usage plus(Usage other) {
        Usage sum = none(rows.length);
        Arrays.setAll(sum.stateBytes, step -> stateBytes[step] + other.stateBytes[step]);
        Arrays.setAll(sum.rows, step -> rows[step] + other.rows[step]);
        Arrays.setAll(sum.nanos, step -> nanos[step] + other.nanos[step]);
        return sum;
    }

    /** The same state, with the rows and the time for each second since an earlier reading. */
    public Usage perSecondSince(Usage earlier, long elapsedNanos) {
        return new Usage(
                stateBytes, rates(rows, earlier.rows, elapsedNanos), rates(nanos, earlier.nanos, elapsedNanos));
    }

    private static long[] rates(long[] now, long[] before, long elapsedNanos) {
        long[] rates = new long[now.length];
        Arrays.setAll(rates, step -> Math.round((now[step] - before[step]) * 1e9 / elapsedNanos));
        return rates;
    }
}
