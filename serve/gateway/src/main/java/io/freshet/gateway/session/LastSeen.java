package io.freshet.gateway.session;

/**
 * The latest time at which a client is known not to have gone. Input shows that, unless it had been stored on its way. Stored input
 * comes as a flood, and there is a limit to it.
 */
final class LastSeen {
    /** More than the sockets on both sides of a proxy hold. */
    private static final long MOST_STORED_BYTES = 64 << 20;

    private long seenNanos;
    private long bytes;

    /** The flood has ended if no more has come by then. */
    private long floodNanos;

    /** A time in the flood, and how much had come by then. */
    private long markNanos;

    private long markBytes;

    LastSeen(long nanos) {
        seenNanos = nanos;
        floodNanos = nanos;
        markNanos = nanos;
    }

    long nanos() {
        return seenNanos;
    }

    /**
     * Notes a read of the socket.
     *
     * @param total how much has come in all
     * @param lookedNanos when the loop is last known to have looked at its sockets before
     */
    void noteInput(long total, long lookedNanos, long now) {
        if (lookedNanos - floodNanos > 0) {
            seenNanos = lookedNanos;
            floodNanos = now;
            mark(lookedNanos);
        } else if (total - markBytes < Inbox.BACKLOG_BYTES) {
            seenNanos = lookedNanos;
        } else if (bytes - markBytes > MOST_STORED_BYTES) {
            seenNanos = markNanos;
            mark(lookedNanos);
        }
        long left = floodNanos - now;
        if (now - lookedNanos > 2 * Pauses.PERIOD.toNanos()) {
            // Nothing could come while the loop was held up.
            left = Math.max(0, left);
        }
        left += Math.max(0, total - bytes) * Presence.RELAY_NANOS_PER_BYTE;
        floodNanos = now + Math.min(left, Presence.LONGEST_RELAY_NANOS);
        bytes = total;
    }

    /** The socket is read again, after input has been left to pile up. */
    void noteResumption(long now) {
        floodNanos = now + Presence.LONGEST_RELAY_NANOS;
    }

    private void mark(long nanos) {
        markNanos = nanos;
        markBytes = bytes;
    }
}
