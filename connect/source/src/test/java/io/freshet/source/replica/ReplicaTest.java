package io.freshet.source.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.log.Changes;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplicaTest {
    private static final long TABLE = 1;

    @Test
    void bigTransactionsThatACheckpointHoldsUnmergedAreMerged() {
        Simulation sim = new Simulation(1, SimClusters.of(List.of("s"), 0, 0, 0));
        SimNode node = sim.node("s-r1");
        node.start(ReplicaTest::saveUnmerged);
        sim.runFor(Duration.ofSeconds(1));
        node.kill();

        Replica replica = node.start(Replica::new);
        sim.runFor(Duration.ofSeconds(1));

        Table table = replica.database().table(TABLE);
        assertThat(table.rowCount()).isEqualTo(3);
        assertThat(table.view().layers()).hasSize(1);
    }

    private static Checkpoints saveUnmerged(Env env) {
        Storage storage = new Storage(env);
        ReplicaLog log = new ReplicaLog(env, storage);
        Checkpoints checkpoints = new Checkpoints(env, storage, log);
        checkpoints.load((database, _) -> {
            for (long id = 0; id < 3; id++) {
                Slice row = Slice.of(new RowBuilder().addWord(id));
                RowBuilder changes = new RowBuilder();
                Changes.append(changes, TABLE, row, null, row);
                apply(database, new LogEntry.Piece(new long[0], changes.toBytes()));
                apply(database, new LogEntry.Seal(database.firstPiece(), List.of(), null));
            }
            assertThat(database.table(TABLE).view().layers()).hasSizeGreaterThan(1);
            log.reset(database.point());
            checkpoints.invalidate();
            checkpoints.keepUp(database);
        });
        return checkpoints;
    }

    private static void apply(Database database, LogEntry entry) {
        LogPoint before = database.point();
        database.apply(new CommittedEntry(before.lineage(), before.after(entry, new byte[0]), entry));
    }
}
