package io.freshet.source;

import static io.freshet.source.SimulatedSource.NAME;
import static io.freshet.source.SimulatedSource.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.admin.CatchUpBudget;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A machine with a voter and a replica comes back, and both catch up from one other machine. */
class CatchUpBudgetTest {
    private static final long BUDGET = 4 << 20;
    private static final int ROWS = 120;
    private static final List<String> AWAY = List.of("s-3", "s-r2");

    private final SimulatedSource source = new SimulatedSource(
            1,
            twoMachines(),
            "CREATE TABLE s.notes (id bigint PRIMARY KEY, body text)",
            "catch_up_bytes",
            BUDGET,
            "source.window_bytes",
            1 << 20,
            "consensus.memory_bytes",
            1 << 20);

    private int rows;

    @Test
    void theirSendersShareOneBudget() {
        loadWhileAway();
        Duration start = source.sim.elapsed();
        long before = bytesReceived();
        long head = source.head();
        source.sim.runUntil(() -> haveReached(head));

        long bytes = bytesReceived() - before;
        double seconds = source.sim.elapsed().minus(start).toMillis() / 1000.0;
        assertThat(bytes).isGreaterThan(2L * ROWS * 200_000);
        // Each sender's first pieces go at once.
        assertThat(bytes / seconds).isBetween(0.7 * BUDGET, 1.25 * BUDGET);
    }

    @Test
    void theyCatchUpWithWritersThatAreFasterThanTheBudget() {
        loadWhileAway();
        Duration deadline = source.sim.elapsed().plusSeconds(25);
        while (!haveReached(source.head() - 10)) {
            write();
            source.sim.runFor(Duration.ofMillis(30));
            assertThat(source.sim.elapsed()).isLessThan(deadline);
        }
    }

    private static ClusterConfig twoMachines() {
        ClusterConfig usual = SimClusters.of(List.of(NAME), 0, 0, 0);
        return usual.withNodes(usual.nodes().stream()
                .map(node ->
                        NAME.equals(node.source()) ? node.on(AWAY.contains(node.name()) ? "away" : "home", "") : node)
                .toList());
    }

    private void loadWhileAway() {
        source.sim.node(VOTERS.getFirst()).kill();
        source.sim.node(VOTERS.getFirst()).start(env -> {
            CatchUpBudget.serve(env);
            return SourceVoterNode.start(env);
        });
        source.sim.runUntil(
                () -> VOTERS.stream().allMatch(voter -> source.status(voter).ready()));
        away().forEach(SimNode::kill);
        while (rows < ROWS) {
            write();
        }
        source.sim.runFor(Duration.ofSeconds(2));
        away().forEach(SimNode::restart);
    }

    private void write() {
        SimulatedSource.position(
                source.commit("INSERT INTO s.notes VALUES (%d, repeat('ab', 100000))".formatted(++rows)));
    }

    private boolean haveReached(long position) {
        return AWAY.stream().allMatch(node -> source.status(node).position() >= position);
    }

    private long bytesReceived() {
        return away().mapToLong(node -> node.usage().counts().receivedBytes()).sum();
    }

    private Stream<SimNode> away() {
        return AWAY.stream().map(source.sim::node);
    }
}
