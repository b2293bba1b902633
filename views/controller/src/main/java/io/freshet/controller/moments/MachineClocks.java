package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The wall clocks of the cluster's machines, as witnesses to a leap of the voters' clocks. Each machine has one vote,
 * however many voters it runs. They are read only while somebody asks, and can only hold a leap back.
 */
final class MachineClocks {
    private static final int OTHER_NODES = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final long PERIOD_MICROS = 500_000;
    private static final long VALID_MICROS = 4_000_000;

    private final Env env;

    /** When each node last failed to answer, unless it has answered since. */
    private final Map<String, Long> silentAt = new HashMap<>();

    private @Nullable Poll latest;
    private boolean isPolling;

    MachineClocks(Env env) {
        this.env = env;
    }

    /**
     * How far from one time toward another most of the machines' clocks are. It is empty until they have been read. A leap
     * forward can't be undone, so a tie holds it back, and a machine that doesn't answer counts against it.
     */
    OptionalLong bearOut(long fromMicros, long toMicros) {
        return toMicros > fromMicros
                ? bearOut(fromMicros, toMicros, Comparator.reverseOrder(), true)
                : bearOut(fromMicros, toMicros, Comparator.naturalOrder(), false);
    }

    /** The same for a leap forward, by only the machines that answer. */
    OptionalLong bearOutAmongHeard(long fromMicros, long toMicros) {
        return bearOut(fromMicros, toMicros, Comparator.reverseOrder(), false);
    }

    /**
     * The time for a cluster that has no earlier one to keep to. A tie goes to the side that is nearer to the clock which wrote
     * the cluster file, and to the voters if the file doesn't say when that was.
     */
    OptionalLong firstTime(long votersMicros) {
        OptionalLong later = bearOut(0, votersMicros, Comparator.naturalOrder(), false);
        long written = TimeUnit.SECONDS.toMicros(env.config().get(ClusterSetting.HISTORY_FOUNDED));
        if (later.isEmpty() || written == 0 || env.config().needsFounding()) {
            return later;
        }
        long earlier = bearOutAmongHeard(0, votersMicros).orElse(later.getAsLong());
        return Math.abs(earlier - written) < Math.abs(later.getAsLong() - written) ? OptionalLong.of(earlier) : later;
    }

    private OptionalLong bearOut(long fromMicros, long toMicros, Comparator<Long> tieWinnerLast, boolean countsSilent) {
        long age = latest == null ? Long.MAX_VALUE : localMicros() - latest.startedMicros;
        if (age > PERIOD_MICROS && !isPolling) {
            new Poll().start();
        }
        if (latest == null || age > VALID_MICROS) {
            return OptionalLong.empty();
        }
        long now = localMicros();
        List<Long> machines = Stream.concat(
                        latest.offsetsByMachine.values().stream().map(nodes -> now + median(nodes, tieWinnerLast)),
                        Collections.nCopies(countsSilent ? latest.silentMachines.size() : 0, fromMicros).stream())
                .toList();
        long witnessed = machines.isEmpty() ? toMicros : median(machines, tieWinnerLast);
        return OptionalLong.of(Math.clamp(witnessed, Math.min(fromMicros, toMicros), Math.max(fromMicros, toMicros)));
    }

    /** Whether every machine that was last asked has answered. */
    boolean areAllHeard() {
        return latest != null && latest.silentMachines.isEmpty();
    }

    /** Whether the last answer of {@link #bearOut} had at least half of the nodes behind it, not counting the voters. */
    boolean isWellWitnessed() {
        return latest != null && 2 * latest.silentOthers <= latest.others.size();
    }

    /** Of two middle values it is the later in this order. */
    private static long median(List<Long> values, Comparator<Long> order) {
        return values.stream().sorted(order).toList().get(values.size() / 2);
    }

    private long localMicros() {
        return env.nanoTime() / 1000;
    }

    /**
     * Nodes of as many machines as can be. Other groups' voters go first, since no view advances without them. One that was
     * silent gives way to the rest, so that it stands neither for its machine nor for a big cluster.
     */
    private List<NodeSpec> chooseOthers() {
        List<NodeSpec> nodes = env.config().nodes().stream()
                .filter(node -> node.role() != Role.CONTROLLER)
                .sorted(Comparator.comparingLong((NodeSpec node) -> silentAt.getOrDefault(node.name(), Long.MIN_VALUE))
                        .thenComparing(node -> !node.role().isVoter()))
                .toList();
        Map<String, Integer> perMachine = new HashMap<>();
        Map<NodeSpec, Integer> turns = new HashMap<>();
        nodes.forEach(node -> turns.put(node, perMachine.merge(node.machine(), 1, Integer::sum)));
        return nodes.stream()
                .sorted(Comparator.comparingInt(node -> turns.getOrDefault(node, 0)))
                .limit(OTHER_NODES)
                .toList();
    }

    private final class Poll {
        private final long startedMicros = localMicros();
        private final List<NodeSpec> others = chooseOthers();

        /** Each node's wall clock less this node's monotonic one. */
        private final Map<String, List<Long>> offsetsByMachine = new TreeMap<>();

        /** Those of which no node has answered, unless the nodes are leaving the cluster. */
        private final Set<String> silentMachines = new HashSet<>();

        private int awaited;
        private int silentOthers;

        void start() {
            isPolling = true;
            List<NodeSpec> asked = Stream.concat(
                            env.config().names(Role.CONTROLLER).stream().map(env.config()::node), others.stream())
                    .toList();
            awaited = asked.size();
            asked.forEach(node -> WallClock.read(env, node.name(), TIMEOUT, micros -> note(node, micros)));
        }

        private void note(NodeSpec node, OptionalLong micros) {
            if (micros.isPresent()) {
                offsetsByMachine
                        .computeIfAbsent(node.machine(), _ -> new ArrayList<>())
                        .add(micros.getAsLong() - localMicros());
                silentAt.remove(node.name());
            } else {
                silentAt.put(node.name(), localMicros());
                silentOthers += node.role() == Role.CONTROLLER ? 0 : 1;
                if (!node.draining()) {
                    silentMachines.add(node.machine());
                }
            }
            if (--awaited == 0) {
                silentMachines.removeAll(offsetsByMachine.keySet());
                latest = this;
                isPolling = false;
            }
        }
    }
}
