package io.freshet.mirror.contents;

import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.Run;
import io.freshet.mirror.runs.Space;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.List;

/** Turns both sides of a query into runs whose sum has its rows. What is loose is sorted, less the rows without the filter's key. */
final class Terms {
    private final Filter filter;
    private final List<IndexKey> keys;
    private final List<Run> runs;
    private final Batches errors = new Batches();
    private final Batches loose = new Batches();
    private final RowBuilder scratch = new RowBuilder();
    private final long sortedBytes;
    private Space space;
    private long looseBytes;

    /**
     * @param keys the indexes that every run is to have
     * @throws io.freshet.core.SqlException if an error remains in the sum
     */
    Terms(Query query, List<IndexKey> keys, Space space) {
        this.filter = query.filter();
        this.keys = keys;
        this.space = space;
        this.sortedBytes = space.sortedBytes();
        this.runs = new ArrayList<>(query.added().runs());
        query.removed().runs().forEach(run -> runs.add(indexed(run).negated()));
        Effort.spend(2 * (query.added().looseBytes() + query.removed().looseBytes()));
        take(query.added().loose(), 1);
        take(query.removed().loose(), -1);
        List<RowBatch> failures = errors.take();
        for (RowBatch sum : failures.isEmpty() ? failures : RowSum.of(failures)) {
            for (RowBatch.Cursor error = sum.cursor(); error.next(); ) {
                if (error.diff() > 0) {
                    throw ErrorRows.errorOf(error).toException();
                }
            }
        }
    }

    /** Whether there are only a few loose rows, which need no sorting to be {@linkplain #addedUp added up}. */
    boolean areFew() {
        return runs.isEmpty();
    }

    List<RowBatch> addedUp() {
        return RowSum.of(loose.take());
    }

    List<Run> runs() {
        if (looseBytes > 0) {
            sortLoose();
        }
        return runs;
    }

    void take(Pieces<RowBatch> pieces, int sign) {
        for (RowBatch batch = pieces.next(); batch != null; batch = pieces.next()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                if (ErrorRows.isError(row)) {
                    errors.add(sign * row.diff(), row.data(), row.offset(), row.length());
                } else if (filter.hasKey(row.data(), row.offset(), scratch)) {
                    loose.add(sign * row.diff(), row.data(), row.offset(), row.length());
                    looseBytes += 1 + row.length();
                }
            }
            if (looseBytes > sortedBytes) {
                sortLoose();
            }
        }
    }

    /** The runs of a past step have the indexes that the view had then. */
    private Run indexed(Run run) {
        if (keys.stream().allMatch(run::has)) {
            return run;
        }
        Effort.spend(run.rowBytes());
        return Run.merge(List.of(run), keys, space);
    }

    private void sortLoose() {
        Effort.spend(looseBytes);
        Run sorted = Run.of(loose.take(), keys, space);
        runs.add(sorted);
        looseBytes = 0;
        space = space.less(sorted.heapBytes());
    }
}
