package io.freshet.source.voter;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class PiecePaceTest {
    private final Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
    private final PiecePace pace = new PiecePace(sim.tool("primary"));
    private long sequence;

    @Test
    void fewerPiecesAreInFlightWhileCommitsQueueBehindThem() {
        int window = 0;
        for (int round = 0; round < 40; round++) {
            window = logARound(Duration.ofMillis(50));
        }
        assertThat(window).as("a long way is no queue").isEqualTo(24);

        for (int round = 0; round < 5; round++) {
            window = logARound(Duration.ofMillis(90));
        }
        assertThat(window).isEqualTo(2);
    }

    @Test
    void piecesWaitForTheFurthestReplicaButNotForLong() {
        pace.onReplayed("slow", 0, false);
        while (logARound(Duration.ZERO) > 0) {
            assertThat(sequence).isLessThan(60);
        }
        pace.onReplayed("quick", sequence, false);
        assertThat(pace.hasRoom()).isTrue();

        while (logARound(Duration.ZERO) > 0) {
            assertThat(sequence).isLessThan(120);
        }
        assertThat(waitWhile(() -> pace.onReplayed("slow", 0, false)))
                .isBetween(Duration.ofSeconds(1), Duration.ofSeconds(3));
        assertThat(logARound(Duration.ZERO)).isPositive();
        assertThat(pace.hasRoom()).isTrue();
    }

    @Test
    void piecesWaitForAReplicaThatSpillsUnlessItIsStuckOrSilent() {
        pace.onReplayed("r", 0, true);
        assertThat(waitWhile(() -> {})).isBetween(Duration.ofMillis(500), Duration.ofSeconds(2));

        pace.onReplayed("r", 0, false);
        pace.onReplayed("r", 0, true);
        assertThat(waitWhile(() -> pace.onReplayed("r", 0, true)))
                .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11));
    }

    private int logARound(Duration takes) {
        int pieces = 0;
        for (; pace.hasRoom(); pieces++) {
            pace.onProposed(PiecePace.PIECE_BYTES);
        }
        for (int i = 0; i < pieces; i++) {
            pace.onCommitted(++sequence, PiecePace.PIECE_BYTES, takes.toNanos());
        }
        return pieces;
    }

    private Duration waitWhile(Runnable report) {
        Duration began = sim.elapsed();
        while (!pace.hasRoom()) {
            sim.runFor(Duration.ofMillis(50));
            report.run();
        }
        return sim.elapsed().minus(began);
    }
}
