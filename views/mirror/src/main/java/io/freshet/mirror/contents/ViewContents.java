package io.freshet.mirror.contents;

import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.plan.IndexDef;
import io.freshet.plan.IndexScan;
import io.freshet.plan.Top;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.storage.Spillable;
import io.freshet.storage.Storage;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A view's rows and errors. Each index holds every row, so a view that is filtered one way is kept just once. The indexes of a
 * view that the heap has no room for spill to disk, and one without a key is added for scans.
 */
public final class ViewContents implements Spillable.Owner {
    private static final int MAX_INDEXES = 4;
    private static final long MIN_BYTES_TO_INDEX = 16 << 10;
    /** A transaction that is further behind than this reads without the declared indexes. */
    private static final long MAX_LATER_BYTES = 1 << 20;

    /** Every read scans the recent changes, which takes some microseconds at this size. */
    private static final long MAX_RECENT_BYTES = 8 << 10;

    /** Another index on disk must leave room for its compaction, and for the view to grow. */
    private static final int DISK_ROOM_FACTOR = 4;

    private static final Duration UNUSED_AFTER = Duration.ofMinutes(1);

    private final Env env;
    private final Storage storage;
    /** The first is always complete. It has no key if the indexes {@linkplain #spills spill}. */
    private final List<Use> indexes = new ArrayList<>();

    private final RowBag errors = new RowBag();
    private final DeclaredIndexes declared = new DeclaredIndexes();
    /** Changes that no index has yet. Indexing them in bulk touches each bucket less often, and delays no delivery. */
    private final List<RowBatch> recent = new ArrayList<>();

    /** What is left to index of a big step. */
    private final Deque<RowBatch> unindexed = new ArrayDeque<>();

    private long recentBytes;
    private boolean spills;

    private static final class Use {
        final ViewIndex index;
        boolean complete;
        long usedNanos;

        Use(ViewIndex index, boolean complete, long now) {
            this.index = index;
            this.complete = complete;
            this.usedNanos = now;
        }
    }

    /** Empty contents, to be indexed by these columns. */
    public ViewContents(Env env, Storage storage, KeyColumns columns, long expectedBytes) {
        this.env = env;
        this.storage = storage;
        indexes.add(new Use(new ViewIndex(columns, expectedBytes), true, env.nanoTime()));
    }

    /** How much of the heap its indexes take, unless they spill. */
    public long indexedBytes() {
        if (spills) {
            return 0;
        }
        long bytes = declared.count() * indexes.getFirst().index.byteSize();
        for (Use use : indexes) {
            bytes += use.index.byteSize();
        }
        return bytes;
    }

    /** Leaves its indexes to the storage from now on, and gives up the declared ones, which can't spill. */
    public void startSpilling() {
        indexRecent();
        spills = true;
        declared.clear();
        Use keyless = find(KeyColumns.NONE);
        if (keyless == null) {
            keyless = new Use(indexes.getFirst().index.withoutKey(), true, env.nanoTime());
        }
        indexes.remove(keyless);
        indexes.addFirst(keyless);
    }

    @Override
    public void forEachSpillable(Consumer<Spillable> visitor) {
        if (spills) {
            indexes.stream().filter(use -> use.complete).forEach(use -> visitor.accept(use.index));
        }
    }

    /** Adds a piece of the snapshot that the contents start from. */
    public void load(RowBatch piece) {
        RowBatch rows = takeErrors(piece);
        indexes.forEach(use -> use.index.add(rows, true));
    }

    public void add(RowBatch changes) {
        boolean wasDue = recentBytes > MAX_RECENT_BYTES;
        Batches.append(recent, takeErrors(changes));
        recentBytes += changes.byteSize();
        if (recentBytes > 2L * Batches.PIECE_BYTES) {
            indexRecent();
        } else if (!wasDue && recentBytes > MAX_RECENT_BYTES) {
            env.schedule(Duration.ZERO, this::indexRecent);
        }
    }

