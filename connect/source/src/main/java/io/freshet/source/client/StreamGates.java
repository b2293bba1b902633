package io.freshet.source.client;

import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.wire.ReadProtocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Gives one loop's streams their gates to a source. A new link costs both its ends more than a read by key does, and with TLS many
 * times more, so a stream that has had all its answers leaves its gate open for a while, for the next.
 */
final class StreamGates {
    private static final Duration KEPT_IDLE = Duration.ofSeconds(5);

    /** A gate, and what its present stream selects. */
    static final class Gate {
        final ReplayGate replicas;
        private ReadProtocol.Select opening;
        private @Nullable Timer closing;

        private Gate(Env env, String source, ReadProtocol.Select first) {
            this.opening = first;
            this.replicas = new ReplayGate(env, source, ReadProtocol.PROTOCOL, () -> opening);
        }
    }

    private final Env env;
    private final String source;
    private final int mostIdle;

    /** The one that was used last is last. */
    private final Deque<Gate> idle = new ArrayDeque<>(0);

    StreamGates(Env env, String source, int mostIdle) {
        this.env = env;
        this.source = source;
        this.mostIdle = mostIdle;
    }

    Gate take(ReadProtocol.Select opening) {
        Gate gate = idle.pollLast();
        if (gate == null) {
            return new Gate(env, source, opening);
        }
        Check.notNull(gate.closing, "an idle gate's timer").cancel();
        if (!gate.replicas.isIdle()) {
            gate.replicas.close();
            return take(opening);
        }
        gate.opening = opening;
        gate.replicas.reopen();
        return gate;
    }

    void giveBack(Gate gate) {
        if (idle.size() >= mostIdle || !gate.replicas.isIdle()) {
            gate.replicas.close();
            return;
        }
        gate.replicas.setReading(true);
        gate.closing = env.schedule(KEPT_IDLE, () -> {
            idle.remove(gate);
            gate.replicas.close();
        });
        idle.add(gate);
    }
}
