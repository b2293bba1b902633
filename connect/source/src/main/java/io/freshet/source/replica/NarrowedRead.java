package io.freshet.source.replica;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Exprs;
import io.freshet.expr.eval.Evaluator;
import io.freshet.source.Narrowing;
import io.freshet.source.SourceReader;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies a {@link Narrowing} to one snapshot. */
final class NarrowedRead {
    private static final NarrowedRead WHOLE = new NarrowedRead(new Narrowing(Exprs.TRUE, null, false, true));

    /** Rows that take more than this are not copied, but found by a scan. */
    private static final long MOST_COPIED_BYTES = 16 << 20;

    private static final int MOST_LOOKUPS = 4096;
    private static final int SAMPLED_ROWS = 512;

    private final @Nullable Set<Slice> keys;
    private final List<Test> tests;
    private final int width;
    private final boolean isPartitioned;
    private final boolean fillsViews;

    /** Some rows, by the places of their columns among the selected ones. */
    interface Columns {
        /** The values in the first {@code count} of these rows. */
        Vector valuesOf(int column, int[] rows, int count);
    }

    private record Test(Evaluator evaluator, int[] columns) {}

    private NarrowedRead(Narrowing narrowing) {
        this.keys = narrowing.keys() == null
                ? null
                : narrowing.keys().stream().map(Slice::of).collect(Collectors.toSet());
        this.tests = Exprs.conjuncts(narrowing.filter()).stream()
                .map(test -> new Test(
                        Evaluator.compile(test), Exprs.columns(test).stream().toArray()))
                .toList();
        this.isPartitioned = narrowing.partitioned();
        this.fillsViews = narrowing.fillsViews();
        this.width = Exprs.columns(narrowing.filter()).length();
    }

    static NarrowedRead of(@Nullable Narrowing narrowing) {
        return narrowing == null ? WHOLE : new NarrowedRead(narrowing);
    }

    /** Whether it takes all rows and fills no view, as a backup does. */
    boolean isDump() {
        return !fillsViews && keys == null && tests.isEmpty();
    }

    /** At least the wanted rows, as they are now. An image of the table would have each later write copy a page. */
    TableView imageOf(Table table) {
        if (keys == null) {
            return table.image();
        }

        Set<Slice> tags = isPartitioned ? commonTagsOf(table) : Set.of(Slice.EMPTY);
        if ((long) tags.size() * keys.size() > MOST_LOOKUPS) {
            return table.image();
        }
        RowMap rows = RowMap.inMemory();
        RowBuilder stored = new RowBuilder();
        for (Slice key : keys) {
            long found = rows.size();
            for (Slice tag : tags) {
                stored.clear().addEncoded(tag.data(), 0, tag.length()).addEncoded(key.data(), 0, key.length());
                Slice row = table.get(Slice.of(stored));
                if (row != null) {
                    rows.put(Slice.of(stored), row);
                }
            }
            // A key is in one partition at most, which may be too small to have been seen.
            if ((isPartitioned && rows.size() == found) || rows.byteSize() > MOST_COPIED_BYTES) {
                return table.image();
            }
        }
        return new TableView(List.of(rows));
    }

    /** A partition's keys start with a NULL and its number. They lie in the order of their hashes, so the first are a fair sample. */
    private static Set<Slice> commonTagsOf(Table table) {
        Set<Slice> tags = new LinkedHashSet<>();
        TableView rows = table.view();
        long end = Math.min(RowMapView.END, RowMapView.END * SAMPLED_ROWS / (1 + rows.entryCount()));
        for (long place = 0; place < end; ) {
            place = rows.scanPage(place, end, (key, _) -> {
                int tagEnd =
                        RowFormat.skip(key.data(), key.offset(), key.data()[key.offset()] == RowFormat.NULL ? 2 : 0);
                tags.add(Slice.of(Arrays.copyOfRange(key.data(), key.offset(), tagEnd)));
            });
        }
        return tags;
    }

    /** Whether the key's row must be as it was at the position. No other can pass the filter, whichever version it is. */
    boolean mayWant(Slice key) {
        return keys == null || isPartitioned || keys.contains(key);
    }

    /** Which of so many rows are wanted. One on which the filter fails is, for the reader to fail on. */
    IntArrayList passing(int size, Columns columns) {
        int[] rows = new int[size];
        Arrays.setAll(rows, row -> row);
        int count = size;
        for (int i = 0; i < tests.size() && count > 0; i++) {
            Vector[] values = new Vector[width];
            for (int column : tests.get(i).columns) {
                values[column] = columns.valuesOf(column, rows, count);
            }
            count = keepUnrejected(rows, count, tests.get(i).evaluator.evaluate(values, count));
        }
        return IntArrayList.wrap(rows, count);
    }

    private static int keepUnrejected(int[] rows, int count, Vector verdicts) {
        byte[] tags = verdicts.tags();
        long[] words = verdicts.words();
        int kept = 0;
        for (int i = 0; i < count; i++) {
            rows[kept] = rows[i];
            kept += tags[i] == RowFormat.WORD ? (int) words[i] : tags[i] == RowFormat.ERROR ? 1 : 0;
        }
        return kept;
    }

    List<SourceReader.TableRows> passing(List<SourceReader.TableRows> chunk) {
        if (tests.isEmpty()) {
            return chunk;
        }
        List<SourceReader.TableRows> passed = new ArrayList<>();
        for (SourceReader.TableRows part : chunk) {
            Vector[] values = part.rows().toColumns(width);
            IntArrayList wanted =
                    passing(part.rows().size(), (column, some, count) -> values[column].gather(some, count));
            RowBatch.Builder rows = RowBatch.builder();
            RowBatch.Cursor row = part.rows().cursor();
            for (int i = 0; rows.size() < wanted.size() && row.next(); i++) {
                if (wanted.getInt(rows.size()) == i) {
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
