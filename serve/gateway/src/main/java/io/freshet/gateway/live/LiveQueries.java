package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.Effort;
import io.freshet.core.row.RowBatch;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A gateway's live queries, on a loop of their own. Only {@link #open} and {@link #wake} are for other threads. */
public final class LiveQueries {
    private static final Duration SWEEP_PERIOD = Duration.ofSeconds(1);

    /** What nobody uses is kept for a client that comes back, as one does to change one of its queries. */
    private static final long LINGER_NANOS = Duration.ofSeconds(3).toNanos();

    /** More changes than this, for one series, are applied on another thread. */
    private static final long LIGHT_BYTES = 64 << 10;

    private static final int BOARDS_A_TURN = 2048;

    private record SeriesKey(Track track, ClosedQuery query) {}

    private record TableKey(TableDef table, BitSet columns) {}

    private final Cluster cluster;
    private final Env env;
    private final Map<Long, ViewTrack> views = new LinkedHashMap<>();
    private final Map<TableKey, TableTrack> tables = new LinkedHashMap<>();
    private final Map<Set<Track>, Clock> clocks = new LinkedHashMap<>();
    private final Map<SeriesKey, Series> series = new LinkedHashMap<>();
    private final Queue<Runnable> woken = new ConcurrentLinkedQueue<>();
    private final Queue<Board> boards = new ArrayDeque<>();
    private final AtomicBoolean isWorking = new AtomicBoolean();
    private final Set<Board> unchecked = new LinkedHashSet<>();
    private Set<Clock> unused = Set.of();
    private long checkedVersion = -1;

    /** @param cluster that of its loop */
    public LiveQueries(Cluster cluster) {
        this.cluster = cluster;
        this.env = cluster.env();
        env.execute(() -> env.every(SWEEP_PERIOD, this::sweep));
    }

    /** Starts a subscription to some queries, as {@link io.freshet.mirror.Mirror#subscribe} does to a view. */
    public Subscription open(LiveRequest request, Runnable onReady) {
        BoardReader reader = new BoardReader(this, request, onReady);
        reader.start();
        return reader;
    }

    Cluster cluster() {
        return cluster;
    }

    /** Runs the task on the loop, before any board looks. So boards find the series of a whole step at once. */
    void wake(Runnable task) {
        woken.add(task);
        if (!isWorking.get() && isWorking.compareAndSet(false, true)) {
            cluster.mirror().afterTurn(() -> env.execute(this::work));
        }
    }

    void attend(Board board) {
        if (!board.isQueued) {
            board.isQueued = true;
            boards.add(board);
            if (boards.size() == 1) {
                wake(() -> {});
            }
        }
    }

    private void work() {
        checkCatalog();
        for (int left = woken.size(); left > 0; left--) {
            woken.remove().run();
        }
        for (int left = Math.min(boards.size(), BOARDS_A_TURN); left > 0; left--) {
            Board board = boards.remove();
            board.isQueued = false;
            try {
                board.look();
            } catch (RuntimeException | StackOverflowError e) {
                // What one client's query meets must not end the gateway.
                board.fail(Futures.toError(e));
            }
        }
        isWorking.set(false);
        if ((!woken.isEmpty() || !boards.isEmpty()) && isWorking.compareAndSet(false, true)) {
            env.schedule(Duration.ZERO, this::work);
        }
    }

    /** Does work that grows with these rows: at once if that is light, and otherwise on another thread. It completes on the loop. */
    <T> CompletableFuture<T> compute(List<RowBatch> rows, Supplier<T> work) {
        Supplier<CompletableFuture<T>> attempt = () -> {
            try {
                return CompletableFuture.completedFuture(Allowance.within(work));
            } catch (SqlException | StackOverflowError e) {
                return CompletableFuture.failedFuture(e);
            }
        };
        Optional<CompletableFuture<T>> light = rows instanceof LazyRows || Batches.byteSize(rows) > LIGHT_BYTES
                ? Optional.empty()
                : new Effort().ifLight(attempt);
        return light.orElseGet(() -> {
            CompletableFuture<T> result = new CompletableFuture<>();
            env.offloadBulk(attempt, done -> Futures.forward(done, result));
            return result;
        });
    }

    Track trackOf(LiveQuery query, Catalog bound) {
        checkedVersion = bound.version() == checkedVersion ? checkedVersion : -1;
        if (query.scan() instanceof Plan.TableScan(TableDef table)) {
            return tables.computeIfAbsent(
                    new TableKey(table, query.columnsRead()), key -> new TableTrack(this, table, key.columns));
        }
        return views.computeIfAbsent(
                ((Plan.ViewScan) query.scan()).viewId(),
                id -> new ViewTrack(this, bound.view(id).orElseThrow()));
    }

    Clock clockOf(Set<Track> tracks) {
        return clocks.computeIfAbsent(tracks, _ -> new Clock(this, tracks));
    }

    Series seriesOf(Track track, ClosedQuery query) {
        Series found = series.computeIfAbsent(new SeriesKey(track, query), _ -> new Series(this, track, query));
        cluster.meters().liveSeries().set(series.size());
        return found;
    }

    /** Whether the tracks are known to hold at a moment. If not, the board looks again once the catalog has told. */
    boolean isCheckedFor(Moment moment, Board board) {
        if (moment.isNamedBy(checkedVersion)) {
            return true;
        }
        if (unchecked.add(board) && unchecked.size() == 1) {
            var _ = cluster.controller()
                    .catalogAt(Check.notNull(moment.namesVersion(), "a version"))
                    .thenRun(() -> wake(() -> {}));
        }
        return false;
    }

    private void checkCatalog() {
        Catalog catalog = cluster.catalog();
        if (catalog.version() != checkedVersion) {
            checkedVersion = catalog.version();
            for (Track track : tracks()) {
                SqlError reason = track.whyGone(catalog);
                if (reason != null) {
                    end(track, reason);
                }
            }
            unchecked.forEach(this::attend);
            unchecked.clear();
        }
    }

    private List<Track> tracks() {
        return Stream.<Track>concat(views.values().stream(), tables.values().stream())
                .toList();
    }

    /** Ends all that reads the track. Whoever asks for its relation next gets a new one. */
    void end(Track track, SqlError reason) {
        for (Clock clock : List.copyOf(track.clocks())) {
            List.copyOf(clock.boards()).forEach(board -> board.fail(reason));
            close(clock);
        }
        close(track);
    }

    private void close(Clock clock) {
        clocks.remove(clock.tracks());
        clock.close();
    }

    private void close(Track track) {
        closeSeries(each -> each.track().equals(track));
        views.values().remove(track);
        tables.values().remove(track);
        track.close();
    }

    private void closeSeries(Predicate<Series> isDone) {
        series.values().removeIf(each -> {
            boolean closes = isDone.test(each);
            if (closes) {
                each.close();
            }
            return closes;
        });
        cluster.meters().liveSeries().set(series.size());
    }

    private void sweep() {
        checkCatalog();
        closeSeries(each -> each.sweep(LINGER_NANOS));
        Set<Clock> wereUnused = unused;
        unused = new HashSet<>();
        for (Clock clock : List.copyOf(clocks.values())) {
            if (clock.boards().isEmpty() && !wereUnused.contains(clock)) {
                unused.add(clock);
            } else if (clock.boards().isEmpty()) {
                close(clock);
            }
        }
        tracks().stream().filter(track -> track.clocks().isEmpty()).forEach(this::close);
    }
}
