package io.freshet.mirror.delivery;

/**
 * How many rows the filters of one view may test in vain on the mirror's loop. Rows that pass are not counted, since their subscribers
 * asked for them. It counts tests and not time, so that simulations take the same turns.
 */
final class WasteBudget {
    /** About a tenth of a core. */
    static final long TESTS_A_SECOND = 2_000_000;

    /** What starting a filter on a batch costs. */
    static final int TESTS_A_BATCH = 24;

    /** What can be saved up, and so spent in one turn. */
    private static final long MOST_TESTS = TESTS_A_SECOND / 4;

    private static final long NANOS_A_TEST = 1_000_000_000 / TESTS_A_SECOND;
    private static final int PERIOD_BITS = 31;

    private long left = MOST_TESTS;
    private long refilledNanos;

    WasteBudget(long nowNanos) {
        refilledNanos = nowNanos;
    }

    void refill(long nowNanos) {
        left = Math.min(MOST_TESTS, left + (nowNanos - refilledNanos) / NANOS_A_TEST);
        refilledNanos = nowNanos;
    }

    void spend(long tests) {
        left = Math.max(-MOST_TESTS, left - tests);
    }

    boolean isSpent() {
        return left <= 0;
    }

    /** Whether the filters that are on the loop use less than they may. */
    boolean hasSpare() {
        return left > MOST_TESTS * 3 / 4;
    }

    /** Changes about every two seconds. A filter is judged by what it has done in the present period. */
    long period() {
        return refilledNanos >> PERIOD_BITS;
    }
}
