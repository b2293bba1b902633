package io.freshet.gateway.monitor;

import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a source and its replicas stand.
 *
 * @param head its position in the last real moment
 * @param rate positions a second
 * @param reachable whether its primary is heard
 */
public record SourceState(String name, @Nullable Long head, long rate, boolean reachable, List<Replica> replicas) {

    /** A replica that is silent has no position and no lag. */
    public record Replica(
            String node, @Nullable Long replayed, @Nullable Long lagMs) {}

    static SourceState of(String name, List<NodeState> nodes, Map<String, Heard> heard, HeadHistory heads) {
        List<NodeState> own =
                nodes.stream().filter(node -> name.equals(node.spec().source())).toList();
        List<Replica> replicas = own.stream()
                .filter(node -> node.spec().role() == Role.REPLICA)
                .map(node -> replica(name, node, heard.get(node.spec().name()), heads))
                .toList();
        return new SourceState(
                name, heads.head(name), heads.rate(name), own.stream().anyMatch(NodeState::isLeader), replicas);
    }

    private static Replica replica(String source, NodeState node, @Nullable Heard heard, HeadHistory heads) {
        if (heard == null || node.vitals() == null) {
            return new Replica(node.spec().name(), null, null);
        }
        long replayed = heard.vitals().status().position();
        return new Replica(node.spec().name(), replayed, heads.lagMillis(source, replayed, heard.atNanos()));
    }
}
