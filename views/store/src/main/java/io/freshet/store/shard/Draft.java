package io.freshet.store.shard;

import io.freshet.core.row.RowBatch;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one view will hold once a step that arrives in pieces is whole. */
sealed interface Draft extends MapOwner {
    RowBag contents();

    /** With {@code summed} it keeps the rows in a map, which adds up those that repeat and can spill. */
    void add(RowBatch rows, boolean summed);

    /** The size of {@link #difference}. */
    long differenceBytes();

    /** What installing it changes, in memory. */
    List<RowBatch> difference();

    /** Batches that would make the same draft again, to be read on any thread. */
    Pieces<RowBatch> received();

    /** The view's contents, and changes to them. */
    final class Amendment implements Draft {
        private final RowBag contents;
        private final List<RowBatch> listed = new ArrayList<>();
        private final RowBag unlisted = new RowBag();
        private long listedBytes;

        Amendment(RowBag contents) {
            this.contents = contents;
        }

        @Override
        public RowBag contents() {
            return contents;
        }

        @Override
        public void add(RowBatch rows, boolean summed) {
            contents.add(rows);
            if (summed) {
                unlisted.add(rows);
            } else {
                listed.add(rows);
                listedBytes += rows.byteSize();
            }
        }

        @Override
        public long differenceBytes() {
            return listedBytes + unlisted.byteSize();
        }

        @Override
        public List<RowBatch> difference() {
            return received().toList();
        }

        @Override
        public Pieces<RowBatch> received() {
            return Pieces.concat(List.of(Pieces.of(List.copyOf(listed)), unlisted.snapshot()));
        }

        /** The batches that its {@link #difference} will start with. */
        List<RowBatch> listed() {
            return Collections.unmodifiableList(listed);
        }

        @Override
        public void forEachMap(Consumer<SpillingMap> visitor) {
            contents.forEachMap(visitor);
            unlisted.forEachMap(visitor);
        }
    }

    /** {@code surplus} is the old contents less the new so far; null for a first fill, which nobody needs as a delta. */
    record Replacement(RowBag contents, @Nullable RowBag surplus) implements Draft {
        @Override
        public void add(RowBatch rows, boolean summed) {
            contents.add(rows);
            if (surplus != null) {
                surplus.subtract(rows);
            }
        }

        @Override
        public long differenceBytes() {
            return surplus == null ? 0 : surplus.byteSize();
        }

        @Override
        public List<RowBatch> difference() {
            return surplus == null
                    ? List.of()
                    : surplus.snapshot().map(Batches::negate).toList();
        }

        @Override
        public Pieces<RowBatch> received() {
            return contents.snapshot();
        }

        @Override
        public void forEachMap(Consumer<SpillingMap> visitor) {
            contents.forEachMap(visitor);
            if (surplus != null) {
                surplus.forEachMap(visitor);
            }
        }
    }
}
