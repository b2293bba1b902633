package io.freshet.cli.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@code freshet status} shows.
 *
 * @param viewsKnown false if no gateway answered, and then {@code views} is empty
 */
public record ClusterStatus(List<Node> nodes, List<Source> sources, List<ViewStatus> views, boolean viewsKnown) {

    private static final int GATEWAYS_ASKED = 4;
    private static final Duration ROLL_PATIENCE = Duration.ofMillis(200);

    /**
     * One node.
     *
     * @param pid null if it has no process on this machine
     * @param up whether it answered. A paused node has a pid and is not up
     */
    public record Node(
            String name,
            Role role,
            @JsonInclude(Include.NON_NULL) @Nullable String source,
            @JsonInclude(Include.NON_DEFAULT) int shard,
            String machine,
            @JsonInclude(Include.NON_EMPTY) String zone,
            @JsonInclude(Include.NON_DEFAULT) boolean draining,
            boolean leader,
            @Nullable Long pid,
            String dir,
            boolean up,
            boolean ready,
            String detail,
            @JsonInclude(Include.NON_DEFAULT) int sqlPort,
            @JsonInclude(Include.NON_DEFAULT) int httpPort) {}

    /** A source, with the highest position that any of its nodes reported, or null if none answered. */
    public record Source(String name, @Nullable Long head, List<Replica> replicas) {}

    /** A replica, with a null position if it didn't answer. */
    public record Replica(String node, @Nullable Long replayed) {}

    public static ClusterStatus of(LocalCluster cluster, Admin admin, Deadline deadline) {
        CompletableFuture<Optional<List<ViewStatus>>> asking = askForViews(admin, deadline);
        Admin.Survey survey = admin.survey(deadline);
        Map<String, NodeStatus> answers = survey.statuses();
        ClusterConfig config = survey.config();
        List<Node> nodes = config.nodes().stream()
                .map(node -> node(cluster, node, answers.get(node.name())))
                .toList();
        List<Source> sources = Stream.concat(
                        config.sources().stream().map(name -> source(config, name, answers)),
                        followed(config, admin, answers, deadline))
                .sorted(Comparator.comparing(Source::name))
                .toList();
        List<NodeStatus> gateways = config.names(Role.GATEWAY).stream()
                .limit(GATEWAYS_ASKED)
                .map(answers::get)
                .filter(Objects::nonNull)
                .toList();
        Deadline forViews = gateways.stream().anyMatch(NodeStatus::ready) ? deadline.extended() : deadline;
        Optional<List<ViewStatus>> views =
                gateways.isEmpty() ? asking.getNow(Optional.empty()) : forViews.await(asking, Optional.empty());
        return new ClusterStatus(nodes, sources, views.orElse(List.of()), views.isPresent());
    }

    /** Logging in and asking is the longest chain of waits, so it doesn't wait for the membership, which is seldom news. */
    private static CompletableFuture<Optional<List<ViewStatus>>> askForViews(Admin admin, Deadline deadline) {
        List<Endpoint> known = gateways(admin.config());
        CompletableFuture<Optional<List<ViewStatus>>> early = ViewStatus.ask(known, deadline);
        return admin.latestConfig()
                .thenApplyAsync(ClusterStatus::gateways)
                .thenCompose(latest -> latest.equals(known) ? early : ViewStatus.ask(latest, deadline));
    }

    private static List<Endpoint> gateways(ClusterConfig config) {
        return Logins.gateways(config).values().stream().limit(GATEWAYS_ASKED).toList();
    }

    private static Node node(LocalCluster cluster, NodeSpec node, @Nullable NodeStatus answer) {
        NodeStatus status = Objects.requireNonNullElse(answer, new NodeStatus(false, false, 0, ""));
        return new Node(
                node.name(),
                node.role(),
                node.source(),
                node.shard(),
                node.machine(),
                node.zone(),
                node.draining(),
                status.leader(),
                cluster.processes().find(node.name()).map(ProcessHandle::pid).orElse(null),
                cluster.folder().nodeFolder(node.name()).toString(),
                answer != null,
                status.ready(),
                status.detail(),
                node.sqlPort(),
                node.httpPort());
    }

    private static Source source(ClusterConfig config, String name, Map<String, NodeStatus> answers) {
        Long head = config.nodes().stream()
                .filter(node -> name.equals(node.source()))
                .map(node -> position(answers.get(node.name())))
                .filter(Objects::nonNull)
                .max(Long::compare)
                .orElse(null);
        List<Replica> replicas = config.replicas(name).stream()
                .map(replica -> new Replica(replica, position(answers.get(replica))))
                .toList();
        return new Source(name, head, replicas);
    }

    /** The followed sources, as the capture nodes that lead them last reported. A database's standby is its replica. */
    private static Stream<Source> followed(
            ClusterConfig config, Admin admin, Map<String, NodeStatus> answers, Deadline deadline) {
        List<String> hosts = config.names(Role.CAPTURE);
        boolean any = hosts.stream().map(answers::get).anyMatch(status -> status != null && status.leader());
        Map<String, Heard> roll = any ? admin.roll(deadline.cap(ROLL_PATIENCE)) : Map.of();
        Map<String, Map<String, Long>> gauges = new TreeMap<>();
        hosts.stream()
                .map(roll::get)
                .filter(heard -> heard != null && heard.isRecent(System.nanoTime()))
                .flatMap(heard -> heard.vitals().meters().stream())
                .filter(meter -> meter.name().matches("freshet\\.\\w+\\.(head|replayed)")
                        && meter.tags().containsKey("source"))
                .forEach(meter -> gauges.computeIfAbsent(
                                String.valueOf(meter.tags().get("source")), _ -> new TreeMap<>())
                        .put(meter.name().substring(meter.name().lastIndexOf('.') + 1), (long) meter.value()));
        return gauges.entrySet().stream()
                .map(each -> new Source(
                        each.getKey(),
                        each.getValue().get("head"),
                        !each.getValue().containsKey("replayed")
                                ? List.of()
                                : List.of(new Replica("standby", each.getValue().get("replayed")))));
    }

    private static @Nullable Long position(@Nullable NodeStatus status) {
        return status == null ? null : status.position();
    }
}
