package io.freshet.dataflow;

import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBatch;
import java.util.List;

/**
 * What one range sends another after a stage.
 *
 * @param unfinished whether the sender knows of changes, anywhere, that this pass won't bring this far
 */
record StageMessage(boolean unfinished, List<Parcel> parcels) {
    static final Codec<StageMessage> CODEC = Codec.of(StageMessage.class);

    /** Rows for the exchange with this number. */
    record Parcel(int exchange, RowBatch rows) {}
}
