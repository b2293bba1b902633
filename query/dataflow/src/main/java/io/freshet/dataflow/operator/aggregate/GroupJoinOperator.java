package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.Bytes;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.DeferringOperator;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.plan.JoinKind;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An aggregate and its join with rows that are unique on its keys. A key's entry has both its group and its row, and gives one joined row at most. As in an
 * {@link AggregateOperator}, that is noted when a step first touches the entry, and the pair is given at the flush.
 */
public final class GroupJoinOperator extends DeferringOperator {
    /**
     * One side of the join.
     *
     * @param packing the key first
     * @param unmatchable the columns in which a NULL makes a row of no use
     * @param unique the columns that tell its rows apart, unless one has an ERROR. A sentry has then failed the view.
     * @param isKept whether it is given without a match
     * @param keyColumns how many of its key's columns are given: all, or none if nothing reads them
     * @param places where those and its other values go
     */
    private record Side(
            Sieve sieve,
            Packing packing,
            int[] unmatchable,
            int[] unique,
            boolean isKept,
            int keyColumns,
            int[] places) {}

    private final Side grouped;
    private final Side joined;
    private final int groupedSide;
    private final Groups groups;
    private final SoleRows rows;
    private final KeyedTable table;
    private final Layout layout;
    private final Consumer<Chunk> target;

    /** The note of an entry that gave a row is a NULL, which tells it from one that didn't, and that row. */
    private final Touched touched;

    private final RowBuilder newRow = new RowBuilder();

    public GroupJoinOperator(Node node, Op.GroupJoin op, Columns columns, Workspace workspace) {
        Op.Aggregate aggregate = op.aggregate();
        int keyCount = aggregate.keys().size();
        int leftWidth = node.unfused().input().width();
        int groupsAt = op.side() * leftWidth;
        int rowsAt = leftWidth - groupsAt;
        List<Integer> rowKeys = IntStream.range(0, keyCount)
                .mapToObj(key -> op.join()
                        .columns(1 - op.side())
                        .get(op.join().columns(op.side()).indexOf(key)))
                .toList();
        List<Integer> liveFolds = IntStream.range(0, aggregate.folds().size())
                .filter(fold -> columns.live().get(groupsAt + keyCount + fold))
                .boxed()
                .toList();
        List<Integer> stored = columns.read().get(1 - op.side()).stream()
                .boxed()
                .filter(column -> !rowKeys.contains(column))
                .toList();
        this.groupedSide = op.side();
        this.grouped = side(
                op,
                op.side(),
                aggregate.keys(),
                IntStream.range(0, keyCount).map(key -> groupsAt + key),
                liveFolds.stream().mapToInt(fold -> groupsAt + keyCount + fold),
                columns);
        this.joined = side(
                op,
                1 - op.side(),
                Stream.concat(rowKeys.stream(), stored.stream()).toList(),
                rowKeys.stream().mapToInt(key -> rowsAt + key),
                stored.stream().mapToInt(column -> rowsAt + column),
                columns);
        this.groups = new Groups(
                liveFolds.stream().map(aggregate.folds()::get).toList(),
                node.inputs().get(op.side()).types(),
                false,
                SoleRows.WORDS,
                workspace.store());
        this.table = groups.table();
        this.rows = new SoleRows(table, Groups.DIRTY + 1, stored.size());
        this.touched = new Touched(table, Groups.DIRTY, workspace.store());
        this.layout = new Layout(
                columns.width(),
                IntStream.concat(IntStream.of(grouped.places), IntStream.of(joined.places))
                        .toArray());
        this.target = workspace.checked(this::emit);
    }

    private static Side side(
            Op.GroupJoin op,
            int side,
            List<Integer> packed,
            IntStream keyPlaces,
            IntStream otherPlaces,
            Columns columns) {
        boolean isKept = side == 0 && op.join().kind() == JoinKind.LEFT;
        int[] unmatchable = op.join().keys().stream()
                .filter(key -> !isKept && !key.nullsMatch())
                .mapToInt(key -> packed.get(op.side() == 0 ? key.left() : key.right()))
                .toArray();
        int[] keys = keyPlaces
                .map(place -> columns.live().get(place) ? place : Layout.SKIP)
                .toArray();
        int keyColumns = IntStream.of(keys).allMatch(place -> place == Layout.SKIP) ? 0 : keys.length;
        return new Side(
                new Sieve(columns.read().get(side).stream().toArray()),
                new Packing(Columns.toArray(packed), keys.length),
                unmatchable,
                side == op.side() ? new int[0] : Columns.toArray(packed.subList(0, keys.length)),
                isKept,
                keyColumns,
                IntStream.concat(IntStream.of(keys).limit(keyColumns), otherPlaces)
                        .toArray());
    }

