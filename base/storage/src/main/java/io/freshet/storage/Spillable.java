package io.freshet.storage;

import io.freshet.core.storage.DiskMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Something that a {@link Storage} keeps within its memory. Only that calls these methods. */
public sealed interface Spillable permits SpillingMap, Tenant {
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
}
