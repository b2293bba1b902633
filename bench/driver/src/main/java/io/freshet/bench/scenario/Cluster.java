package io.freshet.bench.scenario;

import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Heaps;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Memory;
import io.freshet.bench.measure.NodeProcess;
import io.freshet.bench.wire.Endpoint;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cluster under test, as its operator controls it. Nodes are named and given roles as in {@code freshet status}. */
public interface Cluster {
    /**
     * One node.
     *
     * @param source the source of a source voter or a replica
     */
    record Member(
            String name,
            String role,
            String machine,
            @Nullable String source,
            boolean leader) {}

    /** The gateways by name. */
    SequencedMap<String, Endpoint> gateways();

    List<Member> members();

    /** What each running node has used, and this process too, as {@link Cost#DRIVER}. */
    List<Cost.Use> uses();

    /** The memory of each node that runs on this machine. It takes some tens of milliseconds to find out. */
    List<Memory.Use> memory();

    /** Each node's heap, as of its last heartbeat. */
    List<Heaps.Use> heaps();

    /** The nodes that run on this machine, and this process too. */
    List<NodeProcess> processes();

    /** For each view, the workers that compute it, those that hold its lease first. */
    Map<String, List<String>> workersOfViews();

    /** How far these voters and replicas of a source have come, if they answer. */
    Map<String, Long> positions(List<String> nodes);

    /** Gives what the nodes have counted since it was last asked. A node that was killed in between takes its counts with it. */
    Supplier<Insides> insides();

    /** Kills nodes at once, and returns when they have been started again, that many seconds later, and have caught up. */
    void kill(List<String> nodes, int secondsDown) throws IOException;

    default void kill(String node, int secondsDown) throws IOException {
        kill(List.of(node), secondsDown);
    }

    /** Gives each replicated group five voters, unless it has them, and returns the groups when all have caught up. */
    Collection<List<String>> growToFiveVoters(Consumer<String> progress) throws IOException;

    /** Kills every node at once, runs {@code whenDead}, and has them all started again. It doesn't wait for them. */
    void killAll(Runnable whenDead) throws IOException;

    /** The nodes fall silent, as on a machine that has lost power. Returns when they have restarted and caught up. */
    void lose(List<String> nodes, int secondsSilent) throws IOException;

    /** How long a voter or a replica may be silent before the cluster replaces it. */
    Duration replaceAfter();

    /** Returns once the worker has stopped with a finished delta in hand. It wakes that many seconds after stopping. */
    void freeze(String worker, int seconds) throws IOException;

    /** Restarts every node in turn, and names each just before. */
    void restartAll(Consumer<String> progress, Consumer<String> before) throws IOException;

    /** Raises the cluster to this build's version, and returns when the views that it changes have been replaced. */
    void raiseVersion(Consumer<String> progress) throws IOException;

    /** Has a worker, a gateway, a shard and a replica of each source join, and returns when they have their share. */
    void grow(Consumer<String> progress) throws IOException;

    /** Returns when these nodes have handed their work over and left. */
    void drain(List<String> nodes, Consumer<String> progress) throws IOException;

    void lagReplay(String replica, Duration lag) throws IOException;

    /** The named nodes reach each other and no other node, until {@link #heal}. */
    void isolate(List<String> nodes) throws IOException;

    /** Each of their syncs takes so much longer, until {@link #heal}. */
    void slowDisks(List<String> nodes, int millis) throws IOException;

    /** They keep so much of their CPU, until {@link #heal}. */
    void slowCpus(List<String> nodes, int percent) throws IOException;

    /** Their links lose so many of their packets, until {@link #heal}. */
    void losePackets(List<String> nodes, int percent) throws IOException;

    void heal() throws IOException;
}
