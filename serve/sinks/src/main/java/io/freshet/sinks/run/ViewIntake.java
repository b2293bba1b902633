package io.freshet.sinks.run;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.ViewRows;
import io.freshet.runtime.Pool;
import io.freshet.runtime.disk.DiskException;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Follows a view for one session: from its contents at some version, through every change since. It goes on while the target is busy,
 * so a slow target needs no history. It reads one batch in each turn of the loop.
 */
final class ViewIntake implements MapOwner {
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(100);
    private static final Duration FAILING_VIEW_PAUSE = Duration.ofMillis(500);
    /** A subscription's first update is a copy, which a load would keep for long. A read shares the mirror's rows. */
    private static final long MOST_KEPT_BYTES = 1 << 20;

    private static final int COUNTED_AT_ONCE = 8;

    /** Hears it on the loop. */
    interface Listener {
        /** These are the rows that the changes start from. */
        void onContents(List<RowBatch> rows, Moment moment);

        /** All changes up to a moment have been added. */
        void onReached();

        /** It can't go on. With 72000, the version that it was to start from is gone. */
        void onEnded(SqlException reason);
    }

    private final SinkEnv env;
    private final Storage storage;
    private final ViewDef view;
    private final Target target;
    private final @Nullable KeyCounts counts;
    private final Listener listener;
    private final Runnable unwatch;
    private PendingChanges pending;
    private @Nullable Subscription subscription;
    private @Nullable Pin pin;
    private @Nullable CompletableFuture<ViewRows> pinnedRead;
    /** Where the contents and all changes so far lead. Null while the contents are awaited. */
    private @Nullable Frontier frontier;

    private @Nullable Moment reached;
    private @Nullable String viewFailure;
    private boolean isReading;
    private boolean isClosed;

    ViewIntake(SinkEnv env, Storage storage, ViewDef view, Target target, boolean countsKeys, Listener listener) {
        this.env = env;
        this.storage = storage;
        this.view = view;
        this.target = target;
        this.counts = countsKeys ? new KeyCounts(target) : null;
        this.listener = listener;
        this.pending = new PendingChanges(target);
        this.unwatch = storage.watch(this);
    }

    /** Starts from the view's present contents. */
    void begin() {
        subscribe();
    }

    /** Starts from an earlier version, whose contents are read only if the caller or the counts need them. */
    void resume(ViewVersion version, boolean needsContents) {
        Moment moment = new Moment(version.moment(), 0, 0, version.frontier().without(Frontier.HISTORY));
        if (!env.versionAt(moment, view).equals(version)) {
            listener.onEnded(new SqlException(SqlState.SNAPSHOT_TOO_OLD, "its version is of another history"));
            return;
        }
        frontier = moment.frontier();
        subscribe();
        if (needsContents || counts != null) {
            readContentsAt(
                    moment,
                    () -> {},
                    () -> listener.onEnded(
                            new SqlException(SqlState.SNAPSHOT_TOO_OLD, "its version is no longer kept")));
        }
    }

    /** The moment that the changes lead to, or null if there is none that a target could show. */
    @Nullable
    Moment writable() {
        return isReading || !keysAreUnique() ? null : reached;
    }

    /** The latest moment with the same rows as this one. */
    Moment renewed(Moment moment) {
        Moment latest = subscription == null ? null : subscription.latest();
        return latest != null
                        && latest.seq() > moment.seq()
                        && latest.frontier().equals(moment.frontier())
                ? latest
                : moment;
    }

    boolean keysAreUnique() {
        return counts == null || counts.areUnique();
    }

    boolean hasChanges() {
        return !pending.isEmpty();
    }

    KeyedChanges takeChanges() {
        KeyedChanges taken = pending.finish();
        pending = new PendingChanges(target);
        return taken;
    }

    /** What is wrong with the view's rows, as of the last moment that was reached. */
    @Nullable
    String fault(SinkColumns columns) {
        return viewFailure != null
                ? viewFailure
                : counts == null || counts.areUnique()
                        ? null
                        : "its key to be unique: " + counts.describeRepeated(columns);
    }

    void close() {
        isClosed = true;
        unwatch.run();
        unpin();
        unsubscribe();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        pending.forEachMap(visitor);
        if (counts != null) {
            counts.forEachMap(visitor);
        }
    }

    @Override
    public void giveUp(SpillingMap map, DiskException cause) {
        listener.onEnded(noRoom(cause));
    }

    static SqlException noRoom(DiskException cause) {
        return new SqlException(SqlState.DISK_FULL, "the gateway's disk is full or failing: " + cause.getMessage());
    }