    /**
     * Adds a big step, and indexes it between other events. Until that is done only {@link #candidates} may be asked for rows.
     *
     * @param onBatch told the size of each batch that has been indexed
     */
    public void addGradually(List<RowBatch> changes, LongConsumer onBatch, Runnable done) {
        changes.forEach(batch -> unindexed.add(takeErrors(batch)));
        fill(
                batch -> {
                    index(List.of(batch));
                    onBatch.accept(batch.byteSize());
                },
                unindexed::poll,
                done);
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

    /** Every row, added up only as it is read; or null if that can't be done, or the view has an error to report. */
    public @Nullable List<RowBatch> lazyRows() {
        indexRecent();
        return error() == null ? indexes.getFirst().index.lazySum() : null;
    }

    /** Changes that add up to the errors and at least the rows that pass the filter. */
    public Changes candidates(Filter filter) {
        Use use = filter.keyColumns().isEmpty() ? null : find(filter.keyColumns());
        Changes others = Changes.of(List.copyOf(recent))
                .plus(Changes.of(List.copyOf(unindexed)))
                .plus(errors());
        if (use == null || !use.complete) {
            return indexes.getFirst().index.all().plus(others);
        }
        use.usedNanos = env.nanoTime();
        return use.index.lookUp(filter.key()).plus(others);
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
        ViewIndex source = indexes.getFirst().index;
        if (filter.keyColumns().isEmpty() || source.byteSize() < MIN_BYTES_TO_INDEX || !makeRoom()) {
            return true;
        }
        Use added = new Use(new ViewIndex(filter.keyColumns(), spills ? 0 : source.byteSize()), false, env.nanoTime());
        indexes.add(added);
        // It may go on being filled after these contents have been replaced, when nothing else would list it.
        Runnable unwatch = storage.watchSpillables(visitor -> {
            if (spills) {
                visitor.accept(added.index);
            }
        });
        fill(batch -> added.index.add(batch, true), source.all().pieces(), () -> {
            unwatch.run();
            complete(added);
            onBuilt.run();
        });
        return false;
    }

    /** Keeps the ordered indexes that the catalog has for the view, and builds new ones between other events. */
    public void declare(ViewDef view, List<IndexDef> wanted) {
        declared.declare(view, spills ? List.of() : wanted).forEach((definition, index) -> {
            Pieces<RowBatch> rows = indexes.getFirst().index.all().pieces();
            fill(index::add, () -> spills ? null : rows.next(), () -> declared.markBuilt(definition));
        });
    }

    /** How a declared index can narrow a read, if one can. */
    public Optional<IndexScan> chooseIndex(ViewDef view, Expr condition, Top top) {
        return declared.choose(view, condition, top);
    }

    /** A query that gives at least the first {@code wanted} rows of the scan, as they were before the {@code later} changes. */
    public Query query(IndexScan scan, Filter filter, long wanted, Changes later) {
        if (later.byteSize() > MAX_LATER_BYTES) {
            return new Query(filter, candidates(filter), later);
        }
        indexRecent();
        Query narrowed = declared.query(scan, filter, wanted, later.pieces().toList());
        return new Query(filter, narrowed.added().plus(errors()), narrowed.removed());
    }

    private void indexRecent() {
        index(recent);
        recent.clear();
        recentBytes = 0;
    }

    private void index(List<RowBatch> batches) {
        batches.forEach(declared::add);
        for (Use use : indexes) {
            batches.forEach(changes -> use.index.add(changes, false));
        }
    }

    /** Keeps the batch's errors, and returns the rest. */
    private RowBatch takeErrors(RowBatch changes) {
        if (!ErrorRows.anyIn(changes)) {
            return changes;
        }
        RowBatch.Builder rows = RowBatch.builder();
        RowBatch.Builder errorRows = RowBatch.builder();
        for (RowBatch.Cursor row = changes.cursor(); row.next(); ) {
            (ErrorRows.isError(row) ? errorRows : rows).add(row);
        }
        errors.add(errorRows.build());
        return rows.build();
    }

    /** Changes that arrive meanwhile go straight to the new index, since a sum doesn't depend on order. */
    private void fill(Consumer<RowBatch> index, Pieces<RowBatch> rows, Runnable onBuilt) {
        env.schedule(
                Duration.ZERO,
                () -> storage.whenRoom(() -> {
                    for (long bytes = 0; bytes < Batches.PIECE_BYTES; ) {
                        RowBatch batch = rows.next();
                        if (batch == null) {
                            onBuilt.run();
                            return;
                        }
                        index.accept(batch);
                        bytes += batch.byteSize();
                    }
                    storage.noteWritten(Batches.PIECE_BYTES);
                    fill(index, rows, onBuilt);
                }));
    }

    private void complete(Use use) {
        use.complete = true;
        if (spills) {
            return;
        }
        indexes.remove(use);
        indexes.addFirst(use);
        // An index without a key was good only for scans, which any index serves.
        indexes.removeIf(other -> other.index.columns().isEmpty());
    }

    private boolean makeRoom() {
        long now = env.nanoTime();
        indexes.subList(1, indexes.size())
                .removeIf(use -> use.complete && now - use.usedNanos > UNUSED_AFTER.toNanos());
        return indexes.size() < MAX_INDEXES
                && (!spills
                        || env.disk().freeBytes()
                                > DISK_ROOM_FACTOR * indexes.getFirst().index.byteSize());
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
