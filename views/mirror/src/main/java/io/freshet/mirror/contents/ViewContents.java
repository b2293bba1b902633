package io.freshet.mirror.contents;

import io.freshet.catalog.IndexDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMapView;
import io.freshet.expr.Expr;
import io.freshet.mirror.runs.Run;
import io.freshet.plan.read.Access;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Indexes;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.Pieces;
import io.freshet.store.rows.RowBag;
import io.freshet.store.rows.RowSum;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A view's rows and errors, or a sum of changes to them. The rows are kept once, however many indexes they have, on the heap or in
 * files.
 */
public final class ViewContents {
    /** So much is sorted, merged or added up on the loop, in about a millisecond. */
    public static final long LIGHT_BYTES = RunSet.LIGHT_BYTES;

    private final Env env;
    private final RunSet rows;
    private final ViewIndexes indexes;
    private final RowBag errors = new RowBag();

    /**
     * How a read would go.
     *
     * @param rows about how many it would meet, if it didn't stop early
     */
    public record Outlook(Access access, long rows) {}

    /**
     * Empty contents, to be indexed by these columns.
     *
     * @param onProgress told when a request that was told to wait may be able to go on
     */
    public ViewContents(Env env, RunMemory memory, KeyColumns columns, Runnable onProgress) {
        this.env = env;
        this.rows = new RunSet(env, memory, List.of(), onProgress);
        this.indexes = new ViewIndexes(env, rows, columns);
    }

    /** Adds one of many pieces, of a snapshot or a difference, that nobody reads before the last. */
    public void load(RowBatch piece) {
        rows.add(takeErrors(piece), true);
    }

    /** Adds changes, however many. They can be read at once, and are sorted and indexed later. */
    public void add(RowBatch changes) {
        rows.add(takeErrors(changes), false);
    }

    /** Adds changes without reading the rows of their runs. */
    public void add(Changes changes) {
        Pieces<RowBatch> loose = changes.loose();
        for (RowBatch batch = loose.next(); batch != null; batch = loose.next()) {
            add(batch);
        }
        rows.addRuns(changes.runs());
    }

    /**
     * Adds a difference that {@linkplain #sortAll is sorted}, by joining the two lists of runs. The difference is left empty.
     *
     * @return what it held
     */
    public Changes absorb(ViewContents difference) {
        Changes changes = difference.all();
        changes.batches().forEach(errors::add);
        rows.absorb(difference.rows);
        return changes;
    }

    /** Says whether every row is in a run. If not, they are being sorted, and that is told as progress. */
    public boolean sortAll() {
        rows.sortAll();
        return rows.isSorted();
    }

    /** Sorts its rows when the loop has time, if that is still wanted then. */
    public void sortAllSoon(BooleanSupplier isWanted) {
        rows.sortAllSoon(isWanted);
    }

    public long unsortedBytes() {
        return rows.unsortedBytes();
    }

    /** Changes that add up to all its rows and errors. They have no bags. */
    public Changes all() {
        return errors.byteSize() == 0
                ? rows.all()
                : rows.all().plus(Changes.of(errors.snapshot().toList()));
    }

    /** Each of its rows and errors once, unless they take over so many bytes. */
    public @Nullable List<RowBatch> addedUpWithin(long bytes) {
        if (rows.byteSize() > bytes) {
            return null;
        }
        Changes all = all();
        Batches sorted = new Batches();
        if (!all.runs().isEmpty()) {
            Run.scan(all.runs(), 0, RowMapView.END, sorted::add);
        }
        return RowSum.of(all.plus(Changes.of(sorted.take())).batches());
    }

