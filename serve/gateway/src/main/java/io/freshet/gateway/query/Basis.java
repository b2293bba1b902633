package io.freshet.gateway.query;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * When those inputs of a statement held that were not read at the written source's primary.
 *
 * @param position where that source stood then, or earlier
 * @param stillHolds finds out whether they have held ever since. It may wrongly say no.
 */
record Basis(long position, Supplier<CompletableFuture<Boolean>> stillHolds) {
    /** One for which no later state will do. */
    static Basis only(long position) {
        return new Basis(position, () -> CompletableFuture.completedFuture(false));
    }

    /** The basis of the inputs of both. */
    Basis and(Basis other) {
        return only(Math.min(position, other.position));
    }
}
