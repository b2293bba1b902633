package io.freshet.dataflow;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBatch;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;

/**
 * What one range sends another after a stage.
 *
 * @param unfinished whether the sender knows of changes, anywhere, that this pass won't bring this far
 */
record StageMessage(boolean unfinished, List<Parcel> parcels) {
    private static final Codec<StageMessage> CODEC = Codec.of(StageMessage.class);
    private static final StageMessage NOTHING = new StageMessage(false, List.of());

    /** Rows for the exchange with this number. */
    record Parcel(int exchange, RowBatch rows) {}

    static StageMessage decode(byte[] bytes) {
        return bytes.length == 0 ? NOTHING : CODEC.decode(bytes);
    }

    /** Among many ranges most messages say nothing. Those are empty, and need not be sent. */
    byte[] encode() {
        return !unfinished && parcels.isEmpty() ? ByteArrays.EMPTY_ARRAY : CODEC.encode(this);
    }
}