    private void subscribe() {
        if (!isClosed) {
            subscription = env.mirror()
                    .subscribe(
                            new SubscriptionRequest(view, Exprs.TRUE, frontier, Frontier.EMPTY, PROGRESS_INTERVAL),
                            () -> env.loop().execute(this::poll));
        }
    }

    private void unsubscribe() {
        if (subscription != null) {
            subscription.close();
            subscription = null;
        }
    }

    private void unpin() {
        if (pin != null && pinnedRead != null) {
            pinnedRead.cancel(false);
            pin.close();
        }
        pin = null;
        pinnedRead = null;
    }

    private void poll() {
        Update update;
        try {
            update = subscription == null || isReading ? null : subscription.poll();
            if (update == null) {
                return;
            }
            env.controller().refuseFutureUpdate(view, update.moment());
        } catch (SqlException e) {
            onFailure(e);
            return;
        }
        Moment moment = update.moment();
        if (frontier == null && update.heapBytes() > MOST_KEPT_BYTES) {
            readContentsAt(
                    moment, () -> reach(moment), () -> readContents(update.changes(), moment, () -> reach(moment)));
        } else if (frontier == null) {
            readContents(update.changes(), moment, () -> reach(moment));
        } else {
            read(update.changes(), 0, () -> reach(moment));
        }
    }

    private void reach(Moment moment) {
        frontier = moment.frontier();
        reached = moment;
        viewFailure = null;
        listener.onReached();
    }

    /** A view whose query fails recovers by itself, and can then be resumed across the failure. */
    private void onFailure(SqlException failure) {
        unsubscribe();
        if (failure.state() == SqlState.SNAPSHOT_TOO_OLD
                || failure.state() == SqlState.UNDEFINED_TABLE
                || failure.state() == SqlState.DISK_FULL) {
            listener.onEnded(failure);
        } else {
            viewFailure = "its view, which fails: " + failure.error().message();
            env.loop().schedule(FAILING_VIEW_PAUSE, this::subscribe);
            listener.onReached();
        }
    }

    private void readContentsAt(Moment moment, Runnable then, Runnable otherwise) {
        isReading = true;
        pin = env.mirror().pin(moment);
        pinnedRead = pin.read(view, Exprs.TRUE);
        var _ = pinnedRead.whenComplete((rows, failure) -> env.loop().execute(() -> {
            unpin();
            if (failure == null) {
                readContents(rows.rows(), moment, then);
            } else if (!isClosed) {
                otherwise.run();
            }
        }));
    }

    private void readContents(List<RowBatch> rows, Moment moment, Runnable then) {
        count(rows, 0, () -> {
            listener.onContents(rows, moment);
            then.run();
        });
    }

    /** A successor waits for this, so other threads read the batches and find their keys. */
    private void count(List<RowBatch> contents, int from, Runnable then) {
        if (isClosed) {
            return;
        }
        if (counts == null || from == contents.size()) {
            endReading(then);
            return;
        }
        isReading = true;
        int to = Math.min(contents.size(), from + COUNTED_AT_ONCE);
        List<Supplier<Runnable>> tasks = IntStream.range(from, to)
                .<Supplier<Runnable>>mapToObj(number -> () -> findKeys(counts, contents, number))
                .toList();
        env.loop().<Runnable>compute(Pool.Priority.PROMPT, tasks, additions -> {
            additions.stream().takeWhile(_ -> !isClosed).forEach(Runnable::run);
            storage.whenRoom(() -> count(contents, to, then));
        });
    }

    /** Runs off the loop, and returns what is to be done on it. */
    private Runnable findKeys(KeyCounts keys, List<RowBatch> contents, int number) {
        try {
            KeyCounts.KeyedRows found = keys.keysOf(contents.get(number));
            return () -> {
                if (number == 0 && contents.size() > 1) {
                    keys.expect(found, contents.size(), storage.roomBytes());
                }
                keys.add(found);
                storage.noteWritten(2L * found.rows().byteSize());
            };
        } catch (SqlException e) {
            return () -> listener.onEnded(e);
        }
    }

    private void read(List<RowBatch> batches, int next, Runnable then) {
        if (isClosed) {
            return;
        }
        if (next < batches.size()) {
            RowBatch batch;
            try {
                batch = batches.get(next);
            } catch (SqlException e) {
                listener.onEnded(e);
                return;
            }
            pending.add(batch);
            if (counts != null) {
                counts.add(counts.keysOf(batch));
            }
            storage.noteWritten(2L * batch.byteSize());
        }
        isReading = next + 1 < batches.size();
        if (isReading) {
            storage.whenRoom(() -> env.loop().schedule(Duration.ZERO, () -> read(batches, next + 1, then)));
        } else {
            endReading(then);
        }
    }

    private void endReading(Runnable then) {
        isReading = false;
        then.run();
        env.loop().execute(this::poll);
    }
}
