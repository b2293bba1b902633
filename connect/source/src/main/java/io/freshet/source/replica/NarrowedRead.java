package io.freshet.source.replica;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.source.Narrowing;
import io.freshet.source.SourceReader;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Narrowing} to one snapshot. */
final class NarrowedRead {
    private static final NarrowedRead WHOLE = new NarrowedRead(new Narrowing(Exprs.TRUE, null));

    /** Rows that take more than this are not copied, but found by a scan. */
    private static final long MOST_COPIED_BYTES = 16 << 20;

    private final @Nullable Set<Slice> keys;
    private final @Nullable Evaluator filter;
    private final int width;

    private NarrowedRead(Narrowing narrowing) {
        this.keys = narrowing.keys() == null
                ? null
                : narrowing.keys().stream().map(Slice::of).collect(Collectors.toSet());
        this.filter = narrowing.filter().equals(Exprs.TRUE) ? null : Evaluator.compile(narrowing.filter());
        this.width = Exprs.columns(narrowing.filter()).length();
    }

    static NarrowedRead of(@Nullable Narrowing narrowing) {
        return narrowing == null ? WHOLE : new NarrowedRead(narrowing);
    }

    /** At least the wanted rows, as they are now. An image of the table would have each later write copy a page. */
    TableView imageOf(Table table) {
        if (keys == null) {
            return table.image();
        }
        RowMap rows = RowMap.inMemory();
        for (Slice key : keys) {
            Slice row = table.get(key);
            if (row != null) {
                rows.put(key, row);
            }
            if (rows.byteSize() > MOST_COPIED_BYTES) {
                return table.image();
            }
        }
        return new TableView(List.of(rows));
    }

    /** Whether the key's row must be as it was at the position. No other can pass the filter, whichever version it is. */
    boolean mayWant(Slice key) {
        return keys == null || keys.contains(key);
    }

    /** A row on which the filter fails is sent, for the reader to fail on. */
    List<SourceReader.TableRows> passing(List<SourceReader.TableRows> chunk) {
        if (filter == null) {
            return chunk;
        }
        List<SourceReader.TableRows> passed = new ArrayList<>();
        for (SourceReader.TableRows part : chunk) {
            Vector verdicts =
                    filter.evaluate(part.rows().toColumns(width), part.rows().size());
            RowBatch.Builder rows = RowBatch.builder();
            RowBatch.Cursor row = part.rows().cursor();
            for (int i = 0; row.next(); i++) {
                if (Evaluator.isTrue(verdicts, i) || verdicts.isError(i)) {
                    rows.add(row);
                }
            }
            if (!rows.isEmpty()) {
                passed.add(new SourceReader.TableRows(part.table(), part.slice(), rows.build()));
            }
        }
        return passed;
    }
}
