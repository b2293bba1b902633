package io.freshet.storage;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.disk.DiskMap;
import org.jspecify.annotations.Nullable;

/** The last few entries that were read from one snapshot. A change reads its key several times on its way. */
final class RecentReads implements DiskMap.Snapshot {
    private static final int SLOTS = 256;
    private static final int MAX_ENTRY_BYTES = 1 << 10;

    private record Read(Slice key, @Nullable Slice value) {}

    private final DiskMap.Snapshot snapshot;
    private final @Nullable Read[] reads = new Read[SLOTS];

    RecentReads(DiskMap.Snapshot snapshot) {
        this.snapshot = snapshot;
    }

    @Override
    public @Nullable Slice get(long place, Slice key) {
        int slot = (int) place & (SLOTS - 1);
        Read last = reads[slot];
        if (last != null && last.key.equals(key)) {
            return last.value;
        }
        Slice value = snapshot.get(place, key);
        if (key.length() + (value == null ? 0 : value.length()) <= MAX_ENTRY_BYTES) {
            // Threads may race here, and an immutable record is safe to publish so.
            reads[slot] = new Read(key.copy(), value);
        }
        return value;
    }

    @Override
    public void scan(long from, long to, RowMapView.Visitor visitor) {
        snapshot.scan(from, to, visitor);
    }
}