    /** Keeps the indexes that the view has now, so that its reads can use these runs beside its own. */
    public void indexLike(ViewContents view) {
        if (!rows.keys().equals(view.rows.keys())) {
            rows.index(view.rows.keys());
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
        return rows.candidates(filter).plus(errors());
    }

    /** Says whether a subscriber's filter is best answered now. If not, rows are being sorted or indexed for it. */
    public boolean prepare(Filter filter) {
        if (filter.keyColumns().isEmpty()) {
            return rows.settle(filter);
        }
        HashedKey key = new HashedKey(filter.keyColumns());
        boolean isSettled = rows.settle(filter);
        return (!indexes.use(key) || rows.isBuilt(key)) && isSettled;
    }

    /** Keeps the ordered indexes that the catalog has for the view. Reads do without a new one until it is built. */
    public void declare(ViewDef view, List<IndexDef> wanted) {
        indexes.declare(view, wanted);
    }

    /**
     * Starts a read of the rows as they were before the {@code later} changes, as {@link Query#runOn} does. Returns null if it must
     * wait for rows to be sorted or indexed.
     */
    public @Nullable CompletableFuture<List<RowBatch>> read(
            Expr condition, Filter filter, Wanted wanted, Changes later, Env reader, BooleanSupplier isWanted) {
        if (!rows.settle(filter)) {
            return null;
        }
        Access access = Access.choose(condition, wanted, indexes.offer(filter.types(), true));
        AccessPath path = access.path();
        if (access.otherwise() != null) {
            Optional<CompletableFuture<List<RowBatch>>> soon =
                    new Query(filter, candidates(filter), later, path).runIfLight(env);
            if (soon.isPresent()) {
                return soon.get();
            }
            path = access.otherwise();
        }
        AccessPath ready = whenReady(path, condition, filter, wanted);
        return ready == null ? null : new Query(filter, candidates(filter), later, ready).runOn(reader, isWanted);
    }

    /** The query for a subscriber's first rows, by an index if one serves. Null while it must wait for that to be built. */
    public @Nullable Query query(Expr condition, Filter filter) {
        AccessPath path = whenReady(
                Access.choose(condition, Wanted.ALL, indexes.offer(filter.types(), true))
                        .path(),
                condition,
                filter,
                Wanted.ALL);
        return path == null
                ? null
                : new Query(filter, candidates(filter), Changes.NONE, path instanceof AccessPath.Scan ? null : path);
    }

    /** The path, or another if its index can't be had. Null while that is being built. */
    private @Nullable AccessPath whenReady(AccessPath path, Expr condition, Filter filter, Wanted wanted) {
        if (path instanceof AccessPath.ByKey byKey) {
            HashedKey key = new HashedKey(KeyColumns.of(byKey.columns(), filter.types()));
            if (!indexes.use(key)) {
                return Access.choose(condition, wanted, indexes.offer(filter.types(), false))
                        .path();
            } else if (!rows.isBuilt(key)) {
                return null;
            }
        }
        return path;
    }

    /** Null while such a read would wait for rows to be sorted. */
    public @Nullable Outlook explain(Expr condition, Filter filter, Wanted wanted) {
        if (!rows.settle(filter)) {
            return null;
        }
        Indexes offer = indexes.offer(filter.types(), true);
        Access access = Access.choose(condition, wanted, offer);

        long met = switch (access.path()) {
            case AccessPath.Total _ -> Run.total(rows.runs()).orElse(Long.MAX_VALUE);
            case AccessPath.ByKey key
            when !offer.hashed().contains(key.columns()) -> key.keys().size();
            case AccessPath path -> offer.count(path);
        };
        return new Outlook(access, met);
    }

    /** Whether the rows fit neither in memory nor on the disk, and must be let go. It is told as progress. */
    public boolean isGivenUp() {
        return rows.isGivenUp();
    }

    RunSet runs() {
        return rows;
    }

    /** Keeps the batch's errors, and returns the rest. */
    private RowBatch takeErrors(RowBatch changes) {
        if (!ErrorRows.anyIn(changes)) {
            return changes;
        }
        RowBatch.Builder others = RowBatch.builder();
        RowBatch.Builder errorRows = RowBatch.builder();
        for (RowBatch.Cursor row = changes.cursor(); row.next(); ) {
            (ErrorRows.isError(row) ? errorRows : others).add(row);
        }
        errors.add(errorRows.build());
        return others.build();
    }
}
