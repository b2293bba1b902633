package io.freshet.gateway.async;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The next result of a stream that evaluates expressions. It is computed on the loop if that proves light, and otherwise on
 * another thread. Work that fails or is cancelled is not skipped: it is due again.
 */
public final class Computation<T> {
    private @Nullable Supplier<T> heavy;
    private @Nullable T made;

    /** The work's result, or null if {@link #await} must come first. Give it the same work until there is one. */
    public @Nullable T poll(Supplier<T> work) {
        if (heavy == null) {
            T result = new Effort().ifLight(() -> Allowance.within(work)).orElse(null);
            heavy = result == null ? work : null;
            return result;
        }
        T result = made;
        heavy = result == null ? heavy : null;
        made = null;
        return result;
    }

    /** Whether the last {@link #poll} gave null. */
    public boolean isPending() {
        return heavy != null;
    }

    public CompletableFuture<Done> await(Job job) {
        return heavy == null
                ? Futures.done()
                : job.offload(heavy).thenApply(result -> {
                    made = result;
                    return Done.DONE;
                });
    }
}
