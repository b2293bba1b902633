package io.freshet.dataflow;

/** How much CPU time a range's operators may take in one step, beyond what its input explains, before the slowest one's views are evicted. */
public enum Patience {
    /** Another run has their state and would go on with them, so an eviction costs them little. */
    BRIEF(100, 100),
    /** An eviction costs them a fill. */
    USUAL(1000, 300),
    /** Another run publishes the other views, and this one is there for those that it gives up. */
    LONG(15_000, 15_000),
    /** The clock is passing very many rows, which are no input. An eviction would waste their shadow, so joins may give any number. */
    FORESEEN(15_000, 15_000);

    final long nanos;

    /** The same once steps are slow by habit, since they then queue. */
    final long habitualNanos;

    Patience(long millis, long habitualMillis) {
        this.nanos = millis * 1_000_000;
        this.habitualNanos = habitualMillis * 1_000_000;
    }
}
