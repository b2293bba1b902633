package io.freshet.bench.measure;

import java.util.concurrent.atomic.LongAccumulator;

/** The longest that some kind of client has waited. Any thread may use it. */
public final class WorstWaits {
    /** Of those whose gateway stayed up, and of those who had to go on through another. */
    public record Millis(double stayed, double resumed) {}

    private final LongAccumulator stayed = new LongAccumulator(Math::max, 0);
    private final LongAccumulator resumed = new LongAccumulator(Math::max, 0);

    /** Of the waits that have ended since the last call. */
    public Millis take() {
        return new Millis(Clock.millis(stayed.getThenReset()), Clock.millis(resumed.getThenReset()));
    }

    void stayed(long nanos) {
        stayed.accumulate(nanos);
    }

    void resumed(long nanos) {
        resumed.accumulate(nanos);
    }
}
