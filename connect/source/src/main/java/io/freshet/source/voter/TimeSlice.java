package io.freshet.source.voter;

import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Limits the time that writers' requests take of one turn of the loop. A new primary gets every unanswered request at
 * once, while its code is still cold. If it ran them all in a row, its followers would hear nothing and depose it.
 */
final class TimeSlice {
    private static final long NANOS = Duration.ofMillis(3).toNanos();

    /** While requests queue, bulk work gets a turn this often. */
    private static final long BULK_SPACING_NANOS = Duration.ofMillis(10).toNanos();

    private final Env env;
    private final Deque<Runnable> postponed = new ArrayDeque<>();
    private boolean started;
    private long startNanos;
    private long bulkNanos;

    TimeSlice(Env env) {
        this.env = env;
        this.bulkNanos = env.nanoTime();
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

    /** Whether a long job or a merge may have a turn now. They get the time that requests leave, and a little in any case. */
    boolean admitsBulk() {
        long now = env.nanoTime();
        boolean admits = postponed.isEmpty() || now - bulkNanos > BULK_SPACING_NANOS;
        bulkNanos = admits ? now : bulkNanos;
        return admits;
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
