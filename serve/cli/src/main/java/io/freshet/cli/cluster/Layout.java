package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.data.Workload;
import io.freshet.catalog.SourceDef;
import io.freshet.runtime.config.Blueprint;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes a local cluster has, and on which ports.
 *
 * @param port the first gateway's SQL port, and the first of the cluster's ports
 */
public record Layout(
        List<String> sources, int shards, int workers, int gateways, int port, int captureGroups, int voters) {
    public static final int DEFAULT_PORT = 6543;
    public static final int USUAL_GATEWAYS = 2;

    static final int MAX_PORTS = 1000;

    private static final String LOOPBACK = "127.0.0.1";

    private static final int MOST_CAPTURE_GROUPS = 64;
    private static final int REPLICAS = 2;

    public Layout {
        requireSourceNames(sources);
        require(workers >= 1, "a cluster needs at least one worker");
        sources = sources.stream().sorted().toList();
        requireCaptureGroups(captureGroups);
        Blueprint.checkVoters(voters);
        long ports = (long) sources.size() * (voters + REPLICAS)
                + voters * (1L + shards + captureGroups)
                + workers
                + 3L * gateways;
        require(ports <= MAX_PORTS, "that many nodes need " + ports + " ports, and a local cluster has " + MAX_PORTS);
        require(port >= 1 && port + ports <= 65536, "the port must be from 1 to " + (65536 - ports));
    }

    public Layout(List<String> sources, int shards, int workers, int gateways, int port) {
        this(sources, shards, workers, gateways, port, 1, ClusterConfig.USUAL_VOTERS);
    }

    public static void requireCaptureGroups(int count) {
        require(
                count >= 1 && count <= MOST_CAPTURE_GROUPS,
                "--capture-groups must be from 1 to " + MOST_CAPTURE_GROUPS);
    }

    /** The value of {@code --sources}, in which an empty name stands for none. */
    public static List<String> named(List<String> given) {
        return given.equals(List.of("")) ? List.of() : given;
    }

    public static void requireSourceNames(List<String> sources) {
        for (String source : sources) {
            String objection = SourceDef.objectionTo(source);
            require(objection == null, String.valueOf(objection));
            require(sources.indexOf(source) == sources.lastIndexOf(source), "the source " + source + " is named twice");
        }
    }

    /** A layout for this machine, with whichever choices the user has made. */
    public static Layout suiting(
            Machine machine, @Nullable List<String> sources, @Nullable Integer workers, @Nullable Integer port) {
        return new Layout(
                        Workload.LUMEN.sourceNames(),
                        machine.storeShards(),
                        machine.workers(),
                        USUAL_GATEWAYS,
                        DEFAULT_PORT)
                .choosing(sources, workers, port);
    }

    public static Layout of(ClusterConfig config) {
        List<String> gateways = config.names(Role.GATEWAY);
        require(!gateways.isEmpty(), "the cluster file has no gateway");
        return new Layout(
                config.sources(),
                config.shardMap().to().size(),
                config.names(Role.WORKER).size(),
                gateways.size(),
                config.node(gateways.getFirst()).sqlPort(),
                Math.max(1, config.captureGroups()),
                config.votersPerGroup() == ClusterConfig.MOST_VOTERS
                        ? ClusterConfig.MOST_VOTERS
                        : ClusterConfig.USUAL_VOTERS);
    }

    /** This layout with the choices that aren't null. */
    public Layout choosing(@Nullable List<String> newSources, @Nullable Integer newWorkers, @Nullable Integer newPort) {
        return new Layout(
                newSources == null ? sources : named(newSources),
                shards,
                newWorkers == null ? workers : newWorkers,
                gateways,
                newPort == null ? port : newPort,
                captureGroups,
                voters);
    }

    public Layout withGateways(int count) {
        return new Layout(sources, shards, workers, count, port, captureGroups, voters);
    }

    public Layout withCaptureGroups(@Nullable Integer count) {
        return new Layout(sources, shards, workers, gateways, port, count == null ? captureGroups : count, voters);
    }

    public Layout withVoters(@Nullable Integer count) {
        return new Layout(sources, shards, workers, gateways, port, captureGroups, count == null ? voters : count);
    }

    /** The gateways' SQL and HTTP ports come first, so that the second gateway's are at P+2 and P+3. */
    public List<NodeSpec> nodes() {
        List<NodeSpec> nodes = new ArrayList<>();
        int first = port + 2 * gateways;
        for (String source : sources) {
            for (int n = 1; n <= voters; n++) {
                nodes.add(NodeSpec.sourceVoter(source, n, LOOPBACK, first + nodes.size()));
            }
            for (int n = 1; n <= REPLICAS; n++) {
                nodes.add(NodeSpec.replica(source, n, LOOPBACK, first + nodes.size()));
            }
        }
        for (int n = 1; n <= voters; n++) {
            nodes.add(NodeSpec.controller(n, LOOPBACK, first + nodes.size()));
        }
        for (int shard = 1; shard <= shards; shard++) {
            for (int n = 1; n <= voters; n++) {
                nodes.add(NodeSpec.store(shard, n, LOOPBACK, first + nodes.size()));
            }
        }
        for (int n = 1; n <= workers; n++) {
            nodes.add(NodeSpec.worker(n, LOOPBACK, first + nodes.size()));
        }
        for (int n = 1; n <= gateways; n++) {
            nodes.add(NodeSpec.gateway(n, LOOPBACK, first + nodes.size(), port + 2 * n - 2, port + 2 * n - 1));
        }
        for (int group = 1; group <= captureGroups; group++) {
            for (int n = 1; n <= voters; n++) {
                nodes.add(NodeSpec.capture(group, n, LOOPBACK, first + nodes.size()));
            }
        }
        return nodes;
    }

    /** The options of {@code up} that make this layout. */
    @Override
    public String toString() {
        return "--sources " + (sources.isEmpty() ? "''" : String.join(",", sources)) + " --workers " + workers
                + " --port " + port + (captureGroups == 1 ? "" : " --capture-groups " + captureGroups)
                + (voters == ClusterConfig.USUAL_VOTERS ? "" : " --voters " + voters);
    }
}
