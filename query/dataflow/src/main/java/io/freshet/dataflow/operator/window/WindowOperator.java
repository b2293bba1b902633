package io.freshet.dataflow.operator.window;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.HoldingOperator;
import io.freshet.dataflow.operator.RowOrder;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.WorkingMemory;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.SortedBag;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * d(w(A)) = w(S + dA) − w(S), where S is a segment of the partition that is wide enough. It covers the neighbours for
 * bounded frames, the rest of the partition for ranks and frames from the start, and all of it for frames to the end.
 */
public final class WindowOperator extends HoldingOperator {
    private static final int ROWS = 0;
    private static final int PEER_GROUPS = 1;
    private static final int CHANGES = 2;
    private static final int DIRTY = 3;

    private static final int FIRST_FLANK = 4;
    /** About the rows that dealing with one change alone costs. */
    private static final int ROWS_PER_CHANGE = 16;

    private final Shape shape;
    private final Functions functions;
    private final Sieve sieve;
    private final Packing packing;
    private final RowOrder order;
    private final ChunkWriter output;
    private final WorkingMemory memory;

    private final KeyedTable partitions;
    private final Touched dirty;
    private final SortedBag rows;
    private final SortedBag pending;
    private final SortedBag.Cursor inRows;
    private final SortedBag.Cursor inPending;
    private final Tally changes;
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList first = new ByteArrayList();
    private final ByteArrayList last = new ByteArrayList();
    private final RowBuilder row = new RowBuilder();

    public WindowOperator(Op.Window window, List<SqlType> types, Columns columns, Workspace workspace) {
        int[] stored = columns.input();
        this.shape = new Shape(window, types, stored);
        this.memory = new WorkingMemory(workspace);
        this.functions = new Functions(window.functions(), types, workspace.store(), memory);
        this.sieve = new Sieve(stored);
        this.packing = new Packing(Columns.toArray(window.partition()));
        this.order = new RowOrder(types, stored, window.partition(), window.order(), window.ties());
        int[] places = IntStream.concat(IntStream.of(stored), IntStream.range(types.size(), columns.width()))
                .map(column -> columns.live().get(column) ? column : Layout.SKIP)
                .toArray();
        this.output = workspace.writer(new Layout(columns.width(), places), this::emit);
        this.partitions = workspace.store().table(DIRTY + 1);
        this.dirty = new Touched(partitions, DIRTY, workspace.store());
        this.rows = workspace.store().sortedBag();
        this.pending = workspace.store().sortedBag();
        this.inRows = rows.cursor();
        this.inPending = pending.cursor();
        this.changes = workspace.store().tally();
    }

    @Override
    public void accept(Chunk input) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(input, scratch);
            PackedRows partitionKeys = packing.pack(chunk, scratch);
            partitions.makeRoom();
            for (int i = 0; i < chunk.size(); i++) {
                if (shape.lacksOrder(chunk, i)) {
                    continue;
                }
                int partition = partitions.findOrAdd(
                        partitionKeys.data(),
                        partitionKeys.start(i),
                        partitionKeys.keyLength(i),
                        partitionKeys.hash(i));
                if (partitions.addWord(partition, CHANGES, 1) == 1) {
                    dirty.add(partition);
                }
                order.write(partitions.id(partition), chunk, i, key);
                pending.add(key, chunk.diffs()[i]);
            }
        }
    }

    @Override
    public void flush() {
        for (int partition = dirty.take(); partition != StateStore.NONE; partition = dirty.take()) {
            refresh(partition);
            for (long diff = changes.take(row); diff != 0; diff = changes.take(row)) {
                output.addRow(diff).addEncoded(row.data(), 0, row.length());
            }
            partitions.setWord(partition, CHANGES, 0);
            if (partitions.word(partition, ROWS) == 0) {
                partitions.remove(partition);
            }
        }
        output.flush();
    }

    /** Takes the changes one at a time, since they may be far apart, until that has cost as much as taking all at once. */
    private void refresh(int partition) {
        boolean local = !shape.looksBackToStart() && !shape.looksAheadToEnd();
        long budget = partitions.word(partition, ROWS) - ROWS_PER_CHANGE * partitions.word(partition, CHANGES);
        int id = partitions.id(partition);
        while (TreeKeys.seekFirst(inPending, id, first)) {
            inPending.copyKey(first);
            if (!local || budget <= 0) {
                TreeKeys.seekLast(inPending, id, last);
            }
            inPending.copyKey(last);
            try (memory) {
                budget -= applyCore(partition);
            }
        }
    }

    /** Applies the changes from {@link #first} to {@link #last}, and returns the number of rows that it visited. */
    private int applyCore(int partition) {
        int id = partitions.id(partition);
        Stretch oldCore = Stretch.between(inRows, first, last, memory);
        movePending();
        Stretch newCore = Stretch.between(inRows, first, last, memory);
        boolean toEnd = shape.looksBackToStart() || shape.looksAheadToEnd();
        for (int flank = FIRST_FLANK; ; flank *= 4) {
            Stretch before =
                    Stretch.before(inRows, id, first, shape.looksAheadToEnd() ? Integer.MAX_VALUE : flank, memory);
            Stretch after = Stretch.after(inRows, id, last, toEnd ? Integer.MAX_VALUE : flank, memory);
            Segment old = new Segment(shape, before, oldCore, after, memory);
            Segment current = new Segment(shape, before, newCore, after, memory);
            if (old.isWideEnough(shape.frames()) && current.isWideEnough(shape.frames())) {
                functions.compare(id, prefix(partition, old), old, current, changes);
                partitions.addWord(partition, ROWS, current.size() - old.size());
                partitions.addWord(partition, PEER_GROUPS, current.peerGroups() - old.peerGroups());
                return current.size();
            }
        }
    }

    private void movePending() {
        while (inPending.seek(first)) {
            inPending.copyKey(key);
            if (Stretch.compare(key, last) > 0) {
                return;
            }
            long diff = inPending.count();
            rows.add(key, diff);
            pending.add(key, -diff);
        }
    }

    private Functions.Prefix prefix(int partition, Segment old) {
        Map<WindowFunction.Pick, Datum> picked = new HashMap<>();
        return new Functions.Prefix(
                partitions.word(partition, ROWS) - old.size(),
                partitions.word(partition, PEER_GROUPS) - old.peerGroups(),
                pick -> picked.computeIfAbsent(pick, _ -> pickFromStart(partition, pick)));
    }

    private Datum pickFromStart(int partition, WindowFunction.Pick pick) {
        TreeKeys.seekFirst(inRows, partitions.id(partition), key);
        for (long passed = inRows.count(); passed < pick.place(); passed += inRows.count()) {
            inRows.next();
        }
        inRows.copyKey(key);
        Chunk found = shape.layout().decode(key.elements(), new int[] {TreeKeys.rowOffset(key)}, new long[0], 1);
        return Datum.of(found.vector(pick.column()), 0);
    }
}
