package io.freshet.gateway.subscribe;

import io.freshet.gateway.limit.Claim;
import io.freshet.mirror.Update;

/** The memory of an update with a view's whole contents, claimed once for as long as any subscriber is still reading it. */
final class HeldUpdate {
    private final Claim memory = new Claim();
    private final long bytes;
    private int readers;

    private HeldUpdate(Update update) {
        // The update keeps its encoding too.
        this.bytes = 2 * update.heapBytes();
    }

    /** Adds a reader, or fails if there is no room for the update. */
    static HeldUpdate hold(Update update) {
        HeldUpdate held = update.encoding(HeldUpdate.class, HeldUpdate::new);
        held.addReader();
        return held;
    }

    private synchronized void addReader() {
        memory.add(readers == 0 ? bytes : 0);
        readers++;
    }

    synchronized void release() {
        if (--readers == 0) {
            memory.release();
        }
    }
}
