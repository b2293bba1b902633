package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The first k rows of each partition: d(top(A)) = top(A + dA) − top(A).
 *
 * <p>All rows are kept in order, and so are those now shown. A change after the last shown row only updates the former.
 * Any other is applied to the shown rows at the flush, which then drops or takes rows at their end until k are left. So a
 * change costs O(log n) and, if rows are numbered, a visit to the shown rows that follow it.
 */
public final class TopKOperator extends DeferringOperator {
    private static final int ROWS = 0;
    private static final int SHOWN = 1;
    private static final int LIMIT = 2;
    private static final int DIRTY = 3;

    private final int tagColumn;
    private final long[] limits;
    private final boolean numbered;
    private final Sieve sieve;
    private final Packing packing;
    private final RowOrder order;
    private final Layout layout;
    private final Consumer<Chunk> target;
    private final WorkingMemory memory;

    private final KeyedTable partitions;
    private final Touched dirty;
    private final SortedBag all;
    private final SortedBag shown;
    /** The keys, up to their partition's last shown row, that changed in this step. */
    private final SortedBag touched;

    private final SortedBag.Cursor inAll;
    private final SortedBag.Cursor inShown;
    private final SortedBag.Cursor inTouched;
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList suffixStart = new ByteArrayList();
    private final RowBatch.Builder suffix = RowBatch.builder();

