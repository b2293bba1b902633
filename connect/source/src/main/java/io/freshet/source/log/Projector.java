package io.freshet.source.log;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Padding;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Cuts rows and changes down to a {@link Selection}, and gathers them by table and slice. One thread uses it at a time. */
public final class Projector {
    private final Selection selection;
    private final RowBatch.Builder[] gathered;
    /** A table's places in the selection. */
    private final Long2ObjectMap<IntArrayList> placesOfTable = new Long2ObjectOpenHashMap<>();

    /** Each table's, or none if every row has all its selected columns. */
    private final Padding[] paddings;

    /** For each table, how many of a row's first values have the selected ones among them. */
    private final int[] widths;

    private final int paddingBytes;
    private long byteSize;
    private final RowReader reader = new RowReader();
    private final RowBuilder padded = new RowBuilder();
    private final RowBuilder patched = new RowBuilder();
    private final RowBuilder oldColumns = new RowBuilder();
    private final RowBuilder newColumns = new RowBuilder();

    public Projector(Selection selection) {
        this.selection = selection;
        this.gathered = new RowBatch.Builder[selection.tables().size() * selection.slices()];
        Arrays.setAll(gathered, _ -> RowBatch.builder());
        this.paddings = selection.tables().stream().map(Projector::paddingOf).toArray(Padding[]::new);
        this.widths = selection.tables().stream()
                .mapToInt(table -> Arrays.stream(table.columns()).max().orElse(-1) + 1)
                .toArray();
        this.paddingBytes = Arrays.stream(paddings)
                .mapToInt(padding -> padding.backfill().length)
                .max()
                .orElse(0);
        for (int table = 0; table < paddings.length; table++) {
            placesOfTable
                    .computeIfAbsent(selection.tables().get(table).tableId(), _ -> new IntArrayList())
                    .add(table);
        }
    }

    public Selection selection() {
        return selection;
    }

    /** Whether the change that the cursor stands on is in a selected table and in the key range. */
    public boolean selects(Changes change) {
        return placesOfTable.containsKey(change.tableId())
                && (selection.range().count() == 1
                        || selection.range().contains(change.key().hash()));
    }

    public void addRow(int table, Slice key, Slice row) {
        addAll(table, sliceOf(key), 1, row);
    }

    /** Adds a row that has only the selected columns. */
    public void addProjected(int table, long keyHash, byte[] row, int offset, int length) {
        gathered[table * selection.slices() + selection.sliceOf(keyHash)].add(1, row, offset, length);
        byteSize += length;
    }

    /** Adds the selected ones among these changes. An update's two rows are adjacent. */
    public void addChanges(Changes changes) {
        while (changes.next()) {
            addChange(changes);
        }
    }

    /** Adds the change that the cursor stands on, if it is selected. */
    public void addChange(Changes change) {
        if (selects(change)) {
            IntArrayList places = placesOfTable.get(change.tableId());
            int slice = sliceOf(change.key());
            for (int i = 0; i < places.size(); i++) {
                addChange(places.getInt(i), slice, change.oldRow(), change.newRow());
            }
        }
    }

    /** The size of the rows that have been gathered. */
    public long byteSize() {
        return byteSize;
    }

    /** The most by which a row may grow when it is completed. */
    public int paddingBytes() {
        return paddingBytes;
    }

    /** Hands over what has been gathered. */
    public List<SourceReader.TableRows> take() {
        List<SourceReader.TableRows> rows = new ArrayList<>();
        int slices = selection.slices();
        for (int place = 0; place < gathered.length; place++) {
            if (!gathered[place].isEmpty()) {
                rows.add(new SourceReader.TableRows(place / slices, place % slices, gathered[place].build()));
            }
        }
        byteSize = 0;
        return rows;
    }

    private int sliceOf(Slice key) {
        return selection.slices() == 1 ? 0 : selection.sliceOf(key.hash());
    }

    private void addChange(int table, int slice, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (oldRow == null || newRow == null) {
            addAll(table, slice, oldRow == null ? 1 : -1, oldRow == null ? newRow : oldRow);
            return;
        }
        if (Bundles.isOne(oldRow) || Bundles.isOne(newRow)) {
            addDifference(table, slice, Bundles.rowsOf(oldRow), Bundles.rowsOf(newRow));
            return;
        }
        RowBuilder before = project(table, oldRow, oldColumns);
        RowBuilder after = project(table, Patches.apply(oldRow, newRow, patched), newColumns);
        if (!Slice.of(before).equals(Slice.of(after))) {
            gather(table, slice, -1, before);
            gather(table, slice, 1, after);
        }
    }

    private void addAll(int table, int slice, int count, @Nullable Slice stored) {
        if (stored != null && Bundles.isOne(stored)) {
            Bundles.forEach(
                    stored,
                    (data, offset, length) ->
                            gather(table, slice, count, project(table, new Slice(data, offset, length), newColumns)));
        } else if (stored != null) {
            gather(table, slice, count, project(table, stored, newColumns));
        }
    }

    /** The rows that a bundle keeps stay in their order. */
    private void addDifference(int table, int slice, List<Slice> before, List<Slice> after) {
        int kept = 0;
        for (Slice row : before) {
            if (kept < after.size() && row.equals(after.get(kept))) {
                kept++;
            } else {
                addAll(table, slice, -1, row);
            }
        }
        Check.that(kept == after.size(), "a bundle has gained %d rows", after.size() - kept);
    }

    private void gather(int table, int slice, int count, RowBuilder row) {
        gathered[table * selection.slices() + slice].add(count, row);
        byteSize += row.length();
    }

    private static Padding paddingOf(Selection.TableColumns table) {
        return Arrays.stream(table.columns())
                        .allMatch(column -> column < table.padding().firstWidth())
                ? Padding.NONE
                : table.padding();
    }

    private RowBuilder project(int table, Slice row, RowBuilder out) {
        Selection.TableColumns wanted = selection.tables().get(table);
        Slice whole = paddings[table].apply(row, padded);
        return reader.wrapFirst(whole.data(), whole.offset(), whole.length(), widths[table])
                .project(wanted.columns(), out.clear());
    }
}
