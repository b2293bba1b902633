package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.Provenance;
import io.freshet.plan.SortKey;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.source.Operation;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the rows that a view fails on to its error, for users who may read them. Finding them runs the view's query again,
 * so one search serves all who ask meanwhile, and a slow one goes on in the background and is seldom repeated.
 */
public final class FailingRows {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration LONGEST_SEARCH = Duration.ofMinutes(2);
    private static final Duration CHEAP = Duration.ofMillis(300);

    /** The answer of a search that wasn't cheap is kept for this many times as long as it took. */
    private static final int KEPT_FOR = 20;

    private static final String SEARCHING =
            "The rows that the view fails on are being searched for. Read it again to see them.";

    /** Errors whose messages have no value of a row. */
    static final Set<SqlState> QUOTING_NOTHING = Set.of(
            SqlState.DIVISION_BY_ZERO, SqlState.CARDINALITY_VIOLATION, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);

    private final Cluster cluster;
    private final Map<Subject, Search> searches = new HashMap<>();

    private record Subject(long view, String message) {}

    /** {@code soon} is the same, or {@link #SEARCHING} once that has taken too long to wait for. */
    private record Search(CompletableFuture<Optional<String>> detail, CompletableFuture<Optional<String>> soon) {}

    public FailingRows(Cluster cluster) {
        this.cluster = cluster;
    }

    /** The outcome of a read of these views. */
    public <T> CompletableFuture<T> name(Job job, User user, List<ViewDef> views, CompletableFuture<T> read) {
        return read.exceptionallyCompose(failure -> {
            if (!(Futures.cause(failure) instanceof SqlException refusal)
                    || !ErrorRows.DETAIL.equals(refusal.error().detail())) {
                return CompletableFuture.failedFuture(failure);
            }
            SqlException shown = concealed(refusal, user, views);
            Catalog catalog = cluster.catalog();
            if (!views.stream().allMatch(view -> user.mayRead(catalog, view.relation()))) {
                throw shown;
            }
            if (views.stream()
                    .anyMatch(view -> new FollowedTables(catalog)
                            .failureOf(view)
                            .filter(refusal.error().message()::startsWith)
                            .isPresent())) {
                // No row is to blame for a view that can't be planned.
                throw new SqlException(refusal.state(), refusal.error().message());
            }
            // A view that reads a failing one can't be searched, and costs little to try.
            Iterator<ViewDef> suspects = catalog.withDependencies(views).reversed().stream()
                    .filter(view -> user.mayReadInputs(catalog, view) && user.mayRead(catalog, view.id()))
                    .iterator();
            return firstDetail(job, suspects, refusal.error().message()).thenApply(detail -> {
                // A row that is found is one that the user may read.
                throw detail.filter(text -> shown.equals(refusal) || !text.equals(SEARCHING))
                        .map(text ->
                                new SqlError(refusal.state(), refusal.error().message(), text).toException())
                        .orElse(shown);
            });
        });
    }

    /** A view's error may quote any row of what it is made of, at any depth. So its message is only for those who may read all that. */
    public SqlException concealed(SqlException error, User user, List<ViewDef> views) {
        Catalog catalog = cluster.catalog();
        if (!ErrorRows.DETAIL.equals(error.error().detail())) {
            return error;
        }
        if (!views.stream().allMatch(view -> user.mayRead(catalog, view.relation()))) {
            return new SqlException(error.state(), "a materialized view under this view fails on a row");
        }
        return QUOTING_NOTHING.contains(error.state())
                        || catalog.withDependencies(views).stream().allMatch(view -> user.mayReadInputs(catalog, view))
                ? error
                : new SqlError(
                                error.state(),
                                "the materialized view fails on a row that this role may not read",
                                "It recovers when the row is mended. A role that may read its inputs is told more.")
                        .toException();
    }

