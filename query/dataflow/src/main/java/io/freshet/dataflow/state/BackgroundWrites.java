package io.freshet.dataflow.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The files that other threads are writing for one range. The range does a write itself if it can't wait for its start. */
final class BackgroundWrites {
    /**
     * @param mergedBytes the size of the files that it merges, or 0 if it writes a tree of changes
     * @param done takes the file, on the range's thread
     */
    record Write(SpillingBag bag, long mergedBytes, Callable<SortedFile> work, Consumer<SortedFile> done) {
        boolean isMerge() {
            return mergedBytes > 0;
        }
    }

    private record Running(Write write, FutureTask<SortedFile> task) {}

    private final Executor background;
    private final List<Running> running = new ArrayList<>();

    BackgroundWrites(Executor background) {
        this.background = background;
    }

    void start(Write write) {
        FutureTask<SortedFile> task = new FutureTask<>(write.work);
        running.add(new Running(write, task));
        background.execute(task);
    }

    boolean anyDone() {
        for (int i = 0; i < running.size(); i++) {
            if (running.get(i).task.isDone()) {
                return true;
            }
        }
        return false;
    }

    long trees() {
        return running.stream().filter(each -> !each.write.isMerge()).count();
    }

    long smallestMergeBytes() {
        return running.stream()
                .filter(each -> each.write.isMerge())
                .mapToLong(each -> each.write.mergedBytes)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    void takeDone() {
        finish(each -> each.task.isDone());
    }

    void await(Predicate<Write> which) {
        finish(each -> which.test(each.write));
    }

    private void finish(Predicate<Running> which) {
        for (Running each : running.stream().filter(which).toList()) {
            running.remove(each);
            each.task.run();
            try {
                each.write.done.accept(each.task.get());
            } catch (ExecutionException | InterruptedException e) {
                throw e.getCause() instanceof RuntimeException own
                        ? own
                        : new IllegalStateException("state could not be written to disk", e);
            }
        }
    }
}
