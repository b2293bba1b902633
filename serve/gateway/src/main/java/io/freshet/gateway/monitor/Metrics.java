package io.freshet.gateway.monitor;

import io.freshet.catalog.Property;
import io.freshet.controller.load.HotKey;
import io.freshet.gateway.system.SinkState;
import io.freshet.gateway.system.ViewState;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Vitals;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** {@code /metrics}: an overview in Prometheus's words and, for a monitor, this gateway's own meters. */
public final class Metrics {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final PrometheusMeterRegistry own = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    public Metrics(CompositeMeterRegistry registry) {
        registry.add(own);
    }

    public String scrape(Overview overview) {
        Scrape scrape = new Scrape();
        scrape.flag(
                "controller.reachable",
                "Whether this gateway hears the controller",
                Tags.empty(),
                overview.controllerReachable());
        scrape.gauge(
                "last.backup.timestamp.seconds",
                "When the latest backup was finished, or 0",
                Tags.empty(),
                Property.Backups.in(overview.catalog())
                        .map(Property.Backups::lastSecond)
                        .orElse(0L));
        overview.sources().forEach(source -> describe(source, scrape));
        overview.views().forEach(view -> describe(view, scrape));
        overview.sinks().forEach(sink -> describe(sink, scrape));
        overview.leases().forEach(lease -> describe(lease, scrape));
        Set<List<String>> columns = new HashSet<>();
        overview.hotKeys().stream()
                .filter(key -> columns.add(List.of(key.table(), key.column())))
                .forEach(key -> describe(key, scrape));
        Set<String> ownNames =
                own.getMeters().stream().map(meter -> meter.getId().getName()).collect(Collectors.toSet());
        overview.nodes().forEach(node -> describe(node, ownNames, scrape));
        return (overview.isAdministrator() ? own.scrape() : "") + scrape.text();
    }

    private static void describe(SourceState source, Scrape scrape) {
        Tags tags = Tags.of("source", source.name());
        scrape.gauge("source.head", "A source's position in the last real moment", tags, source.head());
        scrape.flag("source.reachable", "Whether a source's primary is heard", tags, source.reachable());
        for (SourceState.Replica replica : source.replicas()) {
            Tags ofReplica = tags.and("node", replica.node());
            scrape.gauge("replica.replayed", "The position that a replica has replayed", ofReplica, replica.replayed());
            scrape.seconds("replica.lag", "For how long the head has been past a replica", ofReplica, replica.lagMs());
        }
    }

    private static void describe(ViewState state, Scrape scrape) {
        Tags tags = Tags.of("view", state.view().name());
        scrape.seconds("view.lag", "The age of a view's frontier", tags, state.lagMillis());
        scrape.flag("view.stalled", "Whether a view is filling, stalled or failing", tags, state.waitingFor() != null);
        scrape.flag("view.failing", "Whether a view's query fails on a row", tags, state.failing());
        scrape.gauge("view.cores", "A view's share of its group's CPU", tags, state.cpuCores());
        scrape.gauge("view.state.bytes", "A view's share of its group's state", tags, state.stateBytes());
    }

    private static void describe(SinkState sink, Scrape scrape) {
        Tags tags = Tags.of("sink", sink.name());
        scrape.seconds("sink.lag", "The age of the frontier that a sink's target shows", tags, sink.lagMs());
        scrape.flag("sink.stalled", "Whether a sink is loading, held up or stopped", tags, sink.waitingFor() != null);
        scrape.flag("sink.stopped", "Whether a sink waits to be started", tags, sink.stopped());
    }

    private static void describe(LeaseState lease, Scrape scrape) {
        Tags tags = Tags.of("group", Long.toString(lease.group()), "sources", String.join(",", lease.sources()));
        scrape.gauge("group.views", "How many views a group has", tags, lease.views());
        scrape.gauge("group.cores", "The CPU that a group's holder uses", tags, lease.cores());
        scrape.gauge("group.state.bytes", "The state of a group's holder", tags, lease.stateBytes());
        scrape.gauge("group.rows.per.second", "Changed rows that a group reads", tags, lease.rowsPerSecond());
        scrape.flag(
                "group.has.standby",
                "Whether a standby is ready",
                tags,
                !lease.standbys().isEmpty());
        for (String worker : lease.workers()) {
            scrape.gauge("lease.held", "A worker that has a share of a group's lease", tags.and("node", worker), 1);
        }
    }

    /** A key's value is a user's data, and is left out. The first key of a column is its hottest, and that one counts. */
    private static void describe(HotKey key, Scrape scrape) {
        Tags tags = Tags.of("table", key.table(), "column", key.column());
        scrape.gauge(
                "hot.key.rows.per.second", "Changed rows with a column's hottest value", tags, key.rowsPerSecond());
    }

    /** @param ownNames meters that each gateway serves for itself, and which are therefore not relayed */
    private static void describe(NodeState node, Set<String> ownNames, Scrape scrape) {
        NodeSpec spec = node.spec();
        Tags tags = Tags.of("node", spec.name(), "role", spec.role().label());
        Vitals vitals = node.vitals();
        scrape.gauge("node.info", "Where a node is", tags.and("machine", spec.machine(), "zone", spec.zone()), 1);
        scrape.flag("node.up", "Whether a node has been heard in the last 4 s", tags, vitals != null);
        scrape.flag("node.ready", "Whether a node does its job", tags, node.isReady());
        // Capture nodes have a group for each source that they follow, and so perhaps no leader at all.
        if (spec.role().isVoter() && spec.role() != Role.CAPTURE) {
            scrape.flag(
                    "node.leader", "Whether a voter leads its group", tags.and("group", spec.group()), node.isLeader());
        }
        if (vitals == null) {
            return;
        }
        scrape.counter("node.cpu.seconds", "The CPU time of a node's process", tags, vitals.cpuMillis() / 1000.0);
        scrape.gauge("node.heap.bytes", "A node's heap in use, garbage included", tags, vitals.heapBytes());
        scrape.gauge("node.heap.max.bytes", "A node's largest heap", tags, vitals.maxHeapBytes());
        for (Vitals.Meter meter : vitals.meters()) {
            if (!ownNames.contains(meter.name())) {
                scrape.relay(meter, Tags.of("node", spec.name()));
            }
        }
    }
}
