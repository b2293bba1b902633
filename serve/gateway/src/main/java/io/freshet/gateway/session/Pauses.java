package io.freshet.gateway.session;

import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import java.time.Duration;

/** Knows how long input may have lain in a loop's sockets, which is for as long as the loop was held up. */
public final class Pauses {
    static final Duration PERIOD = Duration.ofMillis(200);
    private static final long LONG_PAUSE_NANOS = Duration.ofMillis(1750).toNanos();

    private final Cluster cluster;
    private final Env env;
    private long lookedNanos;

    Pauses(Cluster cluster) {
        this.cluster = cluster;
        this.env = cluster.env();
        this.lookedNanos = env.nanoTime();
        env.execute(() -> env.every(PERIOD, this::tick));
    }

    /** Whatever is read now came after this. */
    long lookedNanos() {
        return lookedNanos;
    }

    private void tick() {
        long now = env.nanoTime();
        if (now - lookedNanos >= LONG_PAUSE_NANOS) {
            env.config().sources().forEach(source -> cluster.writer(source).notePause(lookedNanos));
            cluster.catalogWriter().notePause(lookedNanos);
        }
        env.afterNextPoll(() -> lookedNanos = now);
    }
}
