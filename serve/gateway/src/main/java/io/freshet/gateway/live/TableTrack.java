package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.gateway.async.Futures;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.plan.TableDef;
import io.freshet.plan.read.Wanted;
import io.freshet.source.SourceReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of a table, which is read from its source's replicas. It holds no rows: it fetches the changes up to each position that a clock
 * asks for, and deals them to its followers.
 */
final class TableTrack implements Track {
    /** More changes in one step are dropped, and the followers read their own rows afresh. */
    private static final long MOST_CHANGED_BYTES = 4 << 20;

    private final LiveQueries hub;
    private final TableDef table;
    private final TableReads reads;
    private final Set<Clock> clocks = new LinkedHashSet<>();
    private final KeyedFilters<Follower> followers = new KeyedFilters<>();
    private SourceReader.@Nullable RowStream stream;

    /** Its followers have all changes up to here. */
    private @Nullable Moment reached;

    private @Nullable Moment wanted;
    private boolean isReading;

    TableTrack(LiveQueries hub, TableDef table, BitSet columns) {
        this.hub = hub;
        this.table = table;
        this.reads = new TableReads(hub.cluster(), table, columns);
    }

    @Override
    public List<String> sources() {
        return List.of(table.source());
    }

    @Override
    public Set<Clock> clocks() {
        return clocks;
    }

    /** Says whether it has come this far. If not, it reads on, and then has its clocks look again. */
    boolean reach(Moment moment) {
        Moment own = moment.restrict(sources());
        if (reached == null) {
            reached = own;
        }
        if (reached.frontier().covers(own.frontier())) {
            return true;
        }
        wanted = wanted == null || own.frontier().covers(wanted.frontier()) ? own : wanted;
        if (!isReading) {
            isReading = true;
            if (stream == null) {
                stream = reads.open();
            }
            stream.changes(positionOf(reached), positionOf(wanted), new Step(reached, wanted));
        }
        return false;
    }

    private long positionOf(Moment moment) {
        return moment.frontier().position(table.source());
    }

    @Override
    public Subscription follow(Expr filter, Runnable onReady) {
        Follower follower = new Follower(Filter.compile(table.types(), filter), onReady);
        var _ = reads.read(filter, null, follower::begin).whenComplete(follower::onFirstRows);
        return follower;
    }

    @Override
    public CompletableFuture<List<RowBatch>> readAt(Moment moment, Expr filter, Wanted ignored) {
        return reads.read(filter, positionOf(moment), () -> positionOf(moment));
    }

    @Override
    public @Nullable SqlError whyGone(Catalog catalog) {
        TableDef present = catalog.table(table.id())
                .or(() -> catalog.tableOfRelation(table.relation()))
                .orElse(null);
        if (present == null) {
            return new SqlError(SqlState.UNDEFINED_TABLE, "a table that this live query reads has been dropped");
        }
        return present.equals(table)
                ? null
                : new SqlError(
                        SqlState.SNAPSHOT_TOO_OLD,
                        "a table that this live query reads has been altered: subscribe afresh");
    }

    @Override
    public void close() {
        reads.close();
        if (stream != null) {
            stream.close();
        }
    }

    /** The changes between two positions. They come in the log's order, and are dealt once all are here. */
    private final class Step implements SourceReader.Sink<SourceReader.TableRows> {
        private final Moment from;
        private final Moment to;
        private final List<RowBatch> changes = new ArrayList<>();
        private long bytes;

        Step(Moment from, Moment to) {
            this.from = from;
            this.to = to;
        }

        @Override
        public void onChunk(SourceReader.TableRows chunk) {
            changes.add(chunk.rows());
            bytes += chunk.rows().byteSize();
            if (bytes > MOST_CHANGED_BYTES) {
                onNotKept();
            }
        }

        @Override
        public void onComplete() {
            try {
                Map<Follower, List<RowBatch>> dealt = new LinkedHashMap<>();
                for (RowBatch rows : changes) {
                    followers.deal(
                            reads.widened(rows),
                            (follower, own) -> dealt.computeIfAbsent(follower, _ -> new ArrayList<>())
                                    .add(own));
                }
                dealt.forEach((follower, rows) -> follower.onChanges(from, to, rows));
                finish();
            } catch (SqlException _) {
                onNotKept();
            }
        }

        @Override
        public void onNotKept() {
            Check.notNull(stream, "the stream of a step").close();
            stream = null;
            followers
                    .owners()
                    .forEach(follower -> follower.fail(
                            new SqlException(SqlState.SNAPSHOT_TOO_OLD, "the table's changes were not read")));
            finish();
        }

        private void finish() {
            reached = to;
            isReading = false;
            // After the series that it has woken.
            hub.wake(() -> clocks.forEach(Clock::review));
        }
    }

    private final class Follower implements Subscription {
        private final Filter filter;
        private final Runnable onReady;
        private final Deque<Update> updates = new ArrayDeque<>(2);
        private @Nullable Moment start;
        private @Nullable SqlException failure;
        private boolean hasBegun;
        private boolean isClosed;

        Follower(Filter filter, Runnable onReady) {
            this.filter = filter;
            this.onReady = onReady;
        }

        /** Its first rows are read at the position that the track has just now, so it needs all later changes. */
        long begin() {
            start = Check.notNull(reached, "the position of a table that is followed");
            if (!isClosed) {
                followers.add(this, filter);
            }
            return positionOf(start);
        }

        void onFirstRows(@Nullable List<RowBatch> rows, @Nullable Throwable refusal) {
            if (refusal != null) {
                fail(Futures.toError(refusal).toException());
            } else if (rows != null && start != null) {
                updates.addFirst(new Update(start, rows));
                hasBegun = true;
                onReady.run();
            }
        }

        /** The rows stood still up to the step, but nothing is known of the positions inside it. */
        void onChanges(Moment from, Moment to, List<RowBatch> keyed) {
            updates.add(new Update(from, List.of(), Update.UNTIMED, true));
            updates.add(new Update(to, filter.hasResidual() ? LazyRows.filtered(keyed, filter) : keyed));
            onReady.run();
        }

        void fail(SqlException reason) {
            failure = reason;
            onReady.run();
        }

        @Override
        public @Nullable Update poll() {
            if (failure != null) {
                throw failure;
            }
            return hasBegun ? updates.poll() : null;
        }

        @Override
        public @Nullable Moment latest() {
            return reached;
        }

        @Override
        public @Nullable Moment reached() {
            return hasBegun && failure == null && updates.isEmpty() ? reached : null;
        }

        @Override
        public void close() {
            isClosed = true;
            followers.remove(this, filter);
        }
    }
}
