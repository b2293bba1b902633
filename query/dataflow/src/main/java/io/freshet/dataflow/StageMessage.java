package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * What one range sends another after a stage. It is encoded as a run of self-contained entries, so that messages for the
 * same range can be joined end to end on their way, and one that says nothing is empty.
 *
 * @param unfinished whether the sender knows of changes, anywhere, that this pass won't bring this far
 * @param evicted the places of views that have been given up on, if there is news of that
 */
record StageMessage(boolean unfinished, List<Parcel> parcels, BitSet evicted) {
    /** The entry that stands for {@link #unfinished}. Any other begins with its exchange's number. */
    private static final int UNFINISHED = -1;

    /** An evicted view is one entry: this number less its place. */
    private static final int FIRST_EVICTED = -2;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** Rows for the exchange with this number. */
    record Parcel(int exchange, RowBatch rows) {}

    static StageMessage decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Parcel> parcels = new ArrayList<>();
        boolean unfinished = false;
        BitSet evicted = new BitSet();
        while (in.hasRemaining()) {
            int exchange = in.getInt();
            if (exchange == UNFINISHED) {
                unfinished = true;
            } else if (exchange <= FIRST_EVICTED) {
                evicted.set(FIRST_EVICTED - exchange);
            } else {
                int rows = in.getInt();
                byte[] data = new byte[in.getInt()];
                in.get(data);
                parcels.add(new Parcel(exchange, new RowBatch(rows, data)));
            }
        }
        return new StageMessage(unfinished, parcels, evicted);
    }

    byte[] encode() {
        int length = Integer.BYTES * ((unfinished ? 1 : 0) + evicted.cardinality());
        for (Parcel parcel : parcels) {
            length += HEADER_BYTES + parcel.rows().byteSize();
        }
        if (length == 0) {
            return ByteArrays.EMPTY_ARRAY;
        }
        ByteBuffer out = ByteBuffer.allocate(length);
        if (unfinished) {
            out.putInt(UNFINISHED);
        }
        evicted.stream().forEach(view -> out.putInt(FIRST_EVICTED - view));
        for (Parcel parcel : parcels) {
            RowBatch rows = parcel.rows();
            out.putInt(parcel.exchange())
                    .putInt(rows.size())
                    .putInt(rows.byteSize())
                    .put(rows.data());
        }
        return out.array();
    }
}
