package io.freshet.sim;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Cluster files for simulations, in which every node has a machine of its own, and ports mean nothing. */
public final class SimClusters {
    private static final String HOST = "simulated";
    private static final int PORT = 1;
    private static final int VOTERS = 3;
    private static final int REPLICAS = 2;

    private SimClusters() {}

    /** A cluster with the usual names: three voters in each group, the controller's too, and two replicas a source. */
    public static ClusterConfig of(List<String> sources, int shards, int workers, int gateways) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int voter = 1; voter <= VOTERS; voter++) {
            nodes.add(NodeSpec.controller(voter, HOST, PORT));
            for (String source : sources) {
                nodes.add(NodeSpec.sourceVoter(source, voter, HOST, PORT));
            }
            for (int shard = 1; shard <= shards; shard++) {
                nodes.add(NodeSpec.store(shard, voter, HOST, PORT));
            }
        }
        for (String source : sources) {
            for (int replica = 1; replica <= REPLICAS; replica++) {
                nodes.add(NodeSpec.replica(source, replica, HOST, PORT));
            }
        }
        for (int worker = 1; worker <= workers; worker++) {
            nodes.add(NodeSpec.worker(worker, HOST, PORT));
        }
        for (int gateway = 1; gateway <= gateways; gateway++) {
            nodes.add(NodeSpec.gateway(gateway, HOST, PORT, PORT + 1, PORT + 2));
        }
        nodes.replaceAll(SimClusters::alone);
        return new ClusterConfig(ClusterConfig.VERSION, "simulated", true, Map.of(), nodes).withFirstShardMap();
    }

    /** The fourth and fifth voter of each of the cluster's groups. */
    public static List<NodeSpec> furtherVoters(ClusterConfig config) {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int voter = VOTERS + 1; voter <= ClusterConfig.MOST_VOTERS; voter++) {
            nodes.add(NodeSpec.controller(voter, HOST, PORT));
            for (String source : config.sources()) {
                nodes.add(NodeSpec.sourceVoter(source, voter, HOST, PORT));
            }
            for (int shard : config.shardMap().shards()) {
                nodes.add(NodeSpec.store(shard, voter, HOST, PORT));
            }
        }
        nodes.replaceAll(SimClusters::alone);
        return nodes;
    }

    /** A new cluster like this one, with five voters in each group. */
    public static ClusterConfig withFiveVoters(ClusterConfig config) {
        return config.withNodes(Stream.concat(config.nodes().stream(), furtherVoters(config).stream())
                .toList());
    }

    /** The node on a machine of its own name. */
    public static NodeSpec alone(NodeSpec node) {
        return node.at(node.name(), node.port());
    }
}
