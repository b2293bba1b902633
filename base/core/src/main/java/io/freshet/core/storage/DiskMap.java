package io.freshet.core.storage;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries on disk, in the order of their keys as unsigned bytes. It is scratch, which outlives the process only if it is
 * saved. Its files go once neither it nor any of its snapshots can be reached.
 *
 * <p>Calls block, and throw if the disk fails. One thread at a time may use a map, and any number its snapshots.
 */
public interface DiskMap {
    /** Takes changes in ascending order of their keys, and keeps the arrays. */
    @FunctionalInterface
    interface Writer {
        /** A null value removes the key. */
        void write(byte[] key, byte @Nullable [] value);
    }

    /** Sees entries, which it may keep but not change, and says whether it wants the next. */
    @FunctionalInterface
    interface Visitor {
        boolean visit(byte[] key, byte[] value);
    }

    /** The entries at one time, for good. */
    interface Snapshot {
        byte @Nullable [] get(byte[] key);

        /** Visits entries upward from {@code from}, and before {@code to} if there is one. */
        void scan(byte[] from, byte @Nullable [] to, Visitor visitor);

        /** Visits entries downward, from the last before this key. */
        void scanBack(byte[] before, Visitor visitor);
    }

    /**
     * One file of a saved map.
     *
     * @param checksum which tells it from other files. It may be 0 for a file that carries checksums of its own.
     */
    record SavedFile(String name, long size, long checksum) {}

    /** Makes the changes that {@code changes} gives to its writer. */
    void write(Consumer<Writer> changes);

    /**
     * The same for changes in parts, each of which has only keys beyond those of the one before.
     *
     * @param runner does some tasks, perhaps side by side, and returns when they have ended
     */
    default void write(List<Consumer<Writer>> parts, Consumer<List<Runnable>> runner) {
        write(writer -> parts.forEach(part -> part.accept(writer)));
    }

    Snapshot snapshot();

    /** A map that starts equal to this one. It shares the files, so it costs no time for each entry. */
    DiskMap copy();
}
