package io.freshet.dataflow.operator;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.SqlType;
import io.freshet.plan.SortKey;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A {@link TopKOperator top-k} whose k is small: d(top(A)) = top(A + dA) − top(A). The shown rows are among their partition's {@link Heads head}, so
 * a change costs a search of that, or one descent of the tree. They are noted when a step first changes them, and compared at the flush.
 */
public final class FirstFewOperator extends DeferringOperator {
    private static final int MOST_SHOWN = 32;
    private static final int DIRTY = Heads.WORDS;

    private final int tagColumn;
    private final int[] limits;
    private final boolean numbered;
    private final Sieve sieve;

    /** The partition's columns, and then those of a stored row. */
    private final Packing packing;

    private final Layout layout;
    private final EncodedOrder order;
    private final Consumer<Chunk> target;
    private final KeyedTable partitions;
    private final Heads heads;
    private final Touched dirty;
    private final IntConsumer touch = this::touch;
    private final Shown before = new Shown();
    private final Shown after = new Shown();

    /** {@code onlyGrows} says that no row of the input is ever taken back. */
    public FirstFewOperator(
            Op.TopK top, List<SqlType> inputTypes, boolean onlyGrows, Columns columns, Workspace workspace) {
        int[] given = TopRows.storedOf(top, columns);
        List<SortKey> keys = RowOrder.keysOf(inputTypes, given, top.partition(), top.order(), top.ties()).stream()
                .filter(key -> !top.partition().contains(key.column()))
                .toList();
        List<Integer> stored = Stream.concat(
                        IntStream.of(given).boxed(), keys.stream().map(SortKey::column))
                .filter(column -> !top.partition().contains(column))
                .distinct()
                .toList();
        int[] packed = Columns.toArray(
                Stream.concat(top.partition().stream(), stored.stream()).toList());
        this.tagColumn = top.tagColumn();
        this.limits = top.limits().stream().mapToInt(Long::intValue).toArray();
        this.numbered = TopRows.isNumbered(top, columns);
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(packed, top.partition().size());
        this.layout = TopRows.layoutOf(top, IntStream.of(packed), columns);
        this.order = new EncodedOrder(inputTypes, stored, keys);
        this.target = workspace.checked(this::emit);
        this.partitions = workspace.store().table(DIRTY + 1);
        this.heads = new Heads(partitions, order, !onlyGrows, workspace.store());
        this.dirty = new Touched(partitions, DIRTY, workspace.store());
    }

    public static boolean suits(Op.TopK top) {
        return top.limits().stream().allMatch(limit -> limit > 0 && limit <= MOST_SHOWN);
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            PackedRows rows = packing.pack(chunk, scratch);
            int[] entries = scratch.entries;
            partitions.makeRoom();
            partitions.prefetch(rows.hashes(), chunk.size());
            for (int row = 0; row < chunk.size(); row++) {
                entries[row] = row > 0 && rows.sameKey(row - 1, row)
                        ? entries[row - 1]
                        : partitions.findOrAdd(rows.data(), rows.start(row), rows.keyLength(row), rows.hash(row));
            }
            heads.prefetch(entries, chunk.size());
            for (int row = 0; row < chunk.size(); row++) {
                heads.add(
                        entries[row],
                        rows.data(),
                        rows.start(row) + rows.keyLength(row),
                        rows.length(row) - rows.keyLength(row),
                        chunk.diffs()[row],
                        limits[Recipients.tagOf(chunk, tagColumn, row)],
                        touch);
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
                int limit = heads.limit(partition);
                heads.refill(partition);
                before.read(dirty.noteData(), dirty.noteStart(), dirty.noteEnd(), limit);
                after.read(heads.page(), heads.start(), heads.endOfFirst(limit), limit);
                if (numbered || limit == 1) {
                    writeByPlace(partition, output);
                } else {
                    writeMissing(partition, before, after, -1, output);
                    writeMissing(partition, after, before, 1, output);
                }
                if (after.size == 0) {
                    partitions.remove(partition);
                }
            }
            output.flush();
        }
    }

    private void touch(int partition) {
        if (!dirty.has(partition)) {
            dirty.notes()
                    .addEncoded(heads.page(), heads.start(), heads.endOfFirst(heads.limit(partition)) - heads.start());
            dirty.add(partition);
        }
    }

    private void writeByPlace(int partition, ChunkWriter output) {
        for (int place = 0; place < Math.max(before.size, after.size); place++) {
            if (place >= before.size || place >= after.size || !before.isSame(place, after, place)) {
                output.keepTogether();
                if (place < before.size) {
                    write(partition, before, place, -1, output);
                }
                if (place < after.size) {
                    write(partition, after, place, 1, output);
                }
            }
        }
    }

    /** Writes the rows that the others lack. */
    private void writeMissing(int partition, Shown rows, Shown others, long diff, ChunkWriter output) {
        for (int place = 0, other = 0; place < rows.size; ) {
            int sign = other == others.size
                    ? -1
                    : rows.isSame(place, others, other)
                            ? 0
                            : order.compare(
                                    rows.data,
                                    rows.cells[place],
                                    others.data,
                                    others.start(other),
                                    others.length(other));
            if (sign < 0) {
                write(partition, rows, place, diff, output);
            }
            place += sign <= 0 ? 1 : 0;
            other += sign >= 0 ? 1 : 0;
        }
    }

    private void write(int partition, Shown rows, int place, long diff, ChunkWriter output) {
        RowBuilder row = output.addRow(diff);
        partitions.appendKey(partition, row);
        row.addEncoded(rows.data, rows.start(place), rows.length(place));
        if (numbered) {
            row.addWord(place + 1L);
        }
    }

    /** Where the cells of a partition's shown rows lie, one for each copy. */
    private static final class Shown {
        private final int[] cells = new int[MOST_SHOWN];
        private byte[] data = ByteArrays.EMPTY_ARRAY;
        private int size;

        void read(byte[] head, int start, int end, int limit) {
            data = head;
            size = 0;
            for (int cell = start; cell < end; cell = Heads.after(head, cell, end)) {
                for (long copies = Heads.countOf(head, cell, end); copies > 0 && size < limit; copies--) {
                    cells[size++] = cell;
                }
            }
        }

        int start(int place) {
            return RowFormat.payloadOffset(data, cells[place]);
        }

        int length(int place) {
            return RowFormat.payloadLength(data, cells[place]);
        }

        boolean isSame(int place, Shown other, int otherPlace) {
            return length(place) == other.length(otherPlace)
                    && Bytes.equal(data, start(place), other.data, other.start(otherPlace), length(place));
        }
    }
}
