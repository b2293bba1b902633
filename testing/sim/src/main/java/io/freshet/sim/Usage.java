package io.freshet.sim;

/** What a loop or a node has done so far. Simulated code takes no time, so its CPU time is worked out from this. */
public final class Usage {
    /** The CPU time that each kind of thing takes, in nanoseconds. */
    public record Prices(double timer, double message, double sentByte, double receivedByte) {
        /** The right order of magnitude for any node. */
        public static final Prices USUAL = new Prices(5_000, 10_000, 1, 1);
    }

    /**
     * Totals, or the difference between two of them.
     *
     * @param hostNanos the real time that a node's code took in the simulator. It differs from run to run, so nothing
     *     that is simulated may depend on it.
     */
    public record Counts(long timers, long sent, long received, long sentBytes, long receivedBytes, long hostNanos) {
        public Counts minus(Counts earlier) {
            return new Counts(
                    timers - earlier.timers,
                    sent - earlier.sent,
                    received - earlier.received,
                    sentBytes - earlier.sentBytes,
                    receivedBytes - earlier.receivedBytes,
                    hostNanos - earlier.hostNanos);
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
    private long hostNanos;

    public Counts counts() {
        return new Counts(timers, sent, received, sentBytes, receivedBytes, hostNanos);
    }

    void ran(long nanos) {
        hostNanos += nanos;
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
