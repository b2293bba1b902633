package io.freshet.e2e.simulation;

import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.ShardMap;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** Has nodes join and drain, and starts and stops their processes as each machine's agent would. */
final class Operator {
    private static final int VOTERS = 3;

    private final Scenario scenario;
    private final Simulation sim;
    private final ClusterConfig firstFile;
    private final Env env;
    private final ControllerClient controller;
    private int lastNumber = 10;
    private int unanswered;

    Operator(Scenario scenario) {
        this.scenario = scenario;
        this.sim = scenario.sim;
        this.firstFile = sim.config();
        this.env = sim.tool("operator");
        this.controller = new ControllerClient(env, _ -> {});
        env.onMembership(this::startAndStopNodes);
    }

    ClusterConfig config() {
        return env.config();
    }

    /** Whether every change has been made, every drained node has left, and no view is moving. */
    boolean isDone() {
        ShardMap map = config().shardMap();
        return unanswered == 0
                && config().nodes().stream().noneMatch(NodeSpec::draining)
                && map.phase() == ShardMap.Phase.SETTLED
                && map.to().equals(ShardMap.shardsOf(config().nodes()));
    }

    void join(Role role) {
        int number = ++lastNumber;
        List<NodeSpec> nodes = switch (role) {
            case WORKER -> List.of(NodeSpec.worker(number, "", 1));
            case GATEWAY -> List.of(NodeSpec.gateway(number, "", 1, 2, 3));
            case REPLICA -> List.of(NodeSpec.replica(any(config().sources()), number, "", 1));
            case STORE ->
                IntStream.rangeClosed(1, VOTERS)
                        .mapToObj(voter -> NodeSpec.store(number, voter, "", 1))
                        .toList();
            default -> throw new IllegalArgumentException(role + " nodes don't join");
        };
        change(Membership.Change.joining(nodes.stream().map(SimClusters::alone).toList()));
    }

    /** Drains one of the nodes, or its whole shard. The controller refuses if it is the last of its kind. */
    void drain(Role role) {
        NodeSpec node = any(config().active(role));
        // The scenario's checks go through the first gateway.
        if (!node.name().equals(firstFile.names(Role.GATEWAY).getFirst())) {
            change(Membership.Change.draining(role.isVoter() ? config().groupOf(node) : List.of(node.name())));
        }
    }

    void change(Membership.Change change) {
        unanswered++;
        var _ = controller.changeMembership(change).whenComplete((_, _) -> unanswered--);
    }

    /** The founders keep their first file, so after each restart they have to learn the membership again. */
    private void startAndStopNodes() {
        ClusterConfig before = sim.config();
        ClusterConfig now = config();
        sim.setConfig(now);

        for (NodeSpec node : before.nodes()) {
            if (now.find(node.name()).isEmpty()) {
                sim.after(Duration.ZERO, sim.node(node.name())::retire);
            } else if (node.joined() == 0) {
                sim.node(node.name()).keepFile(firstFile);
            }
        }
        for (NodeSpec node : now.nodes()) {
            if (before.find(node.name()).isEmpty()) {
                sim.after(Duration.ZERO, () -> sim.node(node.name()).start(scenario::startNode));
            }
        }
    }

    private <T> T any(List<T> choices) {
        return choices.get(sim.random().nextInt(choices.size()));
    }
}
