package io.freshet.dataflow.operator.window;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.batch.Sizes;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.DeferringOperator;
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
import org.jspecify.annotations.Nullable;

/**
 * d(w(A)) = w(S + dA) − w(S), where S is a segment of the partition that is wide enough. It covers the neighbours for
 * bounded frames, and all of the partition for frames to the end. For ranks and frames from the start it goes on until the changes in it cancel, or the partition ends.
 */
public final class WindowOperator extends DeferringOperator {
    private static final int ROWS = 0;
    private static final int PEER_GROUPS = 1;
    private static final int CHANGES = 2;
    private static final int DIRTY = 3;

    /** The rows that have changed since the partition was last summed up. This and the next are kept only if changes may cancel. */
    private static final int UNSUMMED = 4;

    private static final int PREFIXES = 5;

    /** With fewer rows after a change, visiting them all is as quick as finding out where it cancels. */
    private static final int FEW_ROWS = Sizes.of(64, 2);

    /** A partition is summed up again after so many changes, so that no small step has to do all of it. */
    private static final int MOST_UNSUMMED = Sizes.of(1024, 8);

    private static final int FIRST_FLANK = Sizes.of(4, 1);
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
    private final @Nullable Prefixes prefixes;
    private final ByteArrayList segmentStart = new ByteArrayList();
    private final ByteArrayList key = new ByteArrayList();
    private final ByteArrayList first = new ByteArrayList();
    private final ByteArrayList last = new ByteArrayList();
    private final RowBuilder row = new RowBuilder();

