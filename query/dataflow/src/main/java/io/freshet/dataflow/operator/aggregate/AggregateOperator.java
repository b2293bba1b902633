package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.DeferringOperator;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.SqlType;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * For each group g that dA touches, the change is result(g, A + dA) − result(g, A), where an empty group has no result.
 * The old result is noted when a step first touches the group, and the pair is given at the flush.
 */
public final class AggregateOperator extends DeferringOperator {
    private final Sieve sieve;
    private final Packing packing;
    private final Groups groups;
    private final KeyedTable table;
    private final Layout layout;
    private final Consumer<Chunk> target;

    /** The note of a group that existed is a NULL, which tells it from one that didn't, and its old results. */
    private final Touched touched;

    private final IntConsumer note = this::note;
    private final RowBuilder newResults = new RowBuilder();

    /** {@code onlyGrows} says that no row of the input is ever taken back. */
    public AggregateOperator(
            Op.Aggregate aggregate, List<SqlType> inputTypes, boolean onlyGrows, Columns columns, Workspace workspace) {
        int keyCount = aggregate.keys().size();
        int[] liveFolds = columns.live().stream().filter(c -> c >= keyCount).toArray();
        List<Fold> folds = IntStream.of(liveFolds)
                .mapToObj(column -> aggregate.folds().get(column - keyCount))
                .toList();
        int[] places = IntStream.concat(
                        IntStream.range(0, keyCount).map(c -> columns.live().get(c) ? c : Layout.SKIP),
                        IntStream.of(liveFolds))
                .toArray();
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(Columns.toArray(aggregate.keys()));
        this.groups = new Groups(folds, inputTypes, onlyGrows, workspace.store());
        this.table = groups.table();
        this.touched = new Touched(table, Groups.DIRTY, workspace.store());
        this.layout = new Layout(columns.width(), places);
        this.target = workspace.checked(this::emit);
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            if (chunk.size() == 0) {
                return;
            }
            PackedRows keys = packing.pack(chunk, scratch);
            groups.find(keys, chunk.size(), scratch.entries, touched, note);
            groups.add(scratch.entries, chunk);
        }
    }

    @Override
    public void flush() {
        if (touched.isEmpty()) {
            return;
        }
        try (Scratch scratch = Scratch.take()) {
            ChunkWriter output = scratch.writer(layout, target);
            for (int group = touched.take(); group != StateStore.NONE; group = touched.take()) {
                settle(output, group, touched.noteData(), touched.noteStart() + 1, touched.noteEnd());
            }
            output.flush();
        }
    }

    private void note(int group) {
        if (table.word(group, Groups.ROWS) != 0) {
            groups.appendResults(group, touched.notes().addNull());
        }
    }

    private void settle(ChunkWriter output, int group, byte[] oldResults, int oldStart, int oldEnd) {
        boolean existed = oldStart <= oldEnd;
        boolean exists = table.word(group, Groups.ROWS) != 0;
        if (exists) {
            groups.appendResults(group, newResults.clear());
        }
        boolean unchanged = existed
                && exists
                && Arrays.equals(oldResults, oldStart, oldEnd, newResults.data(), 0, newResults.length());
        output.keepTogether();
        if (existed && !unchanged) {
            write(output, group, -1, oldResults, oldStart, oldEnd);
        }
        if (exists && !unchanged) {
            write(output, group, 1, newResults.data(), 0, newResults.length());
        }
        groups.removeIfEmpty(group);
    }

    private void write(ChunkWriter output, int group, long diff, byte[] results, int start, int end) {
        RowBuilder row = output.addRow(diff);
        table.appendKey(group, row);
        row.addEncoded(results, start, end - start);
    }
}
