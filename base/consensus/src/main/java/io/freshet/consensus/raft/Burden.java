package io.freshet.consensus.raft;

import java.time.Duration;

/**
 * How much more silence a member excuses because its group is handling a huge command. Every member copies such a command
 * many times and then collects the copies, and says nothing meanwhile. A new leader would only start the same work again.
 */
final class Burden {
    /** Whatever can be cut into pieces is cut smaller than this. A row can't be. */
    private static final long HEAVY_BYTES = 4 << 20;

    private static final Duration PER_MEBIBYTE = Duration.ofMillis(100);

    /** A leader that has really gone must still be replaced before the leases of its writers run out. */
    private static final Duration MOST = Duration.ofSeconds(1);

    /** The command is applied, served to readers and checkpointed after it has been logged. */
    private static final Duration AFTERMATH = Duration.ofSeconds(5);

    private final RaftClock clock;
    private long excusedMillis;
    private long endMillis;

    Burden(RaftClock clock) {
        this.clock = clock;
    }

    static boolean isHeavy(long bytes) {
        return bytes >= HEAVY_BYTES;
    }

    /** A command of this size is on its way. */
    void expect(long bytes) {
        long needed = Math.min(RaftClock.toMillis(PER_MEBIBYTE.multipliedBy(bytes >> 20)), RaftClock.toMillis(MOST));
        excusedMillis = Math.max(excusedMillis(), needed);
        endMillis = clock.millis() + RaftClock.toMillis(AFTERMATH);
    }

    /** The extra silence that is excused if it starts now, on the {@link RaftClock}. */
    long excusedMillis() {
        return clock.millis() < endMillis ? excusedMillis : 0;
    }
}
