package io.freshet.worker;

import io.freshet.runtime.Env;
import io.freshet.runtime.Pool.Priority;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A job in which each slice works through its own queue of passes, and waits for no other. On a busy machine some thread is always
 * being kept waiting, and rounds that end together would all go at its pace. The job ends when every queue is empty.
 */
final class FreePasses {
    /** After so many passes it takes no more, so that what may only be done between jobs gets a turn. */
    private static final int MOST_PASSES = 64;

    private final Env env;
    private final SliceScheduler scheduler;
    private final SliceScheduler.Job pass;
    private final IntPredicate hasRowsWaiting;
    private final Runnable onPass;
    private final Runnable done;

    /** For each slice, the input of the pass that it is at work on, and of those after. */
    private final List<Queue<List<StepInput.Chunk>>> queues;

    private Priority priority = Priority.BULK;
    private int passes;
    private boolean hasEnded;

    /**
     * A job with no passes yet.
     *
     * @param hasRowsWaiting whether other slices have sent a slice something since its last pass
     * @param onPass runs on the loop whenever a slice has ended a pass
     */
    FreePasses(
            Env env,
            SliceScheduler scheduler,
            int slices,
            Pass pass,
            IntPredicate hasRowsWaiting,
            Runnable onPass,
            Runnable done) {
        this.env = env;
        this.scheduler = scheduler;
        this.pass = slice -> pass.work(slice, nextOf(slice));
        this.hasRowsWaiting = hasRowsWaiting;
        this.onPass = onPass;
        this.done = done;
        this.queues = Stream.<Queue<List<StepInput.Chunk>>>generate(ArrayDeque::new)
                .limit(slices)
                .toList();
    }

    /** One slice's pass. */
    interface Pass {
        void work(int slice, List<StepInput.Chunk> input);
    }

    /** Whether it can take a pass without any slice's having more than so many to do. */
    synchronized boolean hasRoom(int window) {
        return !hasEnded && passes < MOST_PASSES && queues.stream().allMatch(queue -> queue.size() < window);
    }

    /** Gives every slice another pass, with its part of this input. */
    synchronized void add(List<StepInput.Chunk> input, Priority latest) {
        priority = latest;
        passes++;
        for (int place = 0; place < queues.size(); place++) {
            int slice = place;
            enqueue(
                    slice,
                    input.stream().filter(chunk -> chunk.slice() == slice).toList());
        }
    }

    /** What the slowest slices send would otherwise pile up for the pass in lockstep. */
    private synchronized void occupyIdleSlices() {
        for (int slice = 0; slice < queues.size(); slice++) {
            if (queues.get(slice).isEmpty() && hasRowsWaiting.test(slice)) {
                enqueue(slice, List.of());
            }
        }
    }

    private void enqueue(int slice, List<StepInput.Chunk> input) {
        queues.get(slice).add(input);
        if (queues.get(slice).size() == 1) {
            env.pool().execute(priority, () -> work(slice));
        }
    }

    private void work(int slice) {
        for (boolean hasMore = true; hasMore; ) {
            scheduler.workOnPool(pass, slice);
            hasMore = advance(slice);
            env.execute(this::review);
        }
    }

    private synchronized List<StepInput.Chunk> nextOf(int slice) {
        return queues.get(slice).element();
    }

    private synchronized boolean advance(int slice) {
        queues.get(slice).remove();
        return !queues.get(slice).isEmpty();
    }

    private synchronized boolean isIdle() {
        return queues.stream().allMatch(Queue::isEmpty);
    }

    private void review() {
        if (hasEnded) {
            return;
        }
        hasEnded = isIdle();
        if (hasEnded) {
            scheduler.endingOf(done).run();
        } else if (!scheduler.hasFailed()) {
            onPass.run();
            occupyIdleSlices();
        }
    }
}
