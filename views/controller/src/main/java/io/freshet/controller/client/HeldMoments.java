package io.freshet.controller.client;

import io.freshet.controller.protocol.ControllerCalls.KeepAwaited;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The moments at which a gateway's readers may still read views. It keeps telling the controller of them. */
public final class HeldMoments {
    private final Set<Hold> holds = ConcurrentHashMap.newKeySet();
    private final Function<KeepAwaited, CompletableFuture<?>> tell;

    /** Until it is closed, no view leaps over its moment. Any thread may close it. */
    public final class Hold implements AutoCloseable {
        private final Moment moment;

        private Hold(Moment moment) {
            this.moment = moment;
        }

        public Moment moment() {
            return moment;
        }

        @Override
        public void close() {
            holds.remove(this);
        }
    }

    HeldMoments(Env env, Function<KeepAwaited, CompletableFuture<?>> tell) {
        this.tell = tell;
        env.every(KeepAwaited.PERIOD, this::renew);
    }

    Hold hold(Moment moment) {
        Hold hold = new Hold(moment);
        holds.add(hold);
        return hold;
    }

    private void renew() {
        if (!holds.isEmpty() && ClusterVersion.spoken() >= 8) {
            var _ = tell.apply(new KeepAwaited(holds.stream()
                    .mapToLong(hold -> hold.moment.seq())
                    .sorted()
                    .distinct()
                    .toArray()));
        }
    }
}