    /** What takes the changes of the join's left side (0) or its right. */
    public Operator input(int side) {
        return new Operator() {
            @Override
            public void accept(Chunk changes) {
                GroupJoinOperator.this.unlessStopped(() -> take(changes, side == groupedSide));
            }
        };
    }

    @Override
    public void accept(Chunk changes) {
        throw new IllegalStateException("a join takes its changes from its two inputs");
    }

    @Override
    public void flush() {
        if (touched.isEmpty()) {
            return;
        }
        try (Scratch scratch = Scratch.take()) {
            ChunkWriter output = scratch.writer(layout, target);
            for (int entry = touched.take(); entry != StateStore.NONE; entry = touched.take()) {
                settle(output, entry, touched.noteData(), touched.noteStart(), touched.noteEnd() - touched.noteStart());
            }
            output.flush();
        }
    }

    private void take(Chunk changes, boolean isGrouped) {
        Side side = isGrouped ? grouped : joined;
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = matchable(side.sieve.apply(changes, scratch), side, scratch.rows);
            if (chunk.size() == 0) {
                return;
            }
            PackedRows packed = side.packing.pack(chunk, scratch);
            int[] entries = scratch.entries;
            groups.find(packed, chunk.size(), entries, touched, entry -> appendRow(entry, touched.notes()));
            if (isGrouped) {
                groups.add(entries, chunk);
            } else {
                for (int row = 0; row < chunk.size(); row++) {
                    rows.add(entries[row], packed, row, chunk.diffs()[row]);
                }
            }
        }
    }

    private static Chunk matchable(Chunk chunk, Side side, int[] kept) {
        int count = 0;
        for (int row = 0; row < chunk.size(); row++) {
            boolean isOfNoUse = false;
            for (int column : side.unmatchable) {
                isOfNoUse |= chunk.vector(column).isNull(row);
            }
            for (int column : side.unique) {
                isOfNoUse |= chunk.vector(column).isError(row);
            }
            kept[count] = row;
            count += isOfNoUse ? 0 : 1;
        }
        return chunk.select(kept, count);
    }

    private void settle(ChunkWriter output, int entry, byte[] old, int oldStart, int oldLength) {
        appendRow(entry, newRow.clear());
        if (oldLength != newRow.length() || !Bytes.equal(old, oldStart, newRow.data(), 0, oldLength)) {
            output.keepTogether();
            if (oldLength > 0) {
                output.addRow(-1).addEncoded(old, oldStart + 1, oldLength - 1);
            }
            if (newRow.length() > 0) {
                output.addRow(1).addEncoded(newRow.data(), 1, newRow.length() - 1);
            }
        }
        if (!rows.has(entry)) {
            rows.release(entry);
            groups.removeIfEmpty(entry);
        }
    }

    /** Appends a NULL and the entry's joined row, if it has one. */
    private void appendRow(int entry, RowBuilder out) {
        boolean hasGroup = table.word(entry, Groups.ROWS) != 0;
        boolean hasRow = rows.has(entry);
        if (hasGroup ? hasRow || grouped.isKept : hasRow && joined.isKept) {
            out.addNull();
            if (appendKeyOrNulls(entry, grouped, hasGroup, out)) {
                groups.appendResults(entry, out);
            }
            if (appendKeyOrNulls(entry, joined, hasRow, out)) {
                rows.append(entry, out);
            }
        }
    }

    private boolean appendKeyOrNulls(int entry, Side side, boolean isThere, RowBuilder out) {
        if (isThere && side.keyColumns > 0) {
            table.appendKey(entry, out);
        }
        for (int i = 0; !isThere && i < side.places.length; i++) {
            out.addNull();
        }
        return isThere;
    }
}
