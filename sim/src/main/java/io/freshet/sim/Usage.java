package io.freshet.sim;

/** What a loop or a node has done so far. Simulated code takes no time, so its CPU time is worked out from this. */
public final class Usage {
    /** The CPU time that each kind of thing takes, in nanoseconds. */
    public record Prices(double timer, double message, double sentByte, double receivedByte) {
        /** The right order of magnitude for any node. */
        public static final Prices USUAL = new Prices(5_000, 10_000, 1, 1);
    }

    /** Totals, or the difference between two of them. */
    public record Counts(long timers, long sent, long received, long sentBytes, long receivedBytes) {
        public Counts minus(Counts earlier) {
            return new Counts(
                    timers - earlier.timers,
                    sent - earlier.sent,
                    received - earlier.received,
                    sentBytes - earlier.sentBytes,
                    receivedBytes - earlier.receivedBytes);
        }

        public long cpuNanos(Prices prices) {
            return Math.round(timers * prices.timer()
                    + (sent + received) * prices.message()
                    + sentBytes * prices.sentByte()
                    + receivedBytes * prices.receivedByte());
        }
    }

    private long timers;
    private long sent;
    private long received;
    private long sentBytes;
    private long receivedBytes;

    public Counts counts() {
        return new Counts(timers, sent, received, sentBytes, receivedBytes);
    }

    void timerSet() {
        timers++;
    }

    void sent(int bytes) {
        sent++;
        sentBytes += bytes;
    }

    void received(int bytes) {
        received++;
        receivedBytes += bytes;
    }
}
