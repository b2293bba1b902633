package io.freshet.dataflow.operator;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.Vector;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.PackedRows;
import io.freshet.dataflow.batch.Packing;
import io.freshet.dataflow.batch.Scratch;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.state.Blobs;
import io.freshet.dataflow.state.KeyedTable;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import io.freshet.dataflow.state.Touched;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueOrder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.stream.Stream;

/**
 * A threshold's bound for each key. Changes wait for the flush, when each key has one bound at most. Only the very first
 * applies at once, so that a fill under the clock needn't judge its rows twice.
 */
final class Bounds extends DeferringOperator {
    /** @param sortKey nothing for NULL and an ERROR, which are the verdict on every row */
    record Bound(Datum value, ByteArrayList sortKey) {}

    interface Listener {
        void moved(ByteArrayList key, Bound before, Bound after);
    }

    // Blobs of the encoded bound as it stands and, for a key that is changing, as it will be.
    private static final int CURRENT = 0;
    private static final int NEXT = 1;
    private static final int CHANGING = 2;

    private final int keyColumns;
    private final ValueOrder order;
    private final Listener listener;
    private final Bound absent;
    private final Packing packing;
    private final Tally changes;
    private final KeyedTable keys;
    private final Blobs values;
    private final Touched changing;
    private final RowBuilder row = new RowBuilder();
    private final ByteArrayList key = new ByteArrayList();
    private boolean started;

    // The bound that was read last, which without keys is the only one.
    private int lastBlob = StateStore.NONE;
    private Bound last;

    Bounds(Op.Threshold threshold, ValueOrder order, StateStore store, Listener listener) {
        this.keyColumns = threshold.keys().size();
        this.order = order;
        this.listener = listener;
        this.absent = bound(threshold.absent());
        this.last = absent;
        this.packing = new Packing(Columns.toArray(
                Stream.concat(threshold.boundKeys().stream(), Stream.of(0)).toList()));
        this.changes = store.tally();
        store.keep(tape -> started = tape.flag(started));
        this.keys = store.table(CHANGING + 1);
        this.values = keys.blobs(CURRENT, NEXT);
        this.changing = new Touched(keys, CHANGING, store);
        keys.beforeMoves(() -> read(StateStore.NONE));
    }

    /** The bound of a row that starts with its key. */
    Bound of(PackedRows rows, int index) {
        keys.makeRoom();
        int entry = keys.find(rows.data(), rows.start(index), rows.keyLength(index), rows.hash(index));
        return read(entry == StateStore.NONE ? entry : (int) keys.word(entry, CURRENT));
    }

    @Override
    public void accept(Chunk chunk) {
        try (Scratch scratch = Scratch.take()) {
            PackedRows packed = packing.pack(chunk, scratch);
            for (int i = 0; i < chunk.size(); i++) {
                changes.add(packed.data(), packed.start(i), packed.length(i), packed.hash(i), chunk.diffs()[i]);
            }
            if (!started && chunk.size() == 1 && chunk.diffs()[0] == 1) {
                flush();
            }
            started = true;
        }
    }

    @Override
    public void flush() {
        for (long diff = changes.take(row); diff != 0; diff = changes.take(row)) {
            note(diff);
        }
        for (int entry = changing.take(); entry != StateStore.NONE; entry = changing.take()) {
            settle(entry);
        }
    }

    /** Notes a change of the key and bound in {@link #row}. */
    private void note(long diff) {
        int keyLength = 0;
        for (int i = 0; i < keyColumns; i++) {
            keyLength = RowFormat.skip(row.data(), keyLength);
        }
        keys.makeRoom();
        int entry = keys.findOrAdd(row.data(), 0, keyLength, (int) Hashing.hash(row.data(), 0, keyLength));
        if (!changing.has(entry)) {
            changing.add(entry);
        }
        if (diff > 0) {
            keys.setWord(entry, NEXT, values.add(row.data(), keyLength, row.length() - keyLength));
        }
    }

    private void settle(int entry) {
        int current = (int) keys.word(entry, CURRENT);
        int next = (int) keys.word(entry, NEXT);
        keys.appendKey(entry, row.clear());
        key.clear();
        key.addElements(0, row.data(), 0, row.length());
        listener.moved(key, read(current), read(next));
        if (current != StateStore.NONE) {
            values.remove(current);
        }
        keys.setWord(entry, CURRENT, next);
        keys.setWord(entry, NEXT, StateStore.NONE);
        if (next == StateStore.NONE) {
            keys.remove(entry);
        }
    }

    private Bound read(int blob) {
        if (blob != lastBlob) {
            lastBlob = blob;
            last = blob == StateStore.NONE ? absent : bound(Datum.decode(values.get(blob), 0));
        }
        return last;
    }

    Bound bound(Datum value) {
        Vector vector = new Vector(1);
        value.setIn(vector, 0);
        ByteArrayList sortKey = new ByteArrayList();
        if (!vector.isNull(0) && !vector.isError(0)) {
            order.appendSortKey(vector, 0, sortKey);
        }
        return new Bound(value, sortKey);
    }
}
