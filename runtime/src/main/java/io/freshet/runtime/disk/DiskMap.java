package io.freshet.runtime.disk;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Entries on disk, in the order of their keys' {@linkplain Slice#place places}. It is scratch: only what {@link
 * Disk#saveMap} has saved outlives the process. Its files go once neither it nor any of its snapshots can be reached.
 *
 * <p>Calls block, and throw {@link DiskException}. One thread at a time may use a map, and any number its snapshots.
 */
public interface DiskMap {
    /** Takes changes in ascending order of place, and then of key as unsigned bytes. */
    @FunctionalInterface
    interface Writer {
        /** A null value removes the key. */
        void write(long place, Slice key, @Nullable Slice value);
    }

    /** The entries at one time, for good. */
    interface Snapshot {
        @Nullable
        Slice get(long place, Slice key);

        /** Visits the entries whose places are at least {@code from} and less than {@code to}. */
        void scan(long from, long to, RowMapView.Visitor visitor);
    }

    /**
     * One file of a saved map.
     *
     * @param checksum of its bytes, or 0 for a file that carries checksums of its own
     */
    record SavedFile(String name, long size, long checksum) {}

    /** Makes the changes that {@code changes} gives to its writer. */
    void write(Consumer<Writer> changes);

    Snapshot snapshot();

    /** A map that starts equal to this one. It shares the files, so it costs no time for each entry. */
    DiskMap copy();
}
