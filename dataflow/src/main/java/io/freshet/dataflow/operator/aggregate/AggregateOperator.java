package io.freshet.dataflow.operator.aggregate;

import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.Operator;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.expr.SqlType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * For each group g that dA touches, the change is result(g, A + dA) − result(g, A), where an empty group has no result.
 * The old result is noted when a step first touches the group, and the pair is given at the flush.
 */
public final class AggregateOperator extends Operator {
    private static final int KEPT_CAPACITY = 1 << 14;
    /** The end of the old results of a group that didn't exist. */
    private static final int ABSENT = -1;

    private final Sieve sieve;
    private final PackedRows keys;
    private final Groups groups;
    private final KeyedTable table;
    private final ChunkWriter output;
    private final int[] groupOfRow = new int[Chunk.CAPACITY];

    private final IntArrayList dirty = new IntArrayList();
    private final IntArrayList oldResultEnds = new IntArrayList();
    private RowBuilder oldResults = new RowBuilder();
    private final RowBuilder newResults = new RowBuilder();

    public AggregateOperator(Op.Aggregate aggregate, List<SqlType> inputTypes, Columns columns, Workspace workspace) {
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
        this.keys = new PackedRows(Columns.toArray(aggregate.keys()));
        this.groups = new Groups(folds, inputTypes, workspace.store());
        this.table = groups.table();
        this.output = workspace.writer(new Layout(columns.width(), places), this::emit);
    }

    @Override
    public void accept(Chunk changes) {
        Chunk chunk = sieve.apply(changes);
        if (chunk.size() == 0) {
            return;
        }
        keys.pack(chunk);
        table.prefetch(keys.hashes(), chunk.size());
        for (int row = 0; row < chunk.size(); row++) {
            int group = table.findOrAdd(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row));
            if (table.word(group, Groups.DIRTY) == 0) {
                touch(group);
            }
            groupOfRow[row] = group;
        }
        groups.add(groupOfRow, chunk);
    }

    @Override
    public void flush() {
        if (dirty.isEmpty()) {
            return;
        }
        int start = 0;
        for (int i = 0; i < dirty.size(); i++) {
            int end = oldResultEnds.getInt(i);
            settle(dirty.getInt(i), start, end);
            start = Math.max(start, end);
        }
        output.flush();
        oldResults = dirty.size() > KEPT_CAPACITY ? new RowBuilder() : oldResults.clear();
        dirty.clear();
        dirty.trim(KEPT_CAPACITY);
        oldResultEnds.clear();
        oldResultEnds.trim(KEPT_CAPACITY);
    }

    private void touch(int group) {
        boolean exists = table.word(group, Groups.ROWS) != 0;
        if (exists) {
            groups.appendResults(group, oldResults);
        }
        table.setWord(group, Groups.DIRTY, 1);
        dirty.add(group);
        oldResultEnds.add(exists ? oldResults.length() : ABSENT);
    }

    private void settle(int group, int oldStart, int oldEnd) {
        boolean existed = oldEnd != ABSENT;
        boolean exists = table.word(group, Groups.ROWS) != 0;
        if (exists) {
            groups.appendResults(group, newResults.clear());
        }
        boolean unchanged = existed
                && exists
                && Arrays.equals(oldResults.data(), oldStart, oldEnd, newResults.data(), 0, newResults.length());
        if (existed && !unchanged) {
            write(group, -1, oldResults.data(), oldStart, oldEnd);
        }
        if (exists && !unchanged) {
            write(group, 1, newResults.data(), 0, newResults.length());
        }
        table.setWord(group, Groups.DIRTY, 0);
        groups.removeIfEmpty(group);
    }

    private void write(int group, long diff, byte[] results, int start, int end) {
        RowBuilder row = output.addRow(diff);
        table.appendKey(group, row);
        row.addEncoded(results, start, end - start);
    }
}
