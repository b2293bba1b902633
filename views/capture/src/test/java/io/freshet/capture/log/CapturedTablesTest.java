package io.freshet.capture.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Edits;
import io.freshet.consensus.Checkpoint;
import io.freshet.consensus.Restore;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import io.freshet.storage.Storage;
import java.util.List;
import org.junit.jupiter.api.Test;

class CapturedTablesTest {
    @Test
    void aRowThatAnEarlierReleaseLetGrowIsCutDownWhenItIsLoaded() {
        Env env = new Simulation(1, SimClusters.of(List.of(), 1, 1, 1)).tool("voter");
        List<ColumnDef> columns = List.of(
                new ColumnDef("id", SqlType.INT8, true, null), new ColumnDef("body", SqlType.BYTEA, false, null));
        Slice key = Slice.of(new RowBuilder().addWord(1));
        RowBuilder edits = new RowBuilder();
        Edits.insert(edits, 1, key, Slice.of(new RowBuilder().addWord(1).addBytes(new byte[3 * Edits.MOST_ROW_BYTES])));
        CapturedTables saved = new CapturedTables(env, new Storage(env));
        for (Command command : List.of(
                new Command.Define(new TableDef(1, "shop", "t", columns, List.of(0))),
                new Command.Fill(1, edits.toBytes()))) {
            saved.apply(command, Command.CODEC.encode(command));
        }

        CapturedTables loaded = new CapturedTables(env, new Storage(env));
        Checkpoint checkpoint = saved.checkpoint();
        Restore restore = loaded.restore();
        restore.open(checkpoint.maps());
        for (byte[] piece = checkpoint.nextPiece(); piece != null; piece = checkpoint.nextPiece()) {
            restore.accept(piece);
        }
        restore.finish();
        assertThat(Check.notNull(loaded.database().table(1).get(key), "the row").length())
                .isLessThan(Edits.MOST_ROW_BYTES);
    }
}
