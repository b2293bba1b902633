package io.freshet.store.serve;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Lets the pieces of big steps into the log a few at a time, so that a small step waits only briefly behind them, whatever their rows
 * cost to apply. Sessions take turns.
 */
public final class PieceGate {
    /** How much of the loop's time the pieces in the log may need. It also has to cover their replication. */
    private static final double MOST_QUEUED_NANOS = 20e6;

    private static final long MOST_QUEUED_BYTES = 4 << 20;

    /** The cost of a byte is averaged over about so many. */
    private static final double AVERAGED_BYTES = 1 << 20;

    /** Smaller commands never wait. */
    static final long LEAST_BYTES = 32 << 10;

    private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
    private double nanosPerByte;
    private long queuedBytes;

    /** Notes what a command took to apply. */
    public void noteApplied(long bytes, long nanos) {
        if (bytes >= LEAST_BYTES) {
            nanosPerByte +=
                    ((double) nanos / (double) bytes - nanosPerByte) * Math.min(1, (double) bytes / AVERAGED_BYTES);
        }
    }

    boolean isOpen() {
        return queuedBytes < MOST_QUEUED_BYTES && (double) queuedBytes * nanosPerByte < MOST_QUEUED_NANOS;
    }

    /** Runs the action once, when the gate may have opened and earlier ones have had a turn. */
    void await(Runnable action) {
        waiting.add(action);
    }

    void enter(long bytes) {
        queuedBytes += bytes;
    }

    void leave(long bytes) {
        queuedBytes -= bytes;
        wake();
    }

    void wake() {
        for (int turns = waiting.size(); turns > 0 && isOpen(); turns--) {
            waiting.removeFirst().run();
        }
    }
}
