package io.freshet.storage;

import io.freshet.core.storage.Slice;
import org.jspecify.annotations.Nullable;

/**
 * A lookup in a map's files that is made ahead of its use, on any thread. It reads one unchanging state of those files, and is offered
 * only to lookups in that same state. So it can save time, and can't alter an answer.
 */
public final class EarlyRead {
    private final Spilled files;
    private final Slice key;
    private Spilled.@Nullable Read found;

    EarlyRead(Spilled files, Slice key) {
        this.files = files;
        this.key = key;
    }

    /** Goes to the disk. An entry that is too long to keep has at least come into the machine's cache. */
    public void perform() {
        Spilled.Read read = files.read(key.place(), key);
        found = read.isShort() ? read : null;
    }

    /** Lets the next lookups of the key do without the disk. */
    public void offer() {
        if (found != null) {
            files.remember(key.place(), found);
        }
    }
}
