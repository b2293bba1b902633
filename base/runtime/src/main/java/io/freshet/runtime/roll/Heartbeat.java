package io.freshet.runtime.roll;

import io.freshet.runtime.Env;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A node's side of the roll. It stays with one keeper for as long as that answers. */
public final class Heartbeat {
    /** The keepers get this many heartbeats a second between them, however big the cluster. */
    private static final int MOST_A_SECOND = 1000;

    private static final Duration TIMEOUT = Duration.ofMillis(900);

    private final Env env;
    private final int periodSeconds;
    private @Nullable CallClient<RollCall.Request, RollCall.Reply> keeper;
    private int turn;
    private long lastCpuMillis;
    private long lastNanos;

    private Heartbeat(Env env) {
        this.env = env;
        this.periodSeconds = Math.max(Math.ceilDiv(env.config().nodes().size(), MOST_A_SECOND), 1);
        this.turn = env.self().name().hashCode();
        this.lastNanos = env.nanoTime();
    }

    /**
     * Starts the node's heartbeats and, on a voter of the controller, the keeping of the others'.
     *
     * @param examine asks the node for its status and its meters
     */
    public static void start(Env env, Consumer<BiConsumer<NodeStatus, List<Vitals.Meter>>> examine) {
        if (env.self().role() == Role.CONTROLLER) {
            RollKeeper.start(env);
        }
        Heartbeat heartbeat = new Heartbeat(env);
        env.every(Duration.ofSeconds(heartbeat.periodSeconds), () -> examine.accept(heartbeat::send));
    }

    private void send(NodeStatus status, List<Vitals.Meter> meters) {
        if (keeper == null) {
            List<String> keepers = env.config().names(Role.CONTROLLER);
            if (keepers.isEmpty()) {
                return;
            }
            keeper = new CallClient<>(env, keepers.get(Math.floorMod(turn++, keepers.size())), RollCall.PROTOCOL);
        }
        CallClient<RollCall.Request, RollCall.Reply> asked = keeper;
        asked.call(new RollCall.Present(measure(status, meters)), TIMEOUT, outcome -> {
            if (!(outcome instanceof Outcome.Done)) {
                asked.close();
                keeper = null;
            }
        });
    }

    private Vitals measure(NodeStatus status, List<Vitals.Meter> meters) {
        Footprint footprint = Footprint.of(ProcessHandle.current());
        long cpuMillis = footprint.cpuMillis();
        long now = env.nanoTime();
        long milliCores = Math.round((cpuMillis - lastCpuMillis) * 1e9 / Math.max(now - lastNanos, 1));
        lastCpuMillis = cpuMillis;
        lastNanos = now;
        Runtime jvm = Runtime.getRuntime();
        return new Vitals(
                status,
                cpuMillis,
                milliCores,
                footprint.residentBytes(),
                jvm.totalMemory() - jvm.freeMemory(),
                jvm.maxMemory(),
                meters,
                periodSeconds);
    }
}
