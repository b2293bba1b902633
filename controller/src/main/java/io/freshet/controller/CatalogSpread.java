package io.freshet.controller;

import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Knows which version of the catalog each gateway has, so that DDL can be answered once they all plan with it. */
final class CatalogSpread {
    /** A gateway that takes longer is paused or cut off. Its stale plans are still safe, so nobody waits for it until it is heard again. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private record Waiter(long version, Runnable then) {}

    private final Env env;
    private final Map<Link<?>, Long> seen = new LinkedHashMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    CatalogSpread(Env env) {
        this.env = env;
    }

    void seen(Link<?> gateway, long version) {
        seen.put(gateway, version);
        release();
    }

    void whenEverywhere(long version, Runnable then) {
        Waiter waiter = new Waiter(version, then);
        waiters.add(waiter);
        env.schedule(PATIENCE, () -> {
            seen.values().removeIf(reached -> reached < version);
            release();
        });
        release();
    }

    private void release() {
        seen.keySet().removeIf(link -> !link.isOpen());
        long oldest = seen.values().stream().min(Long::compare).orElse(Long.MAX_VALUE);
        waiters.stream().filter(waiter -> waiter.version <= oldest).toList().forEach(this::finish);
    }

    private void finish(Waiter waiter) {
        if (waiters.remove(waiter)) {
            waiter.then.run();
        }
    }
}
