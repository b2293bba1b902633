package io.freshet.sinks.run;

import io.freshet.catalog.Catalog;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * How lately a gateway's catalog was known to be the latest. Holders commit only within a term of that. So one term after a sink has
 * ended none does, even if it is cut off and the target could not be fenced.
 */
final class CatalogLease {
    static final Duration TERM = Duration.ofSeconds(5);

    private static final long RENEWAL_NANOS = Duration.ofMillis(500).toNanos();

    private final SinkEnv env;
    /** When the last question that has been answered was asked. */
    private final AtomicLong confirmedAt;

    private long askedAt;

    CatalogLease(SinkEnv env) {
        this.env = env;
        this.askedAt = env.loop().nanoTime() - TERM.toNanos();
        this.confirmedAt = new AtomicLong(askedAt);
    }

    void renewIfDue() {
        if (env.loop().nanoTime() - askedAt >= RENEWAL_NANOS) {
            var _ = renew();
        }
    }

    CompletableFuture<Catalog> renew() {
        long now = env.loop().nanoTime();
        askedAt = now;
        return env.controller().refreshCatalog().thenApply(latest -> {
            confirmedAt.updateAndGet(before -> now - before > 0 ? now : before);
            return latest;
        });
    }

    /** Any thread may call it. */
    boolean isValid() {
        return env.loop().nanoTime() - confirmedAt.get() < TERM.toNanos();
    }
}
