package io.freshet.cli.machines;

import static io.freshet.cli.machines.Steering.describe;

import io.freshet.cli.status.Admin;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** Tells whether the nodes that stay can do without others. It never waits, so that all which an answer rests on is recent. */
final class StandIns {
    /** A replica that takes longer than this to get where another was would put views behind. */
    private static final Duration MOST_LAG = Duration.ofSeconds(1);

    private final Admin admin;
    private final Map<String, Goal> goals = new HashMap<>();

    /** How far a leaving replica had got. It is kept for a while, since stand-ins might never reach a goal that moves. */
    private record Goal(long position, long atNanos) {}

    StandIns(Admin admin) {
        this.admin = admin;
    }

    boolean areReady(List<String> nodes) {
        return positions(nodes).size() == nodes.size();
    }

    /** What the replicas and gateways among these must wait for before they leave. */
    Optional<String> obstacleTo(List<String> leaving) {
        return admin.config().active(Role.REPLICA).stream()
                .filter(replica -> leaving.contains(replica.name()))
                .flatMap(replica -> lagBehind(replica, leaving).stream())
                .findFirst()
                .or(() -> lackOfGateways(leaving));
    }

    /** What keeps a replica from being as far as its source was a moment ago. */
    Optional<String> lagOf(NodeSpec replica) {
        Optional<Long> goal = goalOf(replica, () -> headOf(replica));
        return goal.isPresent() && furthest(List.of(replica.name())).orElse(-1L) >= goal.get()
                ? Optional.empty()
                : Optional.of(replica.name() + " has yet to catch up with its source");
    }

    /** A replica takes its kept log with it, so those that stay must have got as far. One that is cut off from its source stays ready. */
    private Optional<String> lagBehind(NodeSpec node, List<String> leaving) {
        ClusterConfig config = admin.config();
        // A replica that doesn't say may have all that its source has.
        Optional<Long> goal = goalOf(node, () -> furthest(List.of(node.name())).or(() -> headOf(node)));
        if (goal.isEmpty()) {
            return Optional.of(node.name() + " or its source to answer");
        }
        List<String> behind = new ArrayList<>(config.groupOf(node));
        behind.removeIf(name -> !config.isActive(name) || leaving.contains(name));
        positions(behind).forEach((name, position) -> {
            if (position >= goal.get()) {
                behind.remove(name);
            }
        });
        return behind.isEmpty() ? Optional.empty() : Optional.of(describe(behind) + " to catch up with " + node.name());
    }

    /** If none is to stay, the controller refuses the drain. */
    private Optional<String> lackOfGateways(List<String> leaving) {
        List<String> staying = new ArrayList<>(
                admin.config().active(Role.GATEWAY).stream().map(NodeSpec::name).toList());
        return staying.removeAll(leaving)
                        && !staying.isEmpty()
                        && positions(staying).isEmpty()
                ? Optional.of("a gateway that stays to serve: " + describe(staying))
                : Optional.empty();
    }

    private Optional<Long> headOf(NodeSpec replica) {
        return furthest(admin.config().active(Role.SOURCE).stream()
                .filter(voter -> Objects.equals(voter.source(), replica.source()))
                .map(NodeSpec::name)
                .toList());
    }

    private Optional<Long> goalOf(NodeSpec replica, Supplier<Optional<Long>> fresh) {
        goals.values().removeIf(goal -> System.nanoTime() - goal.atNanos > MOST_LAG.toNanos());
        if (!goals.containsKey(replica.name())) {
            fresh.get().ifPresent(position -> goals.put(replica.name(), new Goal(position, System.nanoTime())));
        }
        return Optional.ofNullable(goals.get(replica.name())).map(Goal::position);
    }

    private Optional<Long> furthest(List<String> nodes) {
        return positions(nodes).values().stream().max(Long::compare);
    }

    /** The positions of those of these nodes that can stand in for others. One that is cut off stays ready, but its heartbeats stop. */
    private Map<String, Long> positions(List<String> nodes) {
        long asked = System.nanoTime();
        Map<String, Heard> roll = admin.rollInTouch();
        Map<String, Long> positions = new HashMap<>();
        admin.reports(nodes).forEach((name, report) -> {
            Heard last = roll.get(name);
            if (report.status().ready() && (last == null ? roll.isEmpty() : !last.isOverdue(asked))) {
                positions.put(name, report.status().position());
            }
        });
        return positions;
    }
}
