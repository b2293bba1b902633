package io.freshet.source;

import io.freshet.core.row.RowBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Adds up what reads of tables of integers deliver. */
final class Collected implements SourceReader.Sink<SourceReader.TableRows> {
    /** Each row with its count. */
    final Map<List<Long>, Long> rows = new HashMap<>();

    final List<Long> reached = new ArrayList<>();
    int entries;
    int completed;
    boolean notKept;
    Runnable afterChunk = () -> {};

    @Override
    public void onChunk(SourceReader.TableRows chunk) {
        for (RowBatch.Cursor row = chunk.rows().cursor(); row.next(); ) {
            entries++;
            Long count = rows.merge(Statements.wordsOf(row.copyRow()), row.diff(), Long::sum);
            if (count == 0) {
                rows.remove(Statements.wordsOf(row.copyRow()));
            }
        }
        afterChunk.run();
    }

    @Override
    public void onReached(long place) {
        reached.add(place);
    }

    @Override
    public void onComplete() {
        completed++;
    }

    @Override
    public void onNotKept() {
        notKept = true;
    }

    boolean hasEnded() {
        return completed > 0 || notKept;
    }
}