    /** {@code onlyGrows} says that the input comes once, so that nothing need be kept for later changes. */
    public WindowOperator(
            Op.Window window, List<SqlType> types, boolean onlyGrows, Columns columns, Workspace workspace) {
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
        boolean mayCancel = shape.mayCancel() && !onlyGrows;
        this.partitions = workspace.store().table(mayCancel ? PREFIXES + Prefixes.WORDS : DIRTY + 1);
        this.dirty = new Touched(partitions, DIRTY, workspace.store());
        this.rows = workspace.store().sortedBag();
        this.pending = workspace.store().sortedBag();
        this.inRows = rows.cursor();
        this.inPending = pending.cursor();
        this.changes = workspace.store().tally();
        this.prefixes = mayCancel ? new Prefixes(shape, partitions, PREFIXES, rows, workspace.store(), memory) : null;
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
        boolean local = prefixes != null || (!shape.looksBackToStart() && !shape.looksAheadToEnd());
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

    /** Applies the changes from {@link #first} to {@link #last} or beyond, and returns the number of rows that it visited. */
    private int applyCore(int partition) {
        Core core = new Core(partition);
        if (prefixes == null) {
            return applyWidely(core);
        }
        int visited = applyUntilCancelled(core, prefixes);
        long left = partitions.word(partition, ROWS);
        prefixes.changed(partition, first, last, left);
        if (left > FEW_ROWS
                && partitions.addWord(partition, UNSUMMED, core.current.rows().size()) > MOST_UNSUMMED) {
            partitions.setWord(partition, UNSUMMED, 0);
            var _ = prefixes.before(partition, TreeKeys.start(new ByteArrayList(), core.id + 1));
        }
        return visited;
    }

    private int applyWidely(Core core) {
        boolean toEnd = shape.looksBackToStart() || shape.looksAheadToEnd();
        for (int flank = FIRST_FLANK; ; flank *= 4) {
            Stretch before = Stretch.before(
                    inRows, core.id, first, shape.looksAheadToEnd() ? Integer.MAX_VALUE : flank, segmentStart, memory);
            Stretch after = Stretch.after(inRows, core.id, last, toEnd ? Integer.MAX_VALUE : flank, memory);
            Segment old = new Segment(shape, before, core.old, after, memory);
            Segment current = new Segment(shape, before, core.current, after, memory);
            if (old.isWideEnough(false) && current.isWideEnough(false)) {
                long rowsBefore = partitions.word(core.partition, ROWS) - old.size();
                long groupsBefore = partitions.word(core.partition, PEER_GROUPS) - old.peerGroups();
                functions.compare(core.id, prefix(core.partition, rowsBefore, groupsBefore), old, current, changes);
                return replaced(core.partition, old, current);
            }
        }
    }

    /** Stretches the core, over more rows and whatever changes lie among them, until it is seen to affect no row further on. */
    private int applyUntilCancelled(Core core, Prefixes known) {
        int flank = FIRST_FLANK;
        Summary summary = null;
        for (long reach = 4L * FIRST_FLANK; seekAfterLast(core.id, FEW_ROWS); ) {
            if (!shape.countsRows() || core.old.copies() == core.current.copies()) {
                Stretch before = Stretch.before(inRows, core.id, first, flank, segmentStart, memory);
                Stretch after = Stretch.after(inRows, core.id, last, flank, memory);
                Segment old = new Segment(shape, before, core.old, after, memory);
                Segment current = new Segment(shape, before, core.current, after, memory);
                if (!old.isWideEnough(true) || !current.isWideEnough(true)) {
                    flank *= 4;
                    summary = null;
                    continue;
                }
                if (summary == null) {
                    summary = before.cut() ? known.before(core.partition, segmentStart) : new Summary(shape);
                }
                if (functions.cancels(summary, old, current)) {
                    Functions.Prefix prefix =
                            prefix(core.partition, summary.rows(), summary.peerGroupsBefore(old.rows(), 0));
                    functions.compareWithin(core.id, prefix, summary, old, current, changes);
                    return replaced(core.partition, old, current);
                }
            }
            core.stretchBy(reach);
            reach *= 2;
        }
        core.stretchBy(Long.MAX_VALUE);
        return applyWidely(core);
    }

    /** Moves {@link #inRows} so many entries on from {@link #last}, if the partition has that many. */
    private boolean seekAfterLast(int id, long entries) {
        boolean more = inRows.seek(Stretch.successorOf(last)) && inRows.prefix() == id;
        for (long seen = 1; more && seen < entries; seen++) {
            more = inRows.next() && inRows.prefix() == id;
        }
        return more;
    }

    private int replaced(int partition, Segment old, Segment current) {
        partitions.addWord(partition, ROWS, current.size() - old.size());
        partitions.addWord(partition, PEER_GROUPS, current.peerGroups() - old.peerGroups());
        return current.size();
    }

    /** The rows from {@link #first} to {@link #last}, without and with their pending changes, which are applied as they are taken in. */
    private final class Core {
        final int partition;
        final int id;
        Stretch old;
        Stretch current;

        Core(int partition) {
            this.partition = partition;
            this.id = partitions.id(partition);
            this.old = Stretch.between(inRows, first, last, memory);
            movePending(first);
            this.current = Stretch.between(inRows, first, last, memory);
        }

        /** Moves its end on by so many of the old entries, or past every row and change of the partition. */
        void stretchBy(long entries) {
            ByteArrayList from = Stretch.successorOf(last);
            if (entries < Long.MAX_VALUE && seekAfterLast(id, entries)) {
                inRows.copyKey(last);
            } else {
                TreeKeys.start(last, id + 1);
            }
            Stretch added = Stretch.between(inRows, from, last, memory);
            old = old.followedBy(added);
            current = current.followedBy(movePending(from) ? Stretch.between(inRows, from, last, memory) : added);
        }
    }

    /** Applies the pending changes from this key to {@link #last}, and says whether there were any. */
    private boolean movePending(ByteArrayList from) {
        boolean moved = false;
        for (; inPending.seek(from); moved = true) {
            inPending.copyKey(key);
            if (Stretch.compare(key, last) > 0) {
                break;
            }
            long diff = inPending.count();
            rows.add(key, diff);
            pending.add(key, -diff);
        }
        return moved;
    }

    private Functions.Prefix prefix(int partition, long rowsBefore, long peerGroupsBefore) {
        Map<WindowFunction.Pick, Datum> picked = new HashMap<>();
        return new Functions.Prefix(
                rowsBefore,
                peerGroupsBefore,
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
