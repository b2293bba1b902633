package io.freshet.source.log;

import io.freshet.consensus.write.TransactionId;
import io.freshet.source.TransactionResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Proof that a writer's request was committed, which lets any later primary answer a repeat of it.
 *
 * @param answeredBelow the writer will never again ask about a request with a lower number
 * @param effects what the request's operations did, or null if that was too big to keep
 * @param known the id that the client knows the transaction by, if it has asked for one
 * @param restarts the serial numbers that the commit has set back, if any. They are here so that they take effect with it
 * @param positions if given, it is for a pipeline's transactions so far, which took these. A later one for the request replaces it
 */
public record Receipt(
        long writer,
        long request,
        long answeredBelow,
        @Nullable List<TransactionResult.Effect> effects,
        @Nullable TransactionId known,
        @Nullable List<LastNumber> restarts,
        long @Nullable [] positions) {
    private static final int BYTES_PER_RECEIPT = 160;
    private static final int BYTES_PER_EFFECT = 32;

    public Receipt withoutEffects() {
        return new Receipt(writer, request, answeredBelow, null, known, restarts, positions);
    }

    /** The last position that it covers, in an entry whose earlier receipts reach this far. */
    public long lastPositionAfter(long previous) {
        long last = previous + 1;
        for (int i = 0; positions != null && i < positions.length; i++) {
            last = Math.max(last, positions[i]);
        }
        return last;
    }

    /** About the size of a receipt that has these effects. */
    public static long byteSize(@Nullable List<TransactionResult.Effect> effects) {
        return BYTES_PER_RECEIPT
                + (effects == null
                        ? 0
                        : (long) BYTES_PER_EFFECT * effects.size() + TransactionResult.rowBytes(effects));
    }
}
