package io.freshet.cli.status;

import io.freshet.capture.CaptureNode;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** Says what a starting cluster or node still waits for. */
public final class Readiness implements AutoCloseable {

    private final Admin admin;
    private final Membership known;

    public Readiness(ClusterConfig config) {

        this.admin = new Admin(config);
        this.known = config.membership();
    }

    /** One that also listens for {@link #news}. */
    public static Readiness following(ClusterConfig config) {
        Readiness readiness = new Readiness(config);
        readiness.admin.followMembership();
        return readiness;
    }

    /** A later membership than the one that this began with, if the cluster has told of one. */
    public Optional<Membership> news() {
        return Optional.of(admin.config().membership()).filter(latest -> latest.isNewsTo(known));
    }

    /** A cluster serves when every node that is wanted is ready and every replicated group has a leader. */
    public Optional<String> whyNotServing(Predicate<NodeSpec> wanted) {
        ClusterConfig config = admin.config();
        Map<String, NodeStatus> statuses = admin.statuses();
        List<NodeSpec> nodes = config.nodes().stream()
                .filter(wanted)
                .filter(node -> !isExcused(node, statuses))
                .toList();
        return whyNotReady(nodes.stream().map(NodeSpec::name).toList(), statuses)
                .or(() -> nodes.stream()
                        .filter(node -> votes(node.role()))
                        .map(config::groupOf)
                        .filter(group -> !hasLeader(group, statuses))
                        .findFirst()
                        .map(group -> String.join(", ", group) + " have no leader"));
    }

    /** A source that one capture node has no room to open may keep the others waiting until an operator acts. */
    public static boolean isExcused(NodeSpec node, Map<String, NodeStatus> statuses) {
        return node.role() == Role.CAPTURE
                && statuses.containsKey(node.name())
                && statuses.values().stream().anyMatch(CaptureNode::lacksRoom);
    }

    /** What is amiss with the first of these nodes that is not ready. */
    public static Optional<String> whyNotReady(List<String> nodes, Map<String, NodeStatus> statuses) {
        for (String node : nodes) {
            NodeStatus status = statuses.get(node);
            if (status == null) {
                return silence(node);
            }
            if (!status.ready()) {
                return Optional.of(node + " isn't ready: " + status.detail());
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
