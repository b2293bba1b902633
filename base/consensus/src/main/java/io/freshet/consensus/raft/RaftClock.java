package io.freshet.consensus.raft;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/**
 * The time that MicroRaft sees. Its timeouts are whole seconds, so this runs fast: one of its seconds is one beat.
 *
 * <p>It is monotonic, and it skips this process's own stalls. A member that was not listening has no reason to think
 * that its leader was silent, so a machine that freezes as a whole causes no election.
 */
final class RaftClock implements InstantSource {
    private static final long SPEED = Duration.ofSeconds(1).dividedBy(RaftEngine.BEAT);
    private static final long LONGEST_STEP_NANOS =
            RaftEngine.BEAT.multipliedBy(2).toNanos();

    private final Env env;
    private long lastReading;
    // MicroRaft takes 0 as the time of the last heartbeat, which must seem long ago.
    private long realNanos = Duration.ofHours(1).toNanos();

    RaftClock(Env env) {
        this.env = env;
        this.lastReading = env.nanoTime();
    }

    static long toMillis(Duration real) {
        return real.toMillis() * SPEED;
    }

    static Duration toReal(long nanos) {
        return Duration.ofNanos(nanos / SPEED);
    }

    void skip(Duration real) {
        realNanos += real.toNanos();
    }

    @Override
    public long millis() {
        long reading = env.nanoTime();
        realNanos += Math.min(reading - lastReading, LONGEST_STEP_NANOS);
        lastReading = reading;
        return realNanos / (1_000_000 / SPEED);
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(millis());
    }
}
