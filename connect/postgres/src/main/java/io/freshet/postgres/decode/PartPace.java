package io.freshet.postgres.decode;

/**
 * Says when the reader of a big transaction's parts should pause. The server sends each row by itself, and a packet for each takes
 * it four times as long as decoding. Its kernel gathers rows only while nobody reads. But a pause that fills the buffers stops the
 * server, so this goes by the times at which the messages were sent. All times are in microseconds.
 */
final class PartPace {
    private static final long LONGEST_PAUSE = 30_000;
    private static final long LEAST_PAUSE = 3_000;
    private static final long GROWTH = 1_000;

    /** A message that is no later than this has waited in no buffer, and a longer gap between two is a stop. */
    private static final long SLACK = 2_000;

    /** The least that the reader's clock has been ahead of a message's time. */
    private long leastDelay = Long.MAX_VALUE / 2;

    private long lastSent = Long.MAX_VALUE;
    private long longestGap;
    private long pause = LEAST_PAUSE;

    /** A message has come that is not in a part. */
    void onOther() {
        lastSent = Long.MAX_VALUE;
    }

    /** Gives how long to pause after a message of a part. */
    long onMessage(long sent, long now) {
        if (lastSent == Long.MAX_VALUE) {
            // The clocks drift.
            leastDelay += SLACK / 2;
        } else {
            longestGap = Math.max(longestGap, sent - lastSent);
        }
        lastSent = sent;
        leastDelay = Math.min(leastDelay, now - sent);
        if (now - sent > leastDelay + SLACK) {
            return 0;
        }
        pause = Math.clamp(longestGap > SLACK ? pause - longestGap : pause + GROWTH, LEAST_PAUSE, LONGEST_PAUSE);
        longestGap = 0;
        return pause;
    }
}
