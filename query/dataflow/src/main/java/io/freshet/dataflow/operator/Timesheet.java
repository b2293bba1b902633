package io.freshet.dataflow.operator;

import java.util.function.LongSupplier;

/** Says which of a range's operators has had the thread, and for how long, since the step began. */
public final class Timesheet {
    /** Stands for the time between operators, and for work that the range does for all of them. */
    public static final int NOBODY = -1;

    /** Time counts only as far as the thread has run, which is checked this often. The process may have been paused. */
    private static final long CHECKED_NANOS = 10_000_000;

    /**
     * A thread's clocks.
     *
     * @param nanos a monotonic clock that is cheap to read
     * @param cpuNanos the CPU time that the thread has used
     */
    public record Clocks(LongSupplier nanos, LongSupplier cpuNanos) {
        /** By these nothing takes any time. */
        public static final Clocks STOPPED = new Clocks(() -> 0, () -> 0);
    }

    private final Clocks clocks;
    private final long[] spent;

    /** What each has had since the CPU time was last read. */
    private final long[] unchecked;

    /** What each has had in the steps before this one. */
    private final long[] earlier;

    private int current = NOBODY;
    private long readAt;
    private long uncheckedNanos;
    private long cpuAtCheck;

    public Timesheet(int operators, Clocks clocks) {
        this.clocks = clocks;
        this.spent = new long[operators];
        this.unchecked = new long[operators];
        this.earlier = new long[operators];
        this.cpuAtCheck = clocks.cpuNanos().getAsLong();
    }

    /** The operator that is at work, or {@link #NOBODY}. */
    public int current() {
        return current;
    }

    /** Gives the thread to an operator, and returns the one that had it. */
    public int switchTo(int operator) {
        long now = clocks.nanos().getAsLong();
        int previous = current;
        if (previous != NOBODY) {
            unchecked[previous] += now - readAt;
            uncheckedNanos += now - readAt;
        }
        readAt = now;
        current = operator;
        return previous;
    }

    /** Brings {@link #spent} up to date, unless it was a moment ago. Returns whether it did. */
    public boolean settle() {
        if (uncheckedNanos < CHECKED_NANOS) {
            return false;
        }
        check();
        return true;
    }

    private void check() {
        long cpu = clocks.cpuNanos().getAsLong();
        double running = Math.min(1, (double) (cpu - cpuAtCheck) / Math.max(1, uncheckedNanos));
        for (int operator = 0; operator < spent.length; operator++) {
            spent[operator] += (long) (running * unchecked[operator]);
            unchecked[operator] = 0;
        }
        uncheckedNanos = 0;
        cpuAtCheck = cpu;
    }

    /** The CPU time that the operator has had. */
    public long spent(int operator) {
        return spent[operator];
    }

    /** The CPU time that each operator has had in all the steps that have ended. */
    public long[] totals() {
        return earlier.clone();
    }

    public void stepEnded() {
        check();
        for (int operator = 0; operator < spent.length; operator++) {
            earlier[operator] += spent[operator];
            spent[operator] = 0;
        }
    }
}
