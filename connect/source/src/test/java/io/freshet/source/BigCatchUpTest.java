package io.freshet.source;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimNode;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A voter with a slow disk, whose peers have files that take longer to fetch than they go between checkpoints. */
class BigCatchUpTest {
    private static final int ROWS = 80;
    private static final long TABLE_BYTES = ROWS * 200_000L;

    private final SimulatedSource source = new SimulatedSource(
            1,
            "CREATE TABLE s.notes (id bigint PRIMARY KEY, n bigint, body text)",
            "storage.memory_bytes",
            100_000,
            "source.window_bytes",
            100_000,
            "consensus.checkpoint_bytes",
            200_000);

    private SimNode voter;

    @BeforeEach
    void load() {
        for (int id = 1; id <= ROWS; id += 20) {
            String[] inserts = new String[20];
            for (int i = 0; i < inserts.length; i++) {
                inserts[i] = "INSERT INTO s.notes VALUES (%d, 0, repeat('ab', 100000))".formatted(id + i);
            }
            SimulatedSource.position(source.commit(inserts));
        }
        source.commit("INSERT INTO s.notes VALUES (0, 0, repeat('ab', 15000))");
        for (int i = 0; i < 30; i++) {
            write();
        }
        String primary = source.primary();
        voter = source.sim.node(SimulatedSource.VOTERS.stream()
                .filter(name -> !name.equals(primary))
                .findFirst()
                .orElseThrow());
    }

    @Test
    void anEmptyVoterCatchesUpWhileItsPeerIsDueOneCheckpointAfterAnother() {
        long head = source.head();
        wipe();
        Duration deadline = source.sim.elapsed().plusSeconds(20);
        while (source.status(voter.name()).position() < head) {
            write();
            assertThat(source.sim.elapsed()).isLessThan(deadline);
        }

        voter.setOffloadTime(ofMillis(1));
        source.sim.runUntil(() -> source.status(voter.name()).ready());
    }

    @Test
    void aVoterThatIsKilledWhileItFetchesGetsOnlyTheRestAfterwards() {
        wipe();
        source.sim.runUntil(() -> voter.disk().usedBytes() > TABLE_BYTES * 2 / 3);
        assertThat(source.status(voter.name()).ready()).isFalse();
        voter.losePower();
        voter.restart();

        assertThat(bytesToCatchUp()).isLessThan(TABLE_BYTES * 2 / 3);
    }

    @Test
    void aVoterThatMissedSeveralCheckpointsGetsOnlyTheLog() {
        voter.kill();
        for (int i = 0; i < 40; i++) {
            write();
        }
        voter.restart();

        assertThat(bytesToCatchUp()).isLessThan(TABLE_BYTES / 3);
    }

    private long bytesToCatchUp() {
        long before = voter.usage().counts().receivedBytes();
        long head = source.head();
        source.sim.runUntil(() -> source.status(voter.name()).position() == head, ofSeconds(60));
        return voter.usage().counts().receivedBytes() - before;
    }

    private void wipe() {
        voter.kill();
        voter.disk().wipe();
        voter.setOffloadTime(ofMillis(400));
        voter.restart();
    }

    private void write() {
        SimulatedSource.position(source.commit("UPDATE s.notes SET n = n + 1 WHERE id = 0"));
        source.sim.runFor(ofMillis(50));
    }
}
