package io.freshet.capture;

import io.freshet.capture.log.CaptureVoter;
import io.freshet.capture.log.Feeder;
import io.freshet.capture.log.Intake;
import io.freshet.catalog.SourceDef;
import io.freshet.core.Check;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.ReplicaNode;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** What one capture node runs for one source: a voter, and perhaps a replica. It belongs to the node's main loop. */
final class HostedSource {
    private static final Duration STATUS_PERIOD = Duration.ofMillis(200);

    /** Makes what feeds a source's log while this node leads it. */
    interface Feeders {
        Feeder start(Env loop, SourceDef source, Intake intake);
    }

    private final SourceEnv voterLoop;
    private final @Nullable SourceEnv replicaLoop;
    private SourceDef source;
    private volatile NodeStatus status = new NodeStatus(false, false, 0, "starting");
    private volatile long rowBytes;
    // These belong to the guests' loops.
    private @Nullable CaptureVoter voter;
    private @Nullable Node replica;

    HostedSource(Env node, SourceDef source, Feeders feeders) {
        this.source = source;

        this.voterLoop = SourceEnv.voter(node, source);
        voterLoop.execute(() -> {
            CaptureVoter started =
                    new CaptureVoter(voterLoop, source, (defined, intake) -> feeders.start(voterLoop, defined, intake));
            voter = started;
            voterLoop.every(STATUS_PERIOD, () -> {
                status = started.status();
                rowBytes = started.rowBytes();
            });
        });
        SourceEnv loop =
                node.config().replicas(source.name()).contains(node.self().name())
                        ? SourceEnv.replica(node, source)
                        : null;
        this.replicaLoop = loop;
        if (loop != null) {
            loop.execute(() -> replica = ReplicaNode.start(loop));
        }
    }

    SourceDef source() {
        return source;
    }

    NodeStatus status() {
        return status;
    }

    /** Any thread may ask. */
    long rowBytes() {
        return rowBytes;
    }

    void redefine(SourceDef latest) {
        if (!latest.equals(source)) {
            source = latest;
            voterLoop.execute(() -> Check.notNull(voter, "the voter").redefine(latest));
        }
    }

    void injectReplayLag(Duration lag) {
        if (replicaLoop != null) {
            replicaLoop.execute(() -> Check.notNull(replica, "the replica").injectReplayLag(lag));
        }
    }

    /** @param stopped runs on some loop, once nothing is served under the source's name */
    void stop(Runnable stopped) {
        voterLoop.execute(() -> {
            Check.notNull(voter, "the voter").stopFeeding();
            voterLoop.close();
        });
        SourceEnv loop = replicaLoop;
        if (loop == null) {
            stopped.run();
        } else {
            loop.execute(() -> {
                loop.close();
                stopped.run();
            });
        }
    }
}
