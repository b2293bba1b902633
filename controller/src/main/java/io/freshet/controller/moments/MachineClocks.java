package io.freshet.controller.moments;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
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
    private @Nullable Poll latest;
    private boolean isPolling;

    MachineClocks(Env env) {
        this.env = env;
    }

    /**
     * How far from one time toward another most of the machines' clocks are. It is empty until they have been read. A tie
     * holds a leap back, since one forward can't be undone.
     */
    OptionalLong bearOut(long fromMicros, long toMicros) {
        return bearOut(
                fromMicros, toMicros, toMicros > fromMicros ? Comparator.reverseOrder() : Comparator.naturalOrder());
    }

    /** A new cluster's first time. There is no earlier one to keep to, so a tie goes to the voters' clocks. */
    OptionalLong firstTime(long votersMicros) {
        return bearOut(0, votersMicros, Comparator.naturalOrder());
    }

    private OptionalLong bearOut(long fromMicros, long toMicros, Comparator<Long> tieWinnerLast) {
        long age = latest == null ? Long.MAX_VALUE : localMicros() - latest.startedMicros;
        if (age > PERIOD_MICROS && !isPolling) {
            new Poll().start();
        }
        if (latest == null || age > VALID_MICROS) {
            return OptionalLong.empty();
        }
        List<Long> machines = latest.offsetsByMachine.values().stream()
                .map(nodes -> median(nodes, tieWinnerLast))
                .toList();
        long witnessed = machines.isEmpty() ? toMicros : localMicros() + median(machines, tieWinnerLast);
        return OptionalLong.of(Math.clamp(witnessed, Math.min(fromMicros, toMicros), Math.max(fromMicros, toMicros)));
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

    /** Nodes of as many machines as can be. Other groups' voters go first, since no view advances without them. */
    private List<NodeSpec> chooseOthers() {
        List<NodeSpec> nodes = env.config().nodes().stream()
                .filter(node -> node.role() != Role.CONTROLLER)
                .sorted(Comparator.comparing(node -> !node.role().isVoter()))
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
            } else if (node.role() != Role.CONTROLLER) {
                silentOthers++;
            }
            if (--awaited == 0) {
                latest = this;
                isPolling = false;
            }
        }
    }
}
