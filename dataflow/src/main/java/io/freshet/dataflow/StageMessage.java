package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * What one range sends another after a stage. It is encoded as a run of self-contained entries, so that messages for the
 * same range can be joined end to end on their way, and one that says nothing is empty.
 *
 * @param unfinished whether the sender knows of changes, anywhere, that this pass won't bring this far
 */
record StageMessage(boolean unfinished, List<Parcel> parcels) {
    /** The entry that stands for {@link #unfinished}. Any other begins with its exchange's number. */
    private static final int UNFINISHED = -1;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** Rows for the exchange with this number. */
    record Parcel(int exchange, RowBatch rows) {}

    static StageMessage decode(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        List<Parcel> parcels = new ArrayList<>();
        boolean unfinished = false;
        while (in.hasRemaining()) {
            int exchange = in.getInt();
            if (exchange == UNFINISHED) {
                unfinished = true;
            } else {
                int rows = in.getInt();
                byte[] data = new byte[in.getInt()];
                in.get(data);
                parcels.add(new Parcel(exchange, new RowBatch(rows, data)));
            }
        }
        return new StageMessage(unfinished, parcels);
    }

    byte[] encode() {
        int length = unfinished ? Integer.BYTES : 0;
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
