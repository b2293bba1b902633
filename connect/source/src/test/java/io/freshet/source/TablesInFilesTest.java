package io.freshet.source;

import static io.freshet.source.SimulatedSource.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.storage.SpillingMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Where voters keep a table for which they all have room. */
class TablesInFilesTest {
    private static final String ALL = "SELECT * FROM s.accounts";
    private static final int BUFFER_BYTES = 20_000;

    private final SimulatedSource source = new SimulatedSource(
            1, Ledger.SCHEMA, "storage.memory_bytes", 1 << 30, "storage.buffer_bytes", BUFFER_BYTES);

    @Test
    void everyVoterHasItOnTheHeapBeforeItMustLead() {
        source.load("accounts", 1, 10_000, id -> new long[] {id, id % 7, 0});
        for (int round = 0; round < 3; round++) {
            source.commit("UPDATE s.accounts SET balance = balance + 1 WHERE id % 3 = " + round);
            source.commit("DELETE FROM s.accounts WHERE id % 100 = " + round);
            List<String> rows = source.select(ALL);
            source.sim.runFor(Duration.ofSeconds(10));
            String primary = source.primary();
            assertThat(VOTERS).allMatch(this::holdsMuch);

            source.sim.node(primary).kill();
            assertThat(source.select(ALL)).isEqualTo(rows);
            source.sim.node(primary).restart();
        }
    }

    @Test
    void aReplicaWhoseFilesCantBeWrittenGoesOnFromItsHeap() {
        List<String> replicas = source.sim.config().replicas(SimulatedSource.NAME);
        replicas.forEach(replica -> source.sim.node(replica).disk().refuseMaps());
        source.load("accounts", 1, 10_000, id -> new long[] {id, id % 7, 0});
        source.sim.runFor(Duration.ofSeconds(50));
        source.commit("DELETE FROM s.accounts WHERE id > 9000");
        source.sim.runFor(Duration.ofSeconds(1));

        assertThat(replicas)
                .allMatch(replica -> source.sim.node(replica).disk().mapsRefused() > 0)
                .allMatch(replica -> source.sim.node(replica).isRunning());

        Selection ids = new Selection(
                List.of(new Selection.TableColumns(source.sql.table("accounts").id(), new int[] {0})), KeyRange.ALL);
        Collected rows = new Collected();
        source.reader.open(ids).snapshot(source.head(), rows);
        source.sim.runUntil(rows::hasEnded);
        assertThat(rows.rows).hasSize(9000);
    }

    private boolean holdsMuch(String voter) {
        List<SpillingMap> maps = new ArrayList<>();
        source.voter(voter).forEachMap(maps::add);
        return maps.stream().mapToLong(SpillingMap::heapBytes).sum() > BUFFER_BYTES;
    }
}
