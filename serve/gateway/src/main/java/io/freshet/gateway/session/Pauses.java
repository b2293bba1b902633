package io.freshet.gateway.session;

import io.freshet.gateway.activity.Liveliness;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.runtime.Env;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Knows how long input may have lain in a loop's sockets, which is for as long as the loop was held up, and when the machine may have been cut off. */
public final class Pauses {
    static final Duration PERIOD = Duration.ofMillis(200);

    /** With the controller's own half second, that is about one. TCP sends nothing again over 1.4 s late after a shorter cut. */
    private static final int TICKS_OF_A_CUT = 3;

    private final Cluster cluster;
    private final Env env;
    private final Liveliness gateway;
    private long lookedNanos;
    private @Nullable Long toldNanos;
    private long unheardTicks;
    private @Nullable Long cutNanos;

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

    /** Whether the gateway has since lost or regained touch with the controller. Its clients may then have been out of reach too. */
    boolean mayHaveBeenCutOffSince(long nanos) {
        return cutNanos != null && cutNanos - nanos > 0;
    }

    private void tick() {
        long now = env.nanoTime();
        boolean wasCutOff = unheardTicks >= TICKS_OF_A_CUT;
        unheardTicks = cluster.controller().isConnected() ? 0 : unheardTicks + 1;
        if (wasCutOff != (unheardTicks >= TICKS_OF_A_CUT)) {
            cutNanos = now;
        }
        Long paused = gateway.beat(now);
        if (paused != null && !paused.equals(toldNanos)) {
            toldNanos = paused;
            env.config().sources().forEach(source -> cluster.writer(source).notePause(paused));
            cluster.catalogWriter().notePause(paused);
        }
        env.afterNextPoll(() -> lookedNanos = now);
    }
}
