package io.freshet.bench.scenario;

import io.freshet.bench.measure.Insides;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The cluster under test, as its operator controls it. Nodes are named and given roles as in {@code freshet status}. */
public interface Cluster {
    /**
     * One node.
     *
     * @param source the source of a source voter or a replica
     */
    record Member(String name, String role, @Nullable String source, boolean leader) {}

    /** The gateways by name. */
    SequencedMap<String, Endpoint> gateways();

    List<Member> members();

    /** The processes that are running, each with its node's role. */
    Map<ProcessHandle, String> processes();

    /** The workers that compute a view, those that hold its lease first. */
    List<String> workersOf(String view);

    /** What the nodes have counted since the last call. A node that was killed in between takes its counts with it. */
    Insides takeInsides();

    void kill(String node);

    /** Starts a killed node, and returns when it has caught up. */
    void start(String node) throws IOException;

    /** Returns once the worker has stopped with a finished delta in hand. */
    void freeze(String worker) throws IOException;

    void resume(String node);

    void lagReplay(String replica, Duration lag) throws IOException;

    /** The named nodes reach each other and no other node, until {@link #heal}. */
    void isolate(List<String> nodes) throws IOException;

    void heal() throws IOException;

    /** Stops every node. */
    void stop() throws IOException;
}
