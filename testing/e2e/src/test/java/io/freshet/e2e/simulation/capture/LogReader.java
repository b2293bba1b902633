package io.freshet.e2e.simulation.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A reader's copy of one table, which it keeps from the changes between moments, as a worker would. */
final class LogReader {
    private final Env client;
    private final ModelCluster cluster;
    private final TableDef table;
    private final Map<List<Long>, Long> counts = new HashMap<>();
    private SourceReader.@Nullable RowStream stream;
    private long asked;
    long position;

    LogReader(Env client, ModelCluster cluster, TableDef table) {
        this.client = client;
        this.cluster = cluster;
        this.table = table;
    }

    static void count(RowBatch rows, Map<List<Long>, Long> counts) {
        RowReader row = new RowReader();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            counts.merge(
                    List.of(row.wrap(entry).word(0), row.word(1), row.word(2)),
                    entry.diff(),
                    (a, b) -> a + b == 0 ? null : a + b);
        }
    }

    void moveTo(long next) {
        if (stream == null) {
            counts.clear();
            Selection all = new Selection(List.of(Selection.TableColumns.of(table, new int[] {0, 1, 2})), KeyRange.ALL);
            stream = SourceReader.connect(client, cluster.source.name()).open(all);
            stream.snapshot(next, sinkFor(next));
        } else {
            stream.changes(asked, next, sinkFor(next));
        }
        asked = next;
    }

    private SourceReader.Sink<SourceReader.TableRows> sinkFor(long next) {
        return new SourceReader.Sink<>() {
            @Override
            public void onChunk(SourceReader.TableRows chunk) {
                count(chunk.rows(), counts);
            }

            @Override
            public void onComplete() {
                position = next;
                assertThat(counts)
                        .as("the log at %d %s", next, CaptureScenario.WRONG_ROWS)
                        .isEqualTo(cluster.tablesAt(next).get(table.name()).counts());
            }

            @Override
            public void onNotKept() {
                stream = null;
            }
        };
    }
}