    public TopKOperator(Op.TopK top, List<SqlType> inputTypes, Columns columns, Workspace workspace) {
        this.tagColumn = top.tagColumn();
        this.limits = top.limits().stream().mapToLong(Long::longValue).toArray();
        TopRows shape = TopRows.of(top, inputTypes, columns);
        this.numbered = shape.numbered();
        this.sieve = shape.sieve();
        this.packing = shape.partition();
        this.order = shape.order();
        this.layout = shape.layout();
        this.target = workspace.checked(this::emit);
        this.memory = new WorkingMemory(workspace);
        this.partitions = workspace.store().table(DIRTY + 1);
        this.dirty = new Touched(partitions, DIRTY, workspace.store());
        this.all = workspace.store().sortedBag();
        this.shown = workspace.store().sortedBag();
        this.touched = workspace.store().sortedBag();
        this.inAll = all.cursor();
        this.inShown = shown.cursor();
        this.inTouched = touched.cursor();
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            PackedRows partitionKeys = packing.pack(chunk, scratch);
            partitions.makeRoom();
            partitions.prefetch(partitionKeys.hashes(), chunk.size());
            for (int row = 0; row < chunk.size(); row++) {
                int partition = partitionOf(chunk, partitionKeys, row);
                int id = partitions.id(partition);
                order.write(id, chunk, row, key);
                all.add(key, chunk.diffs()[row]);
                partitions.addWord(partition, ROWS, chunk.diffs()[row]);
                if (partitions.word(partition, SHOWN) > 0 && inShown.seek(key) && inShown.prefix() == id) {
                    touched.add(key, 1);
                }
            }
        }
    }

    @Override
    public void flush() {
        if (dirty.isEmpty()) {
            return;
        }
        try (Scratch scratch = Scratch.take()) {
            ChunkWriter output = scratch.writer(layout, target);
            for (int partition = dirty.take(); partition != StateStore.NONE; partition = dirty.take()) {
                boolean anyTouched = TreeKeys.seekFirst(inTouched, partitions.id(partition), key);
                if (anyTouched || missing(partition) > 0) {
                    try (memory) {
                        refresh(output, partition, anyTouched);
                    }
                }
                if (partitions.word(partition, ROWS) == 0) {
                    partitions.remove(partition);
                }
            }
            output.flush();
        }
    }

    private int partitionOf(Chunk chunk, PackedRows partitionKeys, int row) {
        int partition = partitions.findOrAdd(
                partitionKeys.data(), partitionKeys.start(row), partitionKeys.keyLength(row), partitionKeys.hash(row));
        if (!dirty.has(partition)) {
            partitions.setWord(partition, LIMIT, limits[Recipients.tagOf(chunk, tagColumn, row)]);
            dirty.add(partition);
        }
        return partition;
    }

    /** How many more rows should be shown; negative if there are too many. */
    private long missing(int partition) {
        return Math.min(partitions.word(partition, LIMIT), partitions.word(partition, ROWS))
                - partitions.word(partition, SHOWN);
    }

    private void refresh(ChunkWriter output, int partition, boolean anyTouched) {
        if (!numbered) {
            updateShown(output, partition);
            return;
        }
        int id = partitions.id(partition);
        if (anyTouched) {
            inTouched.copyKey(suffixStart);
        } else if (TreeKeys.seekLast(inShown, id, suffixStart)) {
            inShown.copyKey(suffixStart);
        } else {
            TreeKeys.start(suffixStart, id);
        }
        long unaffected = partitions.word(partition, SHOWN) - copySuffix(id);
        RowBatch before = suffix.build();
        updateShown(output, partition);
        copySuffix(id);
        renumber(output, new Places(before), new Places(suffix.build()), unaffected + 1);
    }

    private void updateShown(ChunkWriter output, int partition) {
        int id = partitions.id(partition);
        while (TreeKeys.seekFirst(inTouched, id, key)) {
            inTouched.copyKey(key);
            touched.add(key, -inTouched.count());
            show(output, partition, all.count(key) - shown.count(key));
        }
        while (missing(partition) < 0 && TreeKeys.seekLast(inShown, id, key)) {
            inShown.copyKey(key);
            show(output, partition, Math.max(missing(partition), -inShown.count()));
        }
        if (TreeKeys.seekLast(inShown, id, key)) {
            inShown.copyKey(key);
        } else {
            TreeKeys.start(key, id);
        }
        // The last shown row may have further copies, so the search starts at it rather than after it.
        for (boolean more = inAll.seek(key); more && missing(partition) > 0; more = inAll.next()) {
            inAll.copyKey(key);
            show(output, partition, Math.min(missing(partition), inAll.count() - shown.count(key)));
        }
    }

    /** Shows more or fewer copies of the row in {@link #key}. */
    private void show(ChunkWriter output, int partition, long diff) {
        if (diff == 0) {
            return;
        }
        shown.add(key, diff);
        memory.addedToState(numbered ? key.size() : 0);
        partitions.addWord(partition, SHOWN, diff);
        if (!numbered) {
            output.addRow(diff).addEncoded(key.elements(), TreeKeys.rowOffset(key), TreeKeys.rowLength(key));
        }
    }

    /** Copies the shown rows from {@link #suffixStart} on, and returns their number. */
    private long copySuffix(int id) {
        long rows = 0;
        for (boolean more = inShown.seek(suffixStart); more && inShown.prefix() == id; more = inShown.next()) {
            inShown.copyKey(key);
            memory.addToBuffer(TreeKeys.rowLength(key) + (long) Integer.BYTES);
            TreeKeys.addRow(key, inShown.count(), suffix);
            rows += inShown.count();
        }
        return rows;
    }

    private static void renumber(ChunkWriter output, Places before, Places after, long firstPlace) {
        for (long place = firstPlace; before.present || after.present; ) {
            // Equal rows are passed all at once, since INTERSECT ALL and EXCEPT ALL may number millions of copies.
            boolean same = before.sameRow(after);
            long copies = same ? Math.min(before.copiesLeft, after.copiesLeft) : 1;
            if (!same) {
                before.write(output, -1, place);
                after.write(output, 1, place);
            }
            before.advance(copies);
            after.advance(copies);
            place += copies;
        }
    }

    /** Walks the copies of counted rows. */
    private static final class Places {
        private final RowBatch.Cursor rows;
        private long copiesLeft;
        private boolean present;

        Places(RowBatch batch) {
            this.rows = batch.cursor();
            advance(0);
        }

        void advance(long copies) {
            copiesLeft -= copies;
            if (copiesLeft <= 0) {
                present = rows.next();
                copiesLeft = present ? rows.diff() : 0;
            }
        }

        boolean sameRow(Places other) {
            return present
                    && other.present
                    && Arrays.equals(
                            rows.data(),
                            rows.offset(),
                            rows.offset() + rows.length(),
                            other.rows.data(),
                            other.rows.offset(),
                            other.rows.offset() + other.rows.length());
        }

        void write(ChunkWriter output, long diff, long place) {
            if (present) {
                RowBuilder row = output.addRow(diff);
                row.addEncoded(rows.data(), rows.offset(), rows.length()).addWord(place);
            }
        }
    }
}
