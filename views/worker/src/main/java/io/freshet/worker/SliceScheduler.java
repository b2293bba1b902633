package io.freshet.worker;

import io.freshet.core.row.Allowance;
import io.freshet.runtime.Env;
import io.freshet.runtime.Pool.Priority;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a range's slices through the rounds of a job, on as many threads as each round deserves. The threads of a round take
 * its slices one by one, and whichever ends the last begins the next round, so none ever waits for another.
 *
 * <p>A small job begins on the range's loop, which saves waking a thread, and leaves it if it turns out to be long. One of a round's
 * threads is always a prompt one, so a job of any priority goes on however busy the machine is.
 */
final class SliceScheduler {
    /** About what operators take for a byte of rows in one stage. Each slice that ends gives a better figure. */
    private static final long NANOS_PER_BYTE = 20;

    /** The least work that is worth another thread, and the same where nobody waits for it. */
    private static final long GRAIN_NANOS = 1_000_000;

    private static final long SPARE_GRAIN_NANOS = 20_000_000;

    /** The longest that the loop computes before it goes back to its links. */
    private static final long LOOP_NANOS = 20_000_000;

    /** Work that every slice does its part of, round by round. */
    interface Job {
        /** Does one slice's part of this round. */
        void work(int slice);

        /** Called between rounds. Gives the bytes that the next has to work on, or nothing if the job is done. */
        default OptionalLong nextRound() {
            return OptionalLong.empty();
        }
    }

    private record Order(Job job, Priority priority, Runnable done) {}

    /** The kind of thread that is at work. */
    private enum Lane {
        LOOP,
        PROMPT,
        YIELDING
    }

    private final Env env;
    private final int slices;
    private final Consumer<Throwable> onFailure;
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    private final AtomicLongArray sliceNanos;
    private final AtomicLong poolNanos = new AtomicLong();

    /** For each slice that is at work, its thread's CPU time when it took the slice. */
    private final long[] takenAtNanos;

    /** {@code onFailure} is called on the loop in place of a job's {@code done}. No other job may follow. */
    SliceScheduler(Env env, int slices, Consumer<Throwable> onFailure) {
        this.env = env;
        this.slices = slices;
        this.onFailure = onFailure;
        this.sliceNanos = new AtomicLongArray(slices);
        this.takenAtNanos = new long[slices];
        Arrays.fill(takenAtNanos, env.cpuNanos());
    }

    /** Starts a job whose first round has so many bytes to work on. {@code done} runs on the loop, perhaps inside this call. */
    void run(Job job, long bytes, Priority priority, Runnable done) {
        Round first = new Round(new Order(job, priority, done));
        first.widenFor(bytes * NANOS_PER_BYTE, slices);
        if (bytes * NANOS_PER_BYTE < LOOP_NANOS) {
            work(first, Lane.LOOP);
        } else {
            first.addThread(Priority.PROMPT);
        }
    }

    /** Does one slice's part of a job that has no rounds, on the calling thread of the pool. After a failure it does nothing. */
    void workOnPool(Job job, int slice) {
        takenAtNanos[slice] = env.cpuNanos();
        attempt(job, slice);
        long nanos = env.cpuNanos() - takenAtNanos[slice];
        sliceNanos.addAndGet(slice, nanos);
        poolNanos.addAndGet(nanos);
    }

    boolean hasFailed() {
        return failure.get() != null;
    }

    /** What is to run on the loop for a job that has ended. */
    Runnable endingOf(Runnable done) {
        Throwable cause = failure.get();
        return cause == null ? done : () -> onFailure.accept(cause);
    }

    /** The CPU time that the slice has had, up to the last round that it ended. */
    long spentNanos(int slice) {
        return sliceNanos.get(slice);
    }

    /** The same up to now, for the thread that is at work on it. */
    long runningNanos(int slice) {
        return sliceNanos.get(slice) + env.cpuNanos() - takenAtNanos[slice];
    }

    /** The CPU time that the slices have had off the loop. */
    long poolNanos() {
        return poolNanos.get();
    }

    private void work(Round joined, Lane lane) {
        long began = env.cpuNanos();
        long now = began;
        Round round = joined;
        for (int slice = round.take(); slice < slices; slice = round.take()) {
            takenAtNanos[slice] = now;
            attempt(round.order.job, slice);
            now = env.cpuNanos();
            long nanos = now - takenAtNanos[slice];
            sliceNanos.addAndGet(slice, nanos);
            poolNanos.addAndGet(lane == Lane.LOOP ? 0 : nanos);
            boolean handsOver = lane == Lane.LOOP && now - began > LOOP_NANOS;
            if (round.unfinished.decrementAndGet() > 0) {
                int untaken = slices - round.taken.get();
                round.widenFor(nanos * untaken, untaken);
            } else {
                Round next = after(round.order, lane);
                if (next == null) {
                    return;
                }
                round = next;
                handsOver |= lane == Lane.YIELDING;
            }
            if (handsOver) {
                round.addThread(Priority.PROMPT);
                return;
            }
        }
    }

    private void attempt(Job job, int slice) {
        try {
            if (failure.get() == null) {
                Allowance.within(() -> {
                    job.work(slice);
                    return true;
                });
            }
        } catch (RuntimeException | StackOverflowError e) {
            failure.compareAndSet(null, e);
        }
    }

    /** Begins the job's next round, or ends the job and returns null. */
    private @Nullable Round after(Order order, Lane lane) {
        OptionalLong bytes = hasFailed() ? OptionalLong.empty() : order.job.nextRound();
        if (bytes.isPresent()) {
            Round next = new Round(order);
            next.widenFor(bytes.getAsLong() * NANOS_PER_BYTE, slices);
            return next;
        }
        Runnable ending = endingOf(order.done);
        if (lane == Lane.LOOP) {
            ending.run();
        } else {
            env.execute(ending);
        }
        return null;
    }

    private final class Round {
        final Order order;
        final AtomicInteger taken = new AtomicInteger();
        final AtomicInteger unfinished = new AtomicInteger(slices);
        private final AtomicInteger threads = new AtomicInteger(1);

        Round(Order order) {
            this.order = order;
        }

        int take() {
            return taken.getAndIncrement();
        }

        /** Adds threads until there are enough for so much work, on so many slices. */
        void widenFor(long nanos, int untaken) {
            long grain = order.priority == Priority.SPARE ? SPARE_GRAIN_NANOS : GRAIN_NANOS;
            int wanted =
                    (int) Math.min(nanos / grain, Math.min(untaken, env.pool().threads()));
            for (int had = threads.getAndAccumulate(wanted, Math::max); had < wanted; had++) {
                addThread(order.priority);
            }
        }

        void addThread(Priority priority) {
            env.pool().execute(priority, () -> work(this, priority == Priority.PROMPT ? Lane.PROMPT : Lane.YIELDING));
        }
    }
}
