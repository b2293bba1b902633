package io.freshet.gateway.session;

import io.freshet.gateway.activity.Liveliness;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Knows how long input may have lain in a loop's sockets, which is for as long as the loop was held up. */
public final class Pauses {
    static final Duration PERIOD = Duration.ofMillis(200);

    private final Cluster cluster;
    private final Env env;
    private final Liveliness gateway;
    private long lookedNanos;
    private @Nullable Long toldNanos;

    Pauses(Cluster cluster, Liveliness gateway) {
        this.gateway = gateway;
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
        Long paused = gateway.beat(now);
        if (paused != null && !paused.equals(toldNanos)) {
            toldNanos = paused;
            env.config().sources().forEach(source -> cluster.writer(source).notePause(paused));
            cluster.catalogWriter().notePause(paused);
        }
        env.afterNextPoll(() -> lookedNanos = now);
    }
}
