package io.freshet.dataflow.operator;

import io.freshet.core.Hashing;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.batch.Sieve;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.Datum;
import java.util.List;

/** A join with a fixed table K of views' constants: d(A ⋈ K) = dA ⋈ K. */
public final class LookupOperator extends Operator {
    private static final int FIRST = 0;
    private static final int END = -1;

    private final Sieve sieve;
    private final Packing packing;
    private final int width;
    /** For each key, its first entry plus one. */
    private final KeyedTable firstEntries;
    /** For each entry, the next of the same key, or {@link #END}. */
    private final int[] nextEntries;

    private final Column[] values;

    public LookupOperator(Op.Lookup lookup, Columns columns, Workspace workspace) {
        this.sieve = new Sieve(columns.input());
        this.packing = new Packing(Columns.toArray(lookup.keys()));
        this.width = columns.width();
        this.firstEntries = workspace.store().table(1);
        this.nextEntries = new int[lookup.entries().size()];
        this.values = new Column[lookup.added().size()];
        for (int entry = nextEntries.length - 1; entry >= 0; entry--) {
            byte[] key = Datum.toRow(lookup.entries().get(entry).key());
            int found = firstEntries.findOrAdd(key, 0, key.length, (int) Hashing.hash(key));
            nextEntries[entry] = (int) firstEntries.word(found, FIRST) - 1;
            firstEntries.setWord(found, FIRST, entry + 1L);
        }
        for (int i = 0; i < values.length; i++) {
            values[i] = column(lookup.entries(), i);
        }
    }

    @Override
    public void accept(Chunk changes) {
        try (Scratch scratch = Scratch.take()) {
            Chunk chunk = sieve.apply(changes, scratch);
            PackedRows keys = packing.pack(chunk, scratch);
            int size = 0;
            for (int row = 0; row < chunk.size(); row++) {
                int last = chunk.startsPair(row) && keys.sameKey(row, row + 1) ? row + 1 : row;
                for (int entry = firstEntry(keys, row); entry != END; entry = nextEntries[entry]) {
                    if (size >= Chunk.ROWS) {
                        emitMatches(chunk, scratch, size);
                        size = 0;
                    }
                    for (int matched = row; matched <= last; matched++) {
                        scratch.rows[size] = matched;
                        scratch.entries[size++] = entry;
                    }
                }
                row = last;
            }
            emitMatches(chunk, scratch, size);
        }
    }

    private int firstEntry(PackedRows keys, int row) {
        int found = firstEntries.find(keys.data(), keys.start(row), keys.keyLength(row), keys.hash(row));
        return found == StateStore.NONE ? END : (int) firstEntries.word(found, FIRST) - 1;
    }

    private void emitMatches(Chunk chunk, Scratch scratch, int size) {
        if (size == 0) {
            return;
        }
        Chunk output = chunk.gather(scratch.rows, size, width);
        for (int i = 0; i < values.length; i++) {
            output.columns()[width - values.length + i] = values[i].gather(scratch.entries, size);
        }
        emit(output);
    }

    private static Column column(List<Op.Lookup.Entry> entries, int index) {
        Vector column = new Vector(entries.size());
        for (int entry = 0; entry < entries.size(); entry++) {
            entries.get(entry).values().get(index).setIn(column, entry);
        }
        return Column.of(column);
    }
}
