package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.replica.Replica;
import java.time.Duration;

/** A replica of a source: it replays the committed log, keeps it on disk, and serves snapshots and changes. */
public final class ReplicaNode implements Node {
    private final Replica replica;

    private ReplicaNode(Replica replica) {
        this.replica = replica;
    }

    /** Starts the node on this loop. It recovers in the background. */
    public static Node start(Env env) {
        return new ReplicaNode(new Replica(env));
    }

    @Override
    public NodeStatus status() {
        return replica.status();
    }

    @Override
    public boolean injectReplayLag(Duration lag) {
        replica.setLag(lag);
        return true;
    }
}
