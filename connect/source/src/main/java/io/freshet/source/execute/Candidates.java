package io.freshet.source.execute;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.TableView;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rows that a statement has to look at, a few hundred at a time. */
interface Candidates {
    boolean hasMore();

    /** The next rows, which may be none. */
    RowBatch next(Turn turn);

    /** Whether they come from an image, which nothing that others commit can alter. */
    boolean isFrozen();

    /** The rows under some keys, each looked up when it is reached. */
    final class ByKey implements Candidates {
        private static final int BATCH_ROWS = 512;
        private static final int BATCH_BYTES = 256 << 10;

        private final Iterator<Slice> keys;
        private final Function<Slice, @Nullable Slice> lookup;
        private final long paddingBytes;

        /** @param paddingBytes how much each row may grow when it is completed */
        ByKey(List<Slice> keys, Function<Slice, @Nullable Slice> lookup, long paddingBytes) {
            this.paddingBytes = paddingBytes;
            this.keys = keys.iterator();
            this.lookup = lookup;
        }

        @Override
        public boolean hasMore() {
            return keys.hasNext();
        }

        @Override
        public RowBatch next(Turn turn) {
            RowBatch.Builder rows = RowBatch.builder();
            int count = 0;
            for (;
                    count < BATCH_ROWS && rows.byteSize() + count * paddingBytes < BATCH_BYTES && keys.hasNext();
                    count++) {
                Slice row = lookup.apply(keys.next());
                if (row != null) {
                    rows.add(1, row.data(), row.offset(), row.length());
                }
            }
            turn.spend(count, rows.byteSize() + count * paddingBytes);
            return rows.build();
        }

        @Override
        public boolean isFrozen() {
            return false;
        }
    }

    /** Every row of a table. */
    final class All implements Candidates {
        private static final long MOST_SHORT_ROWS = 16_384;

        private final RowBatch.Builder rows = RowBatch.builder();
        private final TableView table;
        private final boolean frozen;
        private final long paddingBytes;
        private final long end;
        private long place;
        private long scanned;

        All(TableView table, boolean frozen, long paddingBytes) {
            this(table, frozen, paddingBytes, new Stretch(0, RowMapView.END));
        }

        private All(TableView table, boolean frozen, long paddingBytes, Stretch stretch) {
            this.place = stretch.from();
            this.end = stretch.to();
            this.paddingBytes = paddingBytes;
            this.table = table;
            this.frozen = frozen;
        }

        @Override
        public boolean hasMore() {
            return place < end;
        }

        @Override
        public RowBatch next(Turn turn) {
            RowBatch page = nextPage();
            turn.spend(1 + page.size(), page.byteSize() + page.size() * paddingBytes);
            scanned += page.size();
            return page;
        }

        RowBatch nextPage() {
            place = table.scanPage(
                    place, end, paddingBytes, (_, row) -> rows.add(1, row.data(), row.offset(), row.length()));
            return rows.build();
        }

        /** Whether the rest is worth other threads. Short scans stay on the loop, where few of them overlap and conflict. */
        boolean isLong() {
            return frozen && scanned > MOST_SHORT_ROWS;
        }

        /** What is left, in stretches of about so many bytes that any threads may read. */
        Stream<All> split(long bytes) {
            long count = RowMapView.END / table.placesOf(bytes) + table.entryCount() * paddingBytes / bytes;
            return Stretch.cut(place, count).map(stretch -> new All(table, frozen, paddingBytes, stretch));
        }

        @Override
        public boolean isFrozen() {
            return frozen;
        }
    }
}
