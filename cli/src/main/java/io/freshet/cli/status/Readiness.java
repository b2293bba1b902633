package io.freshet.cli.status;

import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Says what a starting cluster or node still waits for. */
public final class Readiness implements AutoCloseable {

    private final Admin admin;

    public Readiness(ClusterConfig config) {

        this.admin = new Admin(config);
    }

    /** A cluster serves when every node is ready and every replicated group has a leader. */
    public Optional<String> whyNotServing() {
        ClusterConfig config = admin.config();
        Map<String, NodeStatus> statuses = admin.statuses();
        for (NodeSpec node : config.nodes()) {
            NodeStatus status = statuses.get(node.name());
            if (status == null) {
                return silence(node.name());
            }
            if (!status.ready()) {
                return Optional.of(node.name() + " isn't ready: " + status.detail());
            }
            if (votes(node.role()) && !hasLeader(config.groupOf(node), statuses)) {
                return Optional.of(String.join(", ", config.groupOf(node)) + " have no leader");
            }
        }
        return Optional.empty();
    }

    public Optional<String> whyNotAnswering(String node) {
        return admin.statuses().containsKey(node) ? Optional.empty() : silence(node);
    }

    @Override
    public void close() {
        admin.close();
    }

    private static Optional<String> silence(String node) {
        return Optional.of(node + " doesn't answer");
    }

    private static boolean hasLeader(List<String> group, Map<String, NodeStatus> statuses) {
        return group.stream().map(statuses::get).anyMatch(status -> status != null && status.leader());
    }

    private static boolean votes(Role role) {
        return role == Role.SOURCE || role == Role.CONTROLLER || role == Role.STORE;
    }
}
