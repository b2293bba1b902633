package io.freshet.source.client;

import io.freshet.core.Hashing;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.util.Comparator;
import java.util.List;

/** One reader's order of preference among a source's replicas. */
final class ReplicaChoice {
    private ReplicaChoice() {}

    /**
     * Draining replicas come last, and otherwise the nearest first. Equals draw lots with the reader's own salt, so
     * readers spread evenly, and a replica that joins takes its share without moving the others.
     */
    static List<String> order(Env env, String source, long salt) {
        ClusterConfig config = env.config();
        return config.replicas(source).stream()
                .map(config::node)
                .sorted(Comparator.comparing(NodeSpec::draining)
                        .thenComparingInt(env.self()::distanceTo)
                        .thenComparingLong(
                                node -> Hashing.combine(salt, node.name().hashCode())))
                .map(NodeSpec::name)
                .toList();
    }
}
