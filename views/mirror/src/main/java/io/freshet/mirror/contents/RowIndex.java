package io.freshet.mirror.contents;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All the rows of a view, in buckets by the hash of a key. A change is only appended to its bucket, and a bucket is
 * added up when it has doubled. So a change costs the same whether its key has one row or a million, and what a
 * lookup returns is immutable. The table grows by splitting one bucket at a time (linear hashing).
 */
final class RowIndex {
    private static final int BYTES_PER_BUCKET = 8 << 10;
    private static final int MAX_LAZY_BUCKET_BYTES = 256 << 10;
    private static final int SLACK_BYTES = 512;
    private static final int ROWS_AHEAD = 64;

    private final KeyColumns columns;
    private final RowBuilder scratch = new RowBuilder();
    private final List<Bucket> buckets = new ArrayList<>();
    private long byteSize;

    @SuppressWarnings("unused") // It keeps the compiler from dropping the reads of prefetch.
    private int touched;

    private static final class Bucket {
        final List<RowBatch> sealed = new ArrayList<>(1);
        RowBatch.Builder open = RowBatch.builder();
        long bytes;
        long addUpAt = SLACK_BYTES;

        List<RowBatch> seal() {
            if (!open.isEmpty()) {
                Batches.append(sealed, open.build());
                open = RowBatch.builder();
            }
            return sealed;
        }

        void replace(List<RowBatch> rows) {
            sealed.clear();
            sealed.addAll(rows);
            bytes = Batches.byteSize(rows);
            addUpAt = 2 * bytes + SLACK_BYTES;
        }
    }

    RowIndex(KeyColumns columns, long expectedBytes) {
        this.columns = columns;
        for (long bytes = 0; bytes <= expectedBytes + expectedBytes / 2; bytes += BYTES_PER_BUCKET) {
            buckets.add(new Bucket());
        }
    }

    KeyColumns columns() {
        return columns;
    }

    long byteSize() {
        return byteSize;
    }

    /**
     * Adds changes, none of them an error.
     *
     * @param distinct whether these are mostly rows that it doesn't have, so that adding up would gain nothing
     */
    void add(RowBatch changes, boolean distinct) {
        RowBatch.Cursor ahead = changes.cursor();
        RowBatch.Cursor row = changes.cursor();
        long[] hashes = new long[Math.min(changes.size(), ROWS_AHEAD)];
        for (int left = changes.size(); left > 0; left -= hashes.length) {
            int count = 0;
            while (count < hashes.length && ahead.next()) {
                hashes[count++] = hashOf(ahead);
            }
            prefetch(hashes, count);
            for (int i = 0; i < count && row.next(); i++) {
                add(row, hashes[i], distinct);
            }
        }
    }

    /** Finding a bucket's end takes four misses of the cache in a row. In a loop this short, those of many rows overlap. */
    private void prefetch(long[] hashes, int count) {
        int sum = 0;
        for (int i = 0; i < count; i++) {
            sum += buckets.get(bucketOf(hashes[i])).open.touchEnd();
        }
        touched = sum;
    }

    private void add(RowBatch.Cursor row, long hash, boolean distinct) {
        Bucket bucket = buckets.get(bucketOf(hash));
        int before = bucket.open.byteSize();
        int added = bucket.open.add(row).byteSize() - before;
        bucket.bytes += added;
        byteSize += added;
        bucket.addUpAt += distinct ? 2L * added : 0;
        if (bucket.bytes > bucket.addUpAt || bucket.open.byteSize() > Batches.PIECE_BYTES) {
            compact(bucket);
        }
        if (byteSize > (long) buckets.size() * BYTES_PER_BUCKET) {
            split();
        }
    }

    /** Changes that add up to the rows with this key, among those of a few other keys. */
    List<RowBatch> lookUp(Slice key) {
        return List.copyOf(buckets.get(bucketOf(key.hash())).seal());
    }

    /** Changes that add up to all the rows. */
    List<RowBatch> all() {
        List<RowBatch> all = new ArrayList<>();
        buckets.forEach(bucket -> all.addAll(bucket.seal()));
        return all;
    }

    /**
     * Each row once, in a list that adds up a bucket whenever its batch is asked for, on any thread. So a reader of the
     * first few rows pays for no others. Null if a bucket is too big to add up between other work.
     */
    @Nullable
    List<RowBatch> lazySum() {
        if (buckets.stream().anyMatch(bucket -> bucket.bytes > MAX_LAZY_BUCKET_BYTES)) {
            return null;
        }
        List<List<RowBatch>> parts = buckets.stream()
                .filter(bucket -> bucket.bytes > 0)
                .map(bucket -> List.copyOf(bucket.seal()))
                .toList();
        return new AbstractList<>() {
            @Override
            public RowBatch get(int index) {
                RowBatch.Builder rows = RowBatch.builder();
                RowSum.of(parts.get(index)).forEach(rows::addAll);
                return rows.build();
            }

            @Override
            public int size() {
                return parts.size();
            }
        };
    }

    private void compact(Bucket bucket) {
        List<RowBatch> changes = bucket.seal();
        if (bucket.bytes > bucket.addUpAt) {
            byteSize -= bucket.bytes;
            bucket.replace(RowSum.of(changes));
            byteSize += bucket.bytes;
        }
    }

    private void split() {
        int source = buckets.size() - Integer.highestOneBit(buckets.size());
        Bucket old = buckets.get(source);
        Bucket added = new Bucket();
        buckets.add(added);
        Batches staying = new Batches();
        Batches moving = new Batches();
        for (RowBatch batch : old.seal()) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                // Not one call on a choice of the two: compiled by JDK 25.0.3 under ZGC, that found a null there.
                if (bucketOf(hashOf(row)) == source) {
                    staying.add(row);
                } else {
                    moving.add(row);
                }
            }
        }
        old.replace(staying.take());
        added.replace(moving.take());
    }

    /** Without a key, rows are spread by their whole selves. */
    private long hashOf(RowBatch.Cursor row) {
        return (columns.isEmpty() ? Slice.of(row) : columns.keyOf(row, scratch)).hash();
    }

    private int bucketOf(long hash) {
        int round = Integer.highestOneBit(buckets.size());
        int bucket = (int) hash & (2 * round - 1);
        return bucket < buckets.size() ? bucket : bucket - round;
    }
}
