package io.freshet.mirror.contents;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.plan.read.Stretch;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;

/** The key of an automatic index: four bytes of a hash, which other values may share. */
record HashedKey(KeyColumns columns) implements IndexKey {
    @Override
    public Encoder newEncoder() {
        RowBuilder scratch = new RowBuilder();
        return (row, offset, out) -> append(columns.keyOf(row, offset, scratch), out);
    }

    @Override
    public boolean isHashed() {
        return true;
    }

    static Stretch stretchOf(Slice key) {
        ByteArrayList bytes = new ByteArrayList(Integer.BYTES);
        append(key, bytes);
        return Stretch.startingWith(bytes.elements());
    }

    private static void append(Slice key, ByteArrayList out) {
        long place = key.place();
        for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
            out.add((byte) (place >>> shift));
        }
    }
}
