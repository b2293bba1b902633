package io.freshet.connect.sinks;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowMultiset;
import io.freshet.core.storage.Slice;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** How many of a view's rows have each key. It spills to disk. */
final class KeyCounts implements MapOwner {
    private static final int MAX_DESCRIPTION_LENGTH = 300;
    private static final int PREFETCHED = 32;
    private static final int COUNT_BYTES = 2;

    private final SpillingMap countMap = new SpillingMap();
    private final RowMultiset counts = new RowMultiset(countMap);
    /** For each key that several rows have, a row that has had it. */
    private final SpillingMap repeated = new SpillingMap();

    private final RowKeys keyOf;

    KeyCounts(Target target) {
        this.keyOf = new RowKeys(target);
    }

    /** Makes room for the keys of so many batches like this one, as far as they fit. */
    void expect(RowBatch first, int batches, long roomBytes) {
        long keys = 0;
        long bytes = 0;
        for (RowBatch.Cursor entry = first.cursor(); entry.next(); keys++) {
            bytes += keyOf.key(entry).length() + COUNT_BYTES;
        }
        countMap.reserve(keys * batches, bytes * batches, roomBytes);
    }

    void add(RowBatch changes) {
        long[] places = new long[PREFETCHED];
        RowBatch.Cursor ahead = changes.cursor();
        RowBatch.Cursor entry = changes.cursor();
        for (int found = PREFETCHED; found == PREFETCHED; ) {
            for (found = 0; found < PREFETCHED && ahead.next(); found++) {
                places[found] = keyOf.key(ahead).place();
            }
            counts.prefetch(places, found);
            for (int i = 0; i < found && entry.next(); i++) {
                add(places[i], entry);
            }
        }
    }

    private void add(long place, RowBatch.Cursor entry) {
        Slice key = keyOf.key(entry);
        long count = counts.add(place, key, entry.diff());
        if (count > 1) {
            repeated.put(key, Slice.of(entry));
        } else if (count - entry.diff() > 1) {
            repeated.remove(key);
        }
    }

    boolean areUnique() {
        return repeated.size() == 0;
    }

    /** Names one of the keys that are not. */
    String describeRepeated(SinkColumns columns) {
        List<String> keys = new ArrayList<>();
        for (long place = 0; keys.isEmpty(); place = repeated.pageEnd(place)) {
            repeated.scan(
                    place,
                    repeated.pageEnd(place),
                    (_, row) -> keys.add(columns.describeKey(new RowReader().wrap(row.toBytes()))));
        }
        String key = Collections.min(keys);
        return "several rows have "
                + (key.length() > MAX_DESCRIPTION_LENGTH ? key.substring(0, MAX_DESCRIPTION_LENGTH) + "..." : key)
                + (repeated.size() > 1 ? ", one of " + repeated.size() + " such keys" : "");
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(countMap);
        visitor.accept(repeated);
    }
}
