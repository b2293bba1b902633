package io.freshet.mirror.contents;

import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view's rows and errors. Each index holds every row, so a view that is filtered one way is kept just once. */
public final class ViewContents {
    private static final int MAX_INDEXES = 4;
    private static final long MIN_BYTES_TO_INDEX = 16 << 10;
    private static final Duration UNUSED_AFTER = Duration.ofMinutes(1);

    private final Env env;
    /** The first is always complete. */
    private final List<Use> indexes = new ArrayList<>();

    private final RowBag errors = new RowBag();

    private static final class Use {
        final RowIndex index;
        boolean complete;
        long usedNanos;

        Use(KeyColumns columns, boolean complete, long now) {
            this.index = new RowIndex(columns);
            this.complete = complete;
            this.usedNanos = now;
        }
    }

    /** Empty contents, to be indexed by these columns. */
    public ViewContents(Env env, KeyColumns columns) {
        this.env = env;
        indexes.add(new Use(columns, true, env.nanoTime()));
    }

    public void add(RowBatch changes) {
        for (RowBatch.Cursor row = changes.cursor(); row.next(); ) {
            if (ErrorRows.isError(row)) {
                errors.add(RowBatch.builder().add(row).build());
            } else {
                for (int i = 0; i < indexes.size(); i++) {
                    indexes.get(i).index.add(row);
                }
            }
        }
    }

    /** One of the errors that the view's query gives, or null if it gives rows. */
    public @Nullable SqlError error() {
        RowBatch some = errors.byteSize() == 0 ? null : errors.snapshot().next();
        RowBatch.Cursor first = some == null ? null : some.cursor();
        return first != null && first.next() ? ErrorRows.errorOf(first) : null;
    }

    public Changes errors() {
        return Changes.of(errors);
    }

    /** Changes that add up to the errors and at least the rows that pass the filter. */
    public Changes candidates(Filter filter) {
        Use use = filter.keyColumns().isEmpty() ? null : find(filter.keyColumns());
        if (use == null || !use.complete) {
            return Changes.of(indexes.getFirst().index.all()).plus(errors());
        }
        use.usedNanos = env.nanoTime();
        return Changes.of(use.index.lookUp(filter.key())).plus(errors());
    }

    /**
     * Says whether this filter is best answered now. If not, an index is being built for it between other events.
     *
     * @param onBuilt called when an index that this call started is complete
     */
    public boolean prepare(Filter filter, Runnable onBuilt) {
        Use use = find(filter.keyColumns());
        if (use != null) {
            return use.complete;
        }
        RowIndex source = indexes.getFirst().index;
        if (filter.keyColumns().isEmpty() || source.byteSize() < MIN_BYTES_TO_INDEX || !makeRoom()) {
            return true;
        }
        Use added = new Use(filter.keyColumns(), false, env.nanoTime());
        indexes.add(added);
        fill(added, Pieces.of(source.all()), onBuilt);
        return false;
    }

    /** Changes that arrive meanwhile go straight to the new index, since a sum doesn't depend on order. */
    private void fill(Use use, Pieces<RowBatch> rows, Runnable onBuilt) {
        env.schedule(Duration.ZERO, () -> {
            for (long bytes = 0; bytes < Batches.PIECE_BYTES; ) {
                RowBatch batch = rows.next();
                if (batch == null) {
                    complete(use);
                    onBuilt.run();
                    return;
                }
                for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                    use.index.add(row);
                }
                bytes += batch.byteSize();
            }
            fill(use, rows, onBuilt);
        });
    }

    private void complete(Use use) {
        use.complete = true;
        indexes.remove(use);
        indexes.addFirst(use);
        // An index without a key was good only for scans, which any index serves.
        indexes.removeIf(other -> other.index.columns().isEmpty());
    }

    private boolean makeRoom() {
        long now = env.nanoTime();
        indexes.subList(1, indexes.size())
                .removeIf(use -> use.complete && now - use.usedNanos > UNUSED_AFTER.toNanos());
        return indexes.size() < MAX_INDEXES;
    }

    private @Nullable Use find(KeyColumns columns) {
        for (Use use : indexes) {
            if (use.index.columns().equals(columns)) {
                return use;
            }
        }
        return null;
    }
}
