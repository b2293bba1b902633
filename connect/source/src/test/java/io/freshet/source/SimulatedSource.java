package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.source.voter.Voter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** One source's five nodes in the simulator, with a client that speaks SQL to them. */
final class SimulatedSource {
    static final String NAME = "s";
    static final List<String> VOTERS = List.of("s-1", "s-2", "s-3");
    static final List<String> REPLICAS = List.of("s-r1", "s-r2");

    final Simulation sim;
    final Statements sql;
    final Env client;
    final SourceWriter writer;
    final SourceProbe probe;
    final SourceReader reader;

    /** Starts the nodes. The settings are names and values in turn. */
    SimulatedSource(long seed, String schema, Object... settings) {
        this(seed, SimClusters.of(List.of(NAME), 0, 0, 0), schema, settings);
    }

    SimulatedSource(long seed, ClusterConfig nodes, String schema, Object... settings) {
        ClusterConfig config = nodes;
        for (int i = 0; i < settings.length; i += 2) {
            config = config.withSetting((String) settings[i], settings[i + 1]);
        }
        sim = new Simulation(seed, config);
        sql = new Statements(NAME, schema);
        VOTERS.forEach(name -> sim.node(name).start(SourceVoterNode::start));
        config.replicas(NAME).forEach(name -> sim.node(name).start(ReplicaNode::start));
        client = sim.tool("client");
        writer = SourceWriter.connect(client, NAME);
        probe = SourceProbe.connect(client, NAME);
        // It stands in for the controller.
        probe.requireHistory(null);
        reader = SourceReader.connect(client, NAME);
        sim.runUntil(probe::isResponsive);
    }

    NodeStatus status(String node) {
        return sim.node(node).instance(Node.class).status();
    }

    String primary() {
        Supplier<Optional<String>> leader = () -> VOTERS.stream()
                .filter(name -> sim.node(name).isRunning() && status(name).leader())
                .findFirst();
        sim.runUntil(() -> leader.get().isPresent());
        return leader.get().orElseThrow();
    }

    Voter voter(String name) {
        return sim.node(name).instance(SourceVoterNode.class).voter();
    }

    void lag(String replica, Duration lag) {
        sim.node(replica).instance(Node.class).injectReplayLag(lag);
    }

    long head() {
        Optional<SourceProbe.Summary> summary = sim.await(done -> probe.summarize(Duration.ofSeconds(30), done));
        return summary.orElseThrow().head();
    }

    /** Commits the statements in one call. */
    TransactionResult commit(String... statements) {
        return commit(writer.begin(), statements);
    }

    TransactionResult commit(Transaction transaction, String... statements) {
        return sim.await(done -> transaction.commit(sql.operations(statements), done));
    }

    TransactionResult execute(Transaction transaction, String... statements) {
        return sim.await(done -> transaction.execute(sql.operations(statements), done));
    }

    /** Starts a commit, whose result is added to the list that is returned. */
    List<TransactionResult> startCommit(String... statements) {
        List<TransactionResult> results = new ArrayList<>();
        writer.begin().commit(sql.operations(statements), results::add);
        return results;
    }

    /** Commits rows {@code first} to {@code last}, and returns the position. */
    long load(String table, long first, long last, LongFunction<long[]> row) {
        return position(sim.await(done -> writer.begin().commit(List.of(sql.load(table, first, last, row)), done)));
    }

    /** The rows of a {@code SELECT *}, as sorted text. */
    List<String> select(String query) {
        return sql.text(query, effect(commit(query)).rows());
    }

    static long position(TransactionResult result) {
        assertThat(result).isInstanceOf(TransactionResult.Done.class);
        return ((TransactionResult.Done) result).position();
    }

    static TransactionResult.Effect effect(TransactionResult result) {
        assertThat(result).isInstanceOf(TransactionResult.Done.class);
        return ((TransactionResult.Done) result).effects().getLast();
    }

    static long count(TransactionResult result) {
        return effect(result).count();
    }

    /** The SQLSTATE, or "ok". */
    static String state(TransactionResult result) {
        return result instanceof TransactionResult.Failed failed
                ? failed.error().state().code()
                : "ok";
    }
}
