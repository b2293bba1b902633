package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.SimDisk;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Big transactions over a small part of a table that is mostly on disk. */
class SpilledMergesTest {
    private static final int ROWS = 60_000;

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE s.accounts SET balance = 100000", "DELETE FROM s.accounts"})
    void aReplicaMergesThemWithoutLookingTheirRowsUp(String statement) {
        SimulatedSource source = new SimulatedSource(1, Ledger.SCHEMA, "storage.memory_bytes", 200_000);
        source.load("accounts", 1, ROWS, id -> new long[] {id, id % 7, 0});
        source.sim.runFor(Duration.ofSeconds(10));
        SimDisk replica = source.sim.node(SimulatedSource.REPLICAS.getFirst()).disk();
        long before = replica.lookupsOnLoops();

        assertThat(SimulatedSource.count(source.commit(statement + " WHERE id % 10 = 0")))
                .isEqualTo(ROWS / 10);
        source.sim.runFor(Duration.ofSeconds(10));

        assertThat(replica.lookupsOnLoops() - before).isLessThan(ROWS / 100);
    }
}
