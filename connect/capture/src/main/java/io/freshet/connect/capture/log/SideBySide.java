package io.freshet.connect.capture.log;

import io.freshet.runtime.Pool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;

/** Lets other threads help a loop to read its tables. The loop takes part, so it changes nothing until every turn has ended. */
final class SideBySide {
    private static final int TURNS_PER_HELPER = 4;

    private SideBySide() {}

    /** Does the turns from 0 up, in any order. */
    static void run(Pool pool, int mostHelpers, int turns, IntConsumer work) {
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
        for (int i = 0; i < Math.min(Math.min(mostHelpers, pool.threads() - 1), turns / TURNS_PER_HELPER); i++) {
            pool.execute(Pool.Priority.PROMPT, helper);
        }
        helper.run();
        if (turns > 0) {
            done.join();
        }
    }
}