    private CompletableFuture<Optional<String>> firstDetail(Job job, Iterator<ViewDef> suspects, String message) {
        if (!suspects.hasNext()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        ViewDef view = suspects.next();
        Subject subject = new Subject(view.id(), message);
        Search search = searches.computeIfAbsent(subject, _ -> start(view, subject));
        return job.await((search.detail.isDone() ? search.detail : search.soon).copy())
                .thenCompose(detail -> detail.isPresent()
                        ? CompletableFuture.completedFuture(detail)
                        : firstDetail(job, suspects, message));
    }

    private Search start(ViewDef view, Subject subject) {
        Env env = cluster.env();
        Job job = new Job(env);
        long start = env.nanoTime();
        Timer limit = env.schedule(
                LONGEST_SEARCH, () -> job.cancel(new SqlError(SqlState.QUERY_CANCELED, "the search took too long")));
        CompletableFuture<Optional<String>> detail =
                Futures.attempt(() -> search(job, view, subject.message)).exceptionally(_ -> Optional.empty());
        CompletableFuture<Optional<String>> soon = detail.copy();
        env.schedule(PATIENCE, () -> soon.complete(Optional.of(SEARCHING)));
        Futures.onDone(detail, () -> {
            limit.cancel();
            job.memory().close();
            Duration took = Duration.ofNanos(env.nanoTime() - start);
            env.schedule(
                    took.compareTo(CHEAP) < 0 ? Duration.ZERO : took.multipliedBy(KEPT_FOR),
                    () -> searches.remove(subject));
        });
        return new Search(detail, soon);
    }

    /** It stops at the outermost operator that names rows, since one further in may fail on rows that are discarded. */
    private CompletableFuture<Optional<String>> search(Job job, ViewDef view, String message) {
        Iterator<Provenance.Probe> probes =
                Provenance.probes(view.plan(), message).iterator();
        AtOneMoment scope = new AtOneMoment(new Snapshot(cluster));
        List<String> found = new ArrayList<>();
        CompletableFuture<Done> searched = Futures.repeat(() -> {
            if (!probes.hasNext()) {
                return Futures.stop();
            }
            Provenance.Probe probe = probes.next();
            return run(job, scope, probe.plan()).exceptionally(_ -> List.of()).thenApply(rows -> {
                job.checkpoint();
                if (!rows.isEmpty()) {
                    found.clear();
                    found.addAll(rows);
                }
                return rows.isEmpty() || !probe.exact();
            });
        });
        return Futures.andFinally(searched, scope.snapshot::close)
                .thenApply(_ -> found.isEmpty()
                        ? Optional.empty()
                        : Optional.of("View \"" + view.name() + "\" fails on " + String.join("; ", found) + "."));
    }

    private CompletableFuture<List<String>> run(Job job, ReadScope scope, Plan plan) {
        Expr none = Exprs.nullOf(SqlType.INT8);
        Bound.Select select = new Bound.Select(
                List.of(ColumnDef.of("origin", SqlType.TEXT)), plan, List.of(SortKey.ascending(0)), none, none);
        Bindings now = new Bindings(List.of(), cluster.env().wallMicros());
        return job.offload(() -> new CompiledQuery(select, cluster.catalog(), Stored.ALL))
                .thenCompose(query -> QueryRunner.run(cluster, job, scope, SystemRows.NONE, query, List.of(), now))
                .thenCompose(answer -> {
                    List<String> rows = new ArrayList<>();
                    return new RowCursor(answer.rows())
                            .read(job, RowCursor.ALL, row -> rows.add(row.text(0)), Futures::done)
                            .thenApply(_ -> rows);
                });
    }

    /** Reads tables from replicas, so that a search never costs the primaries anything. */
    private record AtOneMoment(Snapshot snapshot) implements ReadScope {
        @Override
        public Frontier minFrontier() {
            return Frontier.EMPTY;
        }

        @Override
        public @Nullable ReplicaReads replicaReads() {
            return null;
        }

        @Override
        public boolean writable() {
            return false;
        }

        @Override
        public boolean writesTo(String source) {
            return false;
        }

        @Override
        public CompletableFuture<List<List<RowBatch>>> read(Job job, String source, List<Operation> reads) {
            throw new IllegalStateException("a read-only scope reads no primary");
        }
    }
}
