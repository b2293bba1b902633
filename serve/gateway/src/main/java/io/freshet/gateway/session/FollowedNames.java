package io.freshet.gateway.session;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.access.Revocation;
import io.freshet.catalog.access.RoleChange;
import io.freshet.connect.api.SourceStatus;
import io.freshet.connect.api.UsedNames;
import io.freshet.connect.api.UsedNames.Verdict;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.NoSuchLabel;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.transaction.LockWaits;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps statements from going by names that PostgreSQL has changed. The catalog learns of DDL there only as its log is
 * decoded, and is sure to have all that a moment holds.
 */
final class FollowedNames {
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);
    /** How long a REVOKE gives the primary to answer, and other statements wait before they ask it again or say why they wait. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private final Session session;

    FollowedNames(Session session) {
        this.session = session;
    }

    /** Plans a statement. If a name is missing, this fails only once the catalog is that of {@code freshet.min_frontier}. */
    CompletableFuture<Planned> plan(Job job, CachedStatement statement) {
        Supplier<CompletableFuture<Planned>> planning = () -> LockWaits.outlast(
                session.cluster,
                job,
                () -> session.server
                        .statements()
                        .plan(job, statement, session.transactions.current(), session.settings.zone()));
        return Futures.attempt(planning)
                .exceptionallyCompose(failure -> lacksLabel(failure)
                        ? findPlaces(job).thenCompose(_ -> awaitLabels(job)).thenCompose(_ -> planning.get())
                        : CompletableFuture.failedFuture(failure))
                .exceptionallyCompose(failure -> afterFailure(job, failure));
    }

    private boolean lacksLabel(Throwable failure) {
        return Futures.cause(failure) instanceof NoSuchLabel
                && session.cluster.controller().isConnected();
    }

    /** A fresh moment brings the tables' labels. A view has them once it has been planned again, which a frontier is worth waiting for. */
    private CompletableFuture<Done> awaitLabels(Job job) {
        Frontier wanted = awaited(followedSources());
        return reach(job, wanted, Long.MIN_VALUE, () -> false)
                .thenCompose(_ -> Futures.repeat(() -> isRelabelling(session.cluster.catalog(), wanted)
                        ? Futures.againAfter(job.sleep(RETRY_DELAY))
                        : Futures.stop()));
    }

    private static boolean isRelabelling(Catalog catalog, Frontier wanted) {
        return catalog.views().stream()
                .filter(view -> view.sources().stream().anyMatch(wanted::has)
                        && !ColumnDef.labelIds(view.types()).isEmpty())
                .anyMatch(view -> catalog.replacements().isFrozen(view.id())
                        || catalog.replacements()
                                .draftOf(view)
                                .filter(catalog.replacements()::isClosing)
                                .isPresent());
    }

    private CompletableFuture<Planned> afterFailure(Job job, Throwable failure) {
        boolean missing = Futures.hasState(failure, SqlState.UNDEFINED_TABLE)
                || Futures.hasState(failure, SqlState.UNDEFINED_COLUMN);
        return (missing ? findPlaces(job).thenCompose(_ -> reach(job, awaited(followedSources()))) : Futures.done())
                .thenCompose(_ -> CompletableFuture.failedFuture(failure));
    }

    /**
     * A new view or a grant keeps its tables for good. This fails with 42P01, to be planned again, if their names have changed by now.
     *
     * @return the statement, as it is to be carried out
     */
    CompletableFuture<Bound.Define> checkTables(Job job, Bound.Define define, Catalog bound) {
        List<UsedNames> used = UsedNames.of(
                new UsedNames.Statement(define.changes(), define.namedTables(), define.namedEnums()), bound);
        FollowedViews inputs = new FollowedViews(session, define, bound);
        return (used.isEmpty() ? CompletableFuture.completedFuture(define) : checkNames(job, define, used))
                .thenCompose(checked -> inputs.requireUnaltered(job).thenApply(_ -> checked));
    }

    private CompletableFuture<Bound.Define> checkNames(Job job, Bound.Define define, List<UsedNames> used) {
        return job.await(session.cluster.controller().takeMoment())
                .thenCompose(fresh -> revokesIn(define).isEmpty()
                        ? Futures.all(used.stream()
                                        .map(names -> catchUp(job, names, fresh))
                                        .toList())
                                .thenApply(_ -> define)
                        : Futures.all(used.stream()
                                        .map(names -> doubted(job, names, fresh))
                                        .toList())
                                .thenApply(tables -> alsoByName(
                                        define,
                                        tables.stream().flatMap(List::stream).toList(),
                                        fresh)))
                .thenApply(checked -> {
                    used.forEach(names -> names.requireUnalteredIn(session.cluster.catalog()));
                    return checked;
                });
    }

    private static List<RoleChange.SetPrivileges> revokesIn(Bound.Define define) {
        return define.changes().stream()
                .flatMap(change ->
                        change instanceof CatalogChange.ChangeRole(RoleChange.SetPrivileges set) && !set.granted()
                                ? Stream.of(set)
                                : Stream.empty())
                .toList();
    }

    /** Taking access away never waits for a source. This gives the tables whose names may have passed to others. */
    private CompletableFuture<List<TableDef>> doubted(Job job, UsedNames names, Moment fresh) {
        if (names.named().isEmpty() || fresh.frontier().has(names.source().name())) {
            return CompletableFuture.completedFuture(List.of());
        }
        return askPrimary(job, names)
                .applyToEither(job.sleep(PATIENCE).thenApply(_ -> new Verdict.Unknown()), verdict -> verdict)
                .thenApply(verdict -> verdict instanceof Verdict.Same ? List.of() : names.named());
    }

    private static Bound.Define alsoByName(Bound.Define define, List<TableDef> doubted, Moment fresh) {
        List<CatalogChange> changes = new ArrayList<>(define.changes());
        List<String> notices = new ArrayList<>(define.notices());
        for (TableDef table : doubted) {
            notices.add("source " + table.source()
                    + " is behind, so this also applies to any table that turns out to be called "
                    + table.qualifiedName());
            for (RoleChange.SetPrivileges set : revokesIn(define)) {
                changes.add(new CatalogChange.ChangeRole(new RoleChange.RevokeByName(
                        set.role(),
                        new Revocation(table.source(), table.name(), set.privileges(), fresh.tickMicros()))));
            }
        }
        return new Bound.Define(
                define.tag(), changes, notices, define.namedTables(), define.namedEnums(), define.premises());
    }

    /** A source that is behind is waited for only if the session asks for that, or its primary doesn't validate the names. */
    private CompletableFuture<Done> catchUp(Job job, UsedNames names, Moment fresh) {
        String source = names.source().name();
        if (session.settings.minFrontier().unfoundPlaces().containsKey(source)) {
            return session.cluster
                    .minFrontiers()
                    .findPlaces(job, session.settings, List.of(source))
                    .thenCompose(_ -> catchUp(job, names, fresh));
        }
        Frontier wanted = awaited(List.of(source));
        if (fresh.frontier().has(source)) {
            return fresh.frontier().covers(wanted) ? Futures.done() : reach(job, wanted);
        }
        Wait wait = new Wait(job, names, fresh.tickMicros());
        return reach(job, wanted).thenCompose(_ -> Futures.repeat(wait::round));
    }

    /** Ends once the primary has validated the names, or the catalog has all that was done to them before a tick. */
    private final class Wait {
        private final Job job;
        private final UsedNames names;
        private final long tickMicros;
        private Verdict verdict = new Verdict.Unknown();
        private boolean announced;

        Wait(Job job, UsedNames names, long tickMicros) {
            this.job = job;
            this.names = names;
            this.tickMicros = tickMicros;
        }

        CompletableFuture<Boolean> round() {
            return (verdict instanceof Verdict.Unknown
                            ? askPrimary(job, names)
                            : CompletableFuture.completedFuture(verdict))
                    .thenCompose(latest -> {
                        verdict = latest;
                        return switch (latest) {
                            case Verdict.Same _ -> Futures.stop();
                            case Verdict.Gone(TableDef table) ->
                                throw new SqlException(new SqlError(
                                        SqlState.UNDEFINED_TABLE,
                                        "relation \"" + table.qualifiedName() + "\" does not exist",
                                        "It has been renamed, dropped or left out in its database."));
                            case Verdict.Changed(String what) -> awaitMoment(what + " has changed in its database");
                            case Verdict.Unknown _ ->
                                names.use() == UsedNames.Use.MEMBERS
                                        ? Futures.stop()
                                        : awaitMoment("no primary says what its names stand for now");
                        };
                    });
        }

        private CompletableFuture<Boolean> awaitMoment(String reason) {
            String source = names.source().name();
            return reach(job, Frontier.of(source, 0), tickMicros, job.sleep(PATIENCE)::isDone)
                    .thenApply(reached -> {
                        SourceStatus status = statusOf(names.source());
                        if (!reached && status != null && status.state() == SourceStatus.State.STOPPED) {
                            throw new SqlException(new SqlError(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "source " + source + " is stopped, and " + reason,
                                    "Try again once it goes on. freshet.sources says what it waits for."));
                        }
                        if (!reached && !announced) {
                            announced = true;
                            session.notice("waiting for source " + source + ", because " + reason);
                            session.output.flush();
                        }
                        return !reached;
                    });
        }
    }

    /** After a failover the old primary may still answer as one, so the capture nodes' choice counts if it is known. */
    private CompletableFuture<Verdict> askPrimary(Job job, UsedNames names) {
        SourceDef source =
                session.cluster.catalog().followed(names.source().name()).orElse(names.source());
        SourceStatus status = statusOf(source);
        SourceStatus.Primary primary = status == null ? null : status.primary();
        List<ServerUrl> servers = primary != null && source.servers().contains(primary.server())
                ? List.of(primary.server())
                : source.servers();
        return job.offload(() -> session.cluster.connectors().of(source).admin().check(names, servers));
    }

    private @Nullable SourceStatus statusOf(SourceDef source) {
        return session.cluster.capture(source).status();
    }

    private List<String> followedSources() {
        return session.cluster.catalog().followed().stream()
                .map(SourceDef::name)
                .toList();
    }

    private CompletableFuture<Done> findPlaces(Job job) {
        return session.cluster.minFrontiers().findPlaces(job, session.settings, followedSources());
    }

    private Frontier awaited(List<String> sources) {
        return session.cluster.minFrontiers().minFrontier(session.settings).restrict(sources);
    }

    private CompletableFuture<Done> reach(Job job, Frontier wanted) {
        return wanted.sources().isEmpty()
                ? Futures.done()
                : reach(job, wanted, Long.MIN_VALUE, () -> false).thenApply(_ -> Done.DONE);
    }

    /**
     * Waits until each source of the frontier is dropped, or has a moment that covers it and was taken at this tick or later.
     *
     * @return false if the time was up before that
     */
    private CompletableFuture<Boolean> reach(Job job, Frontier wanted, long tickMicros, BooleanSupplier isTimeUp) {
        boolean[] reached = {false};
        return Futures.repeat(() -> job.await(session.cluster.controller().takeMoments())
                        .thenCompose(moments -> {
                            reached[0] = wanted.restrict(followedSources()).sources().stream()
                                    .allMatch(source -> moments.stream()
                                            .anyMatch(moment -> moment.frontier()
                                                            .has(source)
                                                    && moment.tickMicros() >= tickMicros
                                                    && moment.frontier().covers(wanted.restrict(List.of(source)))));
                            return reached[0] || isTimeUp.getAsBoolean()
                                    ? Futures.stop()
                                    : Futures.againAfter(job.sleep(RETRY_DELAY));
                        }))
                .thenApply(_ -> reached[0]);
    }
}
