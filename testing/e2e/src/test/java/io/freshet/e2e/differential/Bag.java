package io.freshet.e2e.differential;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The sum of some batches. Rows are told apart by their bytes, as a view store tells them. */
final class Bag {
    private final Map<List<Datum>, Long> counts = new LinkedHashMap<>();

    void add(RowBatch batch) {
        for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
            counts.merge(Datum.fromRow(entry.copyRow()), entry.diff(), Long::sum);
        }
        counts.values().removeIf(count -> count == 0);
    }

    List<List<Datum>> rows() {
        List<List<Datum>> rows = new ArrayList<>();
        counts.forEach((row, count) -> {
            Check.that(count > 0, "a row has a negative count");
            rows.addAll(Collections.nCopies(Math.toIntExact(count), row));
        });
        return rows;
    }

    RowBatch toBatch() {
        RowBatch.Builder batch = RowBatch.builder();
        counts.forEach((row, count) -> batch.add(count, Datum.toRow(row)));
        return batch.build();
    }
}
