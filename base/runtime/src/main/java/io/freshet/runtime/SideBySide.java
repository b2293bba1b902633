package io.freshet.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Lets other threads help a loop with its tables. The loop takes part, so it does nothing else until every turn has ended. */
public final class SideBySide {

    private SideBySide() {}

    /** Does the turns from 0 up, in any order. */
    public static void run(Pool pool, int mostHelpers, int turns, IntConsumer work) {
        AtomicInteger begun = new AtomicInteger();
        AtomicInteger left = new AtomicInteger(turns);
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        Runnable helper = () -> {
            try {
                for (int turn = begun.getAndIncrement(); turn < turns; turn = begun.getAndIncrement()) {
                    work.accept(turn);
                    if (left.decrementAndGet() == 0) {
                        done.complete(true);
                    }
                }
            } catch (RuntimeException | Error e) {
                done.completeExceptionally(e);
                throw e;
            }
        };
        for (int i = 0; i < Math.min(Math.min(mostHelpers, pool.threads() - 1), turns - 1); i++) {
            pool.execute(Pool.Priority.PROMPT, helper);
        }
        helper.run();
        if (turns > 0) {
            done.join();
        }
    }
}
