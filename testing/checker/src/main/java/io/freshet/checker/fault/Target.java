package io.freshet.checker.fault;

import io.freshet.checker.cluster.Node;
import io.freshet.checker.model.View;
import java.util.List;

/** The kinds of node. */
enum Target {
    SOURCE_LEADER("source", true),
    SOURCE_FOLLOWER("source", false),
    REPLICA("replica", false),
    CONTROLLER_LEADER("controller", true),
    CONTROLLER_FOLLOWER("controller", false),
    STORE_LEADER("store", true),
    STORE_FOLLOWER("store", false),
    /** Idle unless a database or a topic is followed. */
    CAPTURE("capture", false),
    /** One that holds a lease. */
    WORKER("worker", false),
    GATEWAY("gateway", false);

    private final String role;
    private final boolean isLeader;

    Target(String role, boolean isLeader) {
        this.role = role;
        this.isLeader = isLeader;
    }

    boolean hasFiles() {
        return this != GATEWAY;
    }

    List<Node> all(Stage stage) {
        return stage.status()
                .nodes(node -> node.role().equals(role)
                        && (this == CAPTURE || node.leader() == isLeader)
                        && !node.source().equals(Growth.SOURCE));
    }

    Node pick(Stage stage) {
        List<Node> all = all(stage);
        if (this == WORKER) {
            List<String> holder = stage
                    .status()
                    .workersOf(stage.anyOf(View.STANDING).name())
                    .stream()
                    .limit(1)
                    .toList();
            return all.stream()
                    .filter(node -> holder.contains(node.name()))
                    .findAny()
                    .orElse(all.getFirst());
        }
        return stage.anyOf(all);
    }
}
