package io.freshet.dataflow.operator;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * A {@link TopKOperator top-k} whose k is small: d(top(A)) = top(A + dA) − top(A). The shown rows are among their partition's {@link Heads head}, so
 * a change costs a search of that, or one descent of the tree. They are noted when a step first changes them, and compared at the flush.
 */
public final class FirstFewOperator extends HoldingOperator {
    private static final int MOST_SHOWN = 32;
    private static final int LIMIT = Heads.WORDS;
    private static final int DIRTY = LIMIT + 1;

    private final int tagColumn;
    private final int[] limits;
    private final TopRows shape;
    private final Consumer<Chunk> target;
    private final KeyedTable partitions;
    private final Heads heads;
    private final Touched dirty;
    private final IntConsumer touch = this::touch;
    private final ByteArrayList key = new ByteArrayList();
    private final RowBuilder cells = new RowBuilder();
    private final Shown before = new Shown();
    private final Shown after = new Shown();

    /** {@code onlyGrows} says that no row of the input is ever taken back. */
    public FirstFewOperator(
            Op.TopK top, List<SqlType> inputTypes, boolean onlyGrows, Columns columns, Workspace workspace) {
        this.tagColumn = top.tagColumn();
        this.limits = top.limits().stream().mapToInt(Long::intValue).toArray();
        this.shape = TopRows.of(top, inputTypes, columns);
        this.target = workspace.checked(this::emit);
        this.partitions = workspace.store().table(DIRTY + 1);
        this.heads = new Heads(partitions, !onlyGrows, workspace.store());
        this.dirty = new Touched(partitions, DIRTY, workspace.store());
    }

    public static boolean suits(Op.TopK top) {
        return top.limits().stream().allMatch(limit -> limit > 0 && limit <= MOST_SHOWN);
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = shape.sieve().apply(changes, scratch);
            PackedRows keys = shape.partition().pack(chunk, scratch);
            int[] entries = scratch.entries;
            partitions.makeRoom();
            partitions.prefetch(keys.hashes(), chunk.size());
            for (int row = 0; row < chunk.size(); row++) {
                entries[row] = partitions.findOrAdd(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row));
            }
            heads.prefetch(entries, chunk.size());
            for (int row = 0; row < chunk.size(); row++) {
                shape.order().write(0, chunk, row, key);
                if (!heads.addToTail(entries[row], key, chunk.diffs()[row])) {
                    int limit = limits[Recipients.tagOf(chunk, tagColumn, row)];
                    partitions.setWord(entries[row], LIMIT, limit);
                    heads.addToHead(entries[row], key, chunk.diffs()[row], limit, touch);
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
            ChunkWriter output = scratch.writer(shape.layout(), target);
            for (int partition = dirty.take(); partition != StateStore.NONE; partition = dirty.take()) {
                int limit = (int) partitions.word(partition, LIMIT);
                heads.refill(partition, limit);
                heads.copyFirst(partition, limit, cells.clear());
                if (heads.isEmpty(partition)) {
                    partitions.remove(partition);
                }
                before.read(dirty.noteData(), dirty.noteStart(), limit);
                after.read(cells.data(), 0, limit);
                if (shape.numbered()) {
                    writeByPlace(output);
                } else {
                    before.writeThoseNotIn(after, -1, output);
                    after.writeThoseNotIn(before, 1, output);
                }
            }
            output.flush();
        }
    }

    private void touch(int partition) {
        if (!dirty.has(partition)) {
            heads.copyFirst(partition, (int) partitions.word(partition, LIMIT), dirty.notes());
            dirty.add(partition);
        }
    }

    private void writeByPlace(ChunkWriter output) {
        for (int place = 0; place < Math.max(before.size, after.size); place++) {
            if (place >= before.size || place >= after.size || before.compare(place, after, place) != 0) {
                if (place < before.size) {
                    before.write(place, -1, output).addWord(place + 1L);
                }
                if (place < after.size) {
                    after.write(place, 1, output).addWord(place + 1L);
                }
            }
        }
    }

    /** Where the keys of a partition's shown rows lie, one for each copy. */
    private static final class Shown {
        private final int[] starts = new int[MOST_SHOWN];
        private final int[] ends = new int[MOST_SHOWN];
        private byte[] data = ByteArrays.EMPTY_ARRAY;
        private int size;

        void read(byte[] cells, int at, int limit) {
            data = cells;
            size = 0;
            for (int cell = RowFormat.payloadOffset(cells, at), end = RowFormat.skip(cells, at); cell < end; ) {
                long copies = RowFormat.word(cells, cell);
                int key = RowFormat.payloadOffset(cells, RowFormat.skip(cells, cell));
                cell = Heads.after(cells, cell);
                for (; copies > 0 && size < limit; copies--) {
                    starts[size] = key;
                    ends[size++] = cell;
                }
            }
        }

        int compare(int place, Shown other, int otherPlace) {
            return Arrays.compareUnsigned(
                    data, starts[place], ends[place], other.data, other.starts[otherPlace], other.ends[otherPlace]);
        }

        void writeThoseNotIn(Shown other, long diff, ChunkWriter output) {
            for (int place = 0, otherPlace = 0; place < size; ) {
                int order = otherPlace < other.size ? compare(place, other, otherPlace) : -1;
                if (order < 0) {
                    write(place, diff, output);
                }
                place += order <= 0 ? 1 : 0;
                otherPlace += order >= 0 ? 1 : 0;
            }
        }

        RowBuilder write(int place, long diff, ChunkWriter output) {
            int length = TreeKeys.rowLengthBefore(data, ends[place]);
            return output.addRow(diff).addEncoded(data, ends[place] - Integer.BYTES - length, length);
        }
    }
}
