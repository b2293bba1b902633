package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import io.freshet.runtime.Env;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Something that a {@link Storage} keeps within its memory. Only that calls these methods. */
public interface Spillable {
    /** Lists some. One that is no longer listed needs no closing. */
    @FunctionalInterface
    interface Owner {
        void forEachSpillable(Consumer<Spillable> visitor);
    }

    /** About the size of its contents, in memory and on disk. */
    long byteSize();

    /** About how much of the heap it takes. */
    long heapBytes();

    @Nullable
    DiskMap onDisk();

    /** Moves what is in memory to disk, off the loop. It can be used meanwhile. No other spill is under way. */
    void spill(Env env, Runnable done);
}
