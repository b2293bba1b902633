package io.freshet.source.client;

import io.freshet.runtime.Env;
import io.freshet.source.Operation;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A transaction's answered steps: the latest in memory, and those that have outgrown that in a {@link StepSpool}. */
final class History {
    /** This much never leaves memory. */
    static final long LEAST_BYTES = 32 << 10;

    private static final long MOST_BYTES = 32 << 20;

    private final Env env;
    private final List<Recorded> recent = new ArrayList<>(0);
    private long recentBytes;
    private long maxBytes = MOST_BYTES;
    private long spilledSteps;
    private @Nullable StepSpool spool;

    History(Env env) {
        this.env = env;
    }

    long size() {
        return spilledSteps + recent.size();
    }

    long spilledSteps() {
        return spilledSteps;
    }

    long heapBytes() {
        return recentBytes;
    }

    /** Whether every step can be sent again. */
    boolean isWhole() {
        return spool == null || spool.isWhole();
    }

    /** A step that has not spilled. */
    Recorded get(long step) {
        return recent.get((int) (step - spilledSteps));
    }

    /** See {@link StepSpool#read}. */
    @Nullable
    List<WriterProtocol.Step> readSpilled(long firstStep, long wantedBytes) {
        return spool == null || !spool.isWhole() ? null : spool.read(firstStep, wantedBytes);
    }

    void add(Operation operation, long digest, WriterProtocol.@Nullable Undo undo) {
        recentBytes += Recorded.append(recent, Recorded.of(operation, Recorded.last(recent), digest, undo));
    }

    /** Marks the steps from this one on as rolled back. None may have spilled. */
    void undoFrom(long step) {
        if (step < recent.size()) {
            recent.set((int) step, recent.get((int) step).within(1, 0));
            recent.add(recent.removeLast().within(0, 1));
        }
    }

    void keepLittle() {
        maxBytes = LEAST_BYTES;
    }

    void spillIfTooLong() {
        if (recentBytes > maxBytes) {
            if (spool == null) {
                spool = new StepSpool(env);
            }
            spool.append(recent);
            spilledSteps += recent.size();
            recent.clear();
            recentBytes = 0;
            keepLittle();
        }
    }

    /** Frees the disk. A history that has spilled is no longer whole. */
    void closeSpool() {
        if (spool != null) {
            spool.close();
        }
    }

    void close() {
        recent.clear();
        closeSpool();
    }
}
