package io.freshet.sinks.run;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowMultiset;
import io.freshet.core.storage.Slice;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** How many of a view's rows have each key. It spills to disk. */
final class KeyCounts implements MapOwner {
    private static final int MAX_DESCRIPTION_LENGTH = 300;
    private static final int PREFETCHED = 32;

    private final SpillingMap countMap = new SpillingMap();
    private final RowMultiset counts = new RowMultiset(countMap);
    /** For each key that several rows have, a row that has had it. */
    private final SpillingMap repeated = new SpillingMap();

    private final Target target;

    /** Rows, and in the same order their keys and the places of those. */
    record KeyedRows(RowBatch rows, RowBatch keys, LongArrayList places) {}

    KeyCounts(Target target) {
        this.target = target;
    }

    /** Any thread may call it. */
    KeyedRows keysOf(RowBatch rows) {
        RowKeys keyOf = new RowKeys(target);
        RowBatch.Builder keys = RowBatch.builder();
        LongArrayList places = new LongArrayList();
        for (RowBatch.Cursor entry = rows.cursor(); entry.next(); ) {
            Slice key = keyOf.key(entry);
            keys.add(1, key.data(), key.offset(), key.length());
            places.add(key.place());
        }
        return new KeyedRows(rows, keys.build(), places);
    }

    /** Makes room for the keys of so many batches like this one, as far as they fit. */
    void expect(KeyedRows first, long batches, long roomBytes) {
        countMap.reserve(first.places.size() * batches, first.keys.byteSize() * batches, roomBytes);
    }

    void add(KeyedRows changes) {
        long[] places = new long[PREFETCHED];
        RowBatch.Cursor key = changes.keys.cursor();
        RowBatch.Cursor entry = changes.rows.cursor();
        for (int done = 0; done < changes.places.size(); done += PREFETCHED) {
            int count = Math.min(PREFETCHED, changes.places.size() - done);
            changes.places.getElements(done, places, 0, count);
            counts.prefetch(places, count);
            for (int i = 0; i < count && key.next() && entry.next(); i++) {
                add(places[i], Slice.of(key), entry);
            }
        }
    }

    private void add(long place, Slice key, RowBatch.Cursor entry) {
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
