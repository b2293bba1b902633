package io.freshet.bench.drive;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Blocking work on a few threads. */
public final class Parallel {
    /** The work for one item, given with its place in the list. */
    @FunctionalInterface
    public interface Task<T, R> {
        R run(int index, T item) throws Exception;
    }

    private Parallel() {}

    /** The results in the items' order. The first failure ends the rest. */
    public static <T, R> List<R> map(List<T> items, int threads, Task<T, R> task) {
        ExecutorService pool = Executors.newFixedThreadPool(
                threads, Thread.ofPlatform().daemon().factory());
        try {
            CompletionService<R> ending = new ExecutorCompletionService<>(pool);
            List<Future<R>> futures = new ArrayList<>();
            for (T item : items) {
                int index = futures.size();
                futures.add(ending.submit(() -> task.run(index, item)));
            }
            // One that is still running may be waiting for one that has failed.
            for (int ended = 0; ended < futures.size(); ended++) {
                ending.take().get();
            }
            List<R> results = new ArrayList<>();
            for (Future<R> future : futures) {
                results.add(future.get());
            }
            return results;
        } catch (ExecutionException e) {
            throw BenchException.of(e.getCause() == null ? e : e.getCause());
        } catch (InterruptedException e) {
            throw BenchException.of(e);
        } finally {
            pool.shutdownNow();
        }
    }

    /** Threads enough to keep the cluster busy, and few enough to leave it half of the machine. */
    public static int clientThreads() {
        return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
    }
}
