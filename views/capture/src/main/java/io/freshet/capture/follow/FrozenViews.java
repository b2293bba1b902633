package io.freshet.capture.follow;

import io.freshet.runtime.Env;
import io.freshet.store.StoreInspector;
import io.freshet.store.ViewStatus;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks the view stores which views they have frozen. Any thread may ask. */
public final class FrozenViews {
    private static final Duration TIMEOUT = Duration.ofMillis(250);

    private final Env env;
    private @Nullable StoreInspector stores;

    /** The loop must be a node's own, since a source's speaks only that source's protocols. */
    public FrozenViews(Env env) {
        this.env = env;
    }

    /** Their ids, but for those of shards that don't answer in time. */
    CompletableFuture<Set<Long>> ask() {
        CompletableFuture<Set<Long>> frozen = new CompletableFuture<>();
        env.execute(() -> {
            stores = stores == null ? new StoreInspector(env) : stores;
            stores.describe(
                    TIMEOUT,
                    statuses -> frozen.complete(statuses.values().stream()
                            .filter(ViewStatus::frozen)
                            .map(ViewStatus::view)
                            .collect(Collectors.toSet())));
        });
        return frozen;
    }
}
