package io.freshet.mirror.forward;

import io.freshet.catalog.Catalog;
import io.freshet.mirror.LoopMirror;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** This gateway's own mirror, with the catalog that it has been given. Any thread may use it. */
final class OwnMirror {
    private record Waiting(long version, Runnable task) {}

    private final LoopMirror mirror;
    private final List<Waiting> waiting = new ArrayList<>();
    private volatile Catalog catalog = Catalog.empty(List.of());
    private volatile long offeredVersion;
    private volatile boolean isWarmingUp;

    OwnMirror(LoopMirror mirror) {
        this.mirror = mirror;
    }

    LoopMirror mirror() {
        return mirror;
    }

    /** Whatever is asked of the mirror after this call meets this catalog, or a later one. */
    Catalog catalog() {
        return catalog;
    }

    /** Whatever the mirror gave before this call came under this version of the catalog, or an earlier one. */
    long offeredVersion() {
        return offeredVersion;
    }

    synchronized void adopt(Catalog next) {
        offeredVersion = next.version();
        mirror.adopt(next);
        catalog = next;
        waiting.stream().filter(each -> each.version <= next.version()).forEach(each -> each.task.run());
        waiting.removeIf(each -> each.version <= next.version());
    }

    /** The task runs on any thread, and must only hand over to a loop. */
    synchronized void whenCatalogReaches(long version, Runnable task) {
        if (catalog.version() >= version) {
            task.run();
        } else {
            waiting.add(new Waiting(version, task));
        }
    }

    CompletableFuture<?> warmUp() {
        isWarmingUp = true;
        return mirror.warmUp().thenRun(() -> isWarmingUp = false);
    }

    Forwarding.Pulse pulse() {
        return new Forwarding.Pulse(offeredVersion, isWarmingUp, mirror.silentShards());
    }
}
