package io.freshet.source.execute;

import io.freshet.core.Heap;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.source.wire.WriterProtocol;

/** Bounds the rows that requests return. Unlike a transaction's writes they can't spill, and wait on the heap until they are sent. */
public final class ReturnedRows {
    /** A request that returns less is never refused for what others hold. */
    private static final long LIGHT_BYTES = 32 << 10;

    private static final long MAX_SHARED_BYTES = Heap.BYTES / 4;

    private final long maxOwnBytes;
    private long waitingBytes;

    /** Shares of the heap, or less for one request if transactions may take no more. */
    public ReturnedRows(long maxTransactionBytes) {
        this.maxOwnBytes = Math.min(maxTransactionBytes, Heap.BYTES / 5);
    }

    /** Counts rows that wait, other than those of the running request. */
    public void hold(long bytes) {
        waitingBytes += bytes;
    }

    public void release(long bytes) {
        waitingBytes -= bytes;
    }

    /** Whether a request that starts now could be refused for what others hold. */
    public boolean isCrowded() {
        return waitingBytes + maxOwnBytes > MAX_SHARED_BYTES;
    }

    /** Fails unless the running request may have this much. */
    void check(long bytes) {
        if (bytes > maxOwnBytes) {
            throw WriterProtocol.returnsTooMuch(maxOwnBytes).toException();
        }
        if (bytes > LIGHT_BYTES && waitingBytes + bytes > MAX_SHARED_BYTES) {
            throw new SqlException(
                    SqlState.OUT_OF_MEMORY, "the source has no room for these rows while it sends those of others");
        }
    }
}
