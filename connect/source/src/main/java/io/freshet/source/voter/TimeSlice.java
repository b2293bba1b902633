package io.freshet.source.voter;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BooleanSupplier;

/**
 * Limits the time that writers' requests take of one turn of the loop. A new primary gets every unanswered request at
 * once, while its code is still cold. If it ran them all in a row, its followers would hear nothing and depose it.
 */
final class TimeSlice {
    private static final long NANOS = Duration.ofMillis(3).toNanos();

    /** While requests queue, a merge gets a turn this often. */
    private static final long MERGE_SPACING_NANOS = Duration.ofMillis(10).toNanos();

    /** Long jobs may take this much time for each that the rest takes, which is a quarter of a busy loop, and so much at once. */
    private static final int OTHERS_PER_LONG = 3;

    private static final long MOST_LONG_NANOS = Duration.ofMillis(2).toNanos();

    private final Env env;
    private final Deque<Runnable> postponed = new ArrayDeque<>();
    private boolean started;
    private long startNanos;
    private long mergedNanos;

    /** The time that long jobs have in hand, and when they were last given more. */
    private long longNanos;

    private long creditedNanos;

    TimeSlice(Env env) {
        this.env = env;
        this.mergedNanos = env.nanoTime();
        this.creditedNanos = env.nanoTime();
    }

    /** Whether work should be postponed. The first call in a turn starts the slice. */
    boolean isSpent() {
        if (!started) {
            started = true;
            startNanos = env.nanoTime();
            env.execute(() -> started = false);
        }
        return env.nanoTime() - startNanos > NANOS;
    }

    /** Whether a merge may have a turn now. It gets the time that requests leave, and a little in any case. */
    boolean admitsMerge() {
        long now = env.nanoTime();
        boolean admits = postponed.isEmpty() || now - mergedNanos > MERGE_SPACING_NANOS;
        mergedNanos = admits ? now : mergedNanos;
        return admits;
    }

    /**
     * Gives long jobs the turns that their share of the time allows, and one in any case if no request is queueing. Every commit is checked
     * against them while they last, so holding them back further would make the queue longer.
     *
     * @param turn says whether there may be more to do, and so does the result
     */
    boolean serveLong(BooleanSupplier turn) {
        longNanos = Math.min(MOST_LONG_NANOS, longNanos + (env.nanoTime() - creditedNanos) / OTHERS_PER_LONG);
        creditedNanos = env.nanoTime();
        boolean hasMore = true;
        for (boolean goesOn = longNanos > 0 || postponed.isEmpty(); goesOn; ) {
            hasMore = turn.getAsBoolean();
            long spent = env.nanoTime() - creditedNanos;
            chargeLong(spent);
            goesOn = hasMore && spent > 0 && longNanos > 0;
        }
        return hasMore;
    }

    /** Counts time that the loop has just spent for a long job. What they took of a loop with no queue is soon forgotten. */
    void chargeLong(long nanos) {
        longNanos = Math.max(-MOST_LONG_NANOS, longNanos - nanos);
        creditedNanos += nanos;
    }

    /** Runs the work in a later turn, after whatever was postponed before it. */
    void postpone(Runnable work) {
        if (postponed.isEmpty()) {
            env.schedule(Duration.ZERO, this::resume);
        }
        postponed.add(work);
    }

    private void resume() {
        while (!postponed.isEmpty() && !isSpent()) {
            // It stays in the queue while it runs, so that postponing more doesn't schedule a second resumption.
            postponed.getFirst().run();
            postponed.removeFirst();
        }
        if (!postponed.isEmpty()) {
            env.schedule(Duration.ZERO, this::resume);
        }
    }
}
