package io.freshet.gateway.monitor;

import io.freshet.catalog.Catalog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.gateway.auth.User;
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
 * @param capture null for a built-in source
 */
public record SourceState(
        String name,
        @Nullable Long head,
        long rate,
        boolean reachable,
        List<Replica> replicas,
        @Nullable Capture capture) {

    /** A replica that is silent has no position and no lag. */
    public record Replica(
            String node, @Nullable Long replayed, @Nullable Long lagMs) {}

    /**
     * How a source is being followed.
     *
     * @param server the one that is decoded
     * @param behindBytes how much of the primary's log that server has yet to replay; null unless both are heard
     * @param slotBytes null for a source that has no slot
     */
    public record Capture(
            String state,
            @Nullable String trouble,
            @Nullable String server,
            @Nullable Long behindBytes,
            @Nullable Long slotBytes) {}

    /** Only a superuser learns where a source's servers are. */
    SourceState seenBy(User user, Catalog catalog) {
        if (capture == null) {
            return this;
        }
        String trouble = capture.trouble == null ? null : user.sees(catalog, capture.trouble);
        String server = user.isSuperuser(catalog) ? capture.server : null;
        return new SourceState(
                name,
                head,
                rate,
                reachable,
                replicas,
                new Capture(capture.state, trouble, server, capture.behindBytes, capture.slotBytes));
    }

    /** A followed source, whose status is null if the capture nodes don't answer. */
    static SourceState ofFollowed(String name, boolean hasSlots, @Nullable SourceStatus status, HeadHistory heads) {
        SourceStatus.Primary primary = status == null ? null : status.primary();
        Capture capture = status == null
                ? new Capture("unknown", "the capture nodes have no leader", null, null, null)
                : new Capture(
                        status.state() == SourceStatus.State.SNAPSHOTTING
                                ? "copying, " + status.snapshotPercent() + "%"
                                : status.state().label(),
                        status.trouble(),
                        status.decoding(),
                        primary == null || !primary.answers() || status.replayed() == 0
                                ? null
                                : Long.valueOf(Math.max(primary.position() - status.replayed(), 0)),
                        hasSlots ? Long.valueOf(status.slotBytes()) : null);
        return new SourceState(
                name, heads.head(name), heads.rate(name), primary != null && primary.answers(), List.of(), capture);
    }

    static SourceState of(String name, List<NodeState> nodes, Map<String, Heard> heard, HeadHistory heads) {
        List<NodeState> own =
                nodes.stream().filter(node -> name.equals(node.spec().source())).toList();
        List<Replica> replicas = own.stream()
                .filter(node -> node.spec().role() == Role.REPLICA)
                .map(node -> replica(name, node, heard.get(node.spec().name()), heads))
                .toList();
        return new SourceState(
                name, heads.head(name), heads.rate(name), own.stream().anyMatch(NodeState::isLeader), replicas, null);
    }

    private static Replica replica(String source, NodeState node, @Nullable Heard heard, HeadHistory heads) {
        if (heard == null || node.vitals() == null) {
            return new Replica(node.spec().name(), null, null);
        }
        long replayed = heard.vitals().status().position();
        return new Replica(node.spec().name(), replayed, heads.lagMillis(source, replayed, heard.atNanos()));
    }
}
