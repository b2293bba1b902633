package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Premise;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.connect.api.SourceStatus;
import io.freshet.controller.client.HeldMoments;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.mirror.Pin;
import io.freshet.plan.TableDef;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One real moment for several reads. It is taken by the first of them, so it holds every commit made before that. */
public final class Snapshot implements AutoCloseable {
    /** The pause before another moment is taken. */
    public static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /** How long a statement that waits for a source goes on taking moments that lack it. */
    public static final Duration SOURCE_PATIENCE = Duration.ofSeconds(5);

    /** A view over other sources may have passed every late moment, so a read must not try them for ever. */
    private static final int MOST_LATE_MOMENTS = 5;

    private final Cluster cluster;
    private final Absences absences;
    private final ReadNames names = new ReadNames();
    private @Nullable Pinned pinned;
    private boolean used;
    private int lateMoments;
    private long waitingSinceNanos;
    private @Nullable Catalog latest;
    private @Nullable Catalog atMoment;

    /**
     * A moment that has been taken.
     *
     * @param named the catalog that counts at it
     * @param after one that is no older than the moment
     */
    record Pinned(Moment moment, HeldMoments.Hold hold, Pin pin, Catalog named, Catalog after) {
        /** A moment that may have the rest of a transaction must not show the definitions that it replaces. */
        void requireSwitched(ViewDef view) {
            if (after.replacements().isLeftBehind(view)) {
                throw conflict("view \"" + view.name() + "\" was being replaced at this transaction's moment");
            }
        }

        /**
         * A view that was made since has a version at the moment's frontier if its sources have been quiet. Its name may have
         * meant another view, or it may read definitions that don't count at the moment. This goes by definition, since a
         * migration makes a view again under the same relation, and with no switch.
         */
        void requireExisted(ViewDef view, Catalog current) {
            if (named.view(view.id()).isEmpty()) {
                throw current.view(view.id()).isEmpty()
                        ? new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + view.name() + "\" was dropped")
                        : madeLater(view);
            }
        }

        private static SqlException madeLater(ViewDef view) {
            return conflict("view \"" + view.name() + "\" was made after this transaction's moment");
        }

        /**
         * A table or column that has taken its name since the moment would be read from before it had its rows. A column that
         * is merely new has its default there. A table that no catalog has yet is this transaction's own.
         */
        void requireSameNames(Input.Table input, Catalog current) {
            TableDef now = current.table(input.scan().table().id()).orElse(null);
            if (now == null) {
                return;
            }
            TableDef then = named.table(now.source(), now.name()).orElse(null);
            if (then == null || then.id() != now.id() || hasTakenNames(now, input.columns(), then)) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "table " + now.qualifiedName() + " was made or altered after this transaction's moment");
            }
        }

        private static boolean hasTakenNames(TableDef now, int[] places, TableDef then) {
            Map<String, Integer> placeOf = new HashMap<>();
            then.visiblePlaces()
                    .forEach(place -> placeOf.put(then.columns().get(place).name(), place));
            return Arrays.stream(places)
                    .filter(place ->
                            place < now.columns().size() && !now.dropped().contains(place))
                    .anyMatch(place ->
                            placeOf.getOrDefault(now.columns().get(place).name(), place) != place);
        }
    }

    public Snapshot(Cluster cluster) {
        this.cluster = cluster;
        this.absences = new Absences(cluster.env());
        this.waitingSinceNanos = cluster.env().nanoTime();
    }

    /**
     * Runs reads of these sources at the moment. Until a read has been answered nobody has seen the moment, so a later one
     * is taken if it is behind the scope's least frontier, or if a view was still filling at it.
     *
     * @param mayTryAnother asked after each conflict of the reads
     */
    <T> CompletableFuture<T> read(
            Job job,
            Collection<String> sources,
            ReadScope scope,
            BooleanSupplier mayTryAnother,
            Function<Pinned, CompletableFuture<T>> reads) {
        Frontier atLeast = scope.minFrontier();
        return take(job, scope)
                .thenCompose(fresh -> awaitLagging(job, sources, fresh))
                .thenCompose(at -> {
                    for (String source : sources) {
                        if (!at.moment.frontier().has(source)
                                && (isWorthWaitingFor(source, atLeast) || awaitsElection(source, scope))) {
                            close();
                            return job.sleep(RETRY_DELAY)
                                    .thenCompose(_ -> read(job, sources, scope, mayTryAnother, reads));
                        } else if (!at.moment.frontier().has(source)) {
                            scope.noteAbsent(source);
                            throw conflict(
                                    "this transaction's moment lacks source \"" + source + "\", which did not answer");
                        }
                    }
                    CompletableFuture<T> result = at.moment.frontier().covers(atLeast.restrict(sources))
                            ? reads.apply(at)
                            : CompletableFuture.failedFuture(
                                    conflict("this transaction's moment is before freshet.min_frontier"));
                    return Futures.andFinally(
                                    result,
                                    () -> used |= !result.isCompletedExceptionally()
                                            || Futures.isDataError(result.exceptionNow()))
                            .exceptionallyCompose(failure -> {
                                if (used
                                        || lateMoments >= MOST_LATE_MOMENTS
                                        || !Futures.hasState(failure, SqlState.SERIALIZATION_FAILURE)
                                        || !mayTryAnother.getAsBoolean()) {
                                    return CompletableFuture.failedFuture(failure);
                                }
                                close();
                                return job.sleep(RETRY_DELAY)
                                        .thenCompose(_ -> read(job, sources, scope, mayTryAnother, reads));
                            });
                });
    }

    /** Notes reads that have been answered, at the moment or at a primary. See {@link ReadNames#add}. */
    void noteNames(List<Input.Table> tables) {
        tables.forEach(table -> names.add(table, cluster.catalog()));
    }

    /** A view or function that a name has come to mean since the moment would not agree with earlier reads. Tables are checked as they are read. */
    public void requireNames(List<Premise> premises) {
        if (pinned == null) {
            return;
        }

        Catalog current = cluster.catalog();
        for (Premise premise : premises) {
            boolean isExempt = premise instanceof Premise.NameMeans name
                    && (name.object() == null
                            ? name.holdsIn(current)
                            : current.table(name.object()).isPresent());
            if (!isExempt && !premise.holdsIn(pinned.named)) {
                throw premise.holdsIn(current)
                        ? conflict(premise.subject() + " was made, renamed or replaced after this transaction's moment")
                        : Cluster.namesChanged();
            }
        }
    }

    /** The moment, once it has been taken. */
    @Nullable
    Pinned pinned() {
        return pinned;
    }

    /** The catalog with the definitions of views that count at the moment, once that has been taken. */
    @SuppressWarnings("ReferenceEquality") // Plans are kept for as long as their catalog is the same object.
    public Catalog catalog() {
        Catalog current = cluster.catalog();
        if (pinned == null) {
            return current;
        }
        if (atMoment == null || latest != current) {
            latest = current;
            atMoment = current.asOf(pinned.moment.seq());
        }
        return atMoment;
    }

    /** A source that is behind is in no fresh moment, so a first read waits for a late one that is no older. */
    private CompletableFuture<Pinned> awaitLagging(Job job, Collection<String> sources, Pinned fresh) {
        if (used
                || sources.stream()
                        .noneMatch(source -> !fresh.moment.frontier().has(source)
                                && cluster.catalog().followed(source).isPresent())) {
            lateMoments = 0;
            return CompletableFuture.completedFuture(fresh);
        }
        Pinned[] best = {fresh};
        return Futures.repeat(() -> job.await(cluster.controller().findLateMoment(List.copyOf(sources), fresh.moment))
                        .thenCompose(late -> {
                            if (late.moment() != null) {
                                close();
                                lateMoments += sources.size() > 1 ? 1 : 0;
                                best[0] = pin(late.moment(), fresh.named, cluster.catalog());
                            } else if (late.isComing()) {
                                return Futures.againAfter(job.sleep(RETRY_DELAY));
                            }
                            return Futures.stop();
                        }))
                .thenApply(_ -> best[0]);
    }

    /** Like a view that is filling, a PostgreSQL source that is new, being copied or named in the least frontier makes a first read wait. */
    private boolean isWorthWaitingFor(String source, Frontier atLeast) {
        SourceDef followed = cluster.catalog().followed(source).orElse(null);
        if (used || followed == null) {
            return false;
        }
        SourceStatus status = cluster.capture(followed).status();
        SourceStatus.State state = status == null ? SourceStatus.State.WAITING : status.state();
        boolean isAwaited = atLeast.has(source) || !cluster.controller().heads().has(source);
        if ((status != null && status.isCopying()) || (isAwaited && state != SourceStatus.State.STOPPED)) {
            waitingSinceNanos = cluster.env().nanoTime();
        }
        return cluster.env().nanoTime() - waitingSinceNanos < SOURCE_PATIENCE.toNanos();
    }

    /** A statement that stands alone never conflicts. It waits out an election, and gives 57P03 for an outage. */
    private boolean awaitsElection(String source, ReadScope scope) {
        if (!scope.isAlone()) {
            return false;
        }
        absences.note(source);
        return true;
    }

    private CompletableFuture<Pinned> take(Job job, ReadScope scope) {
        return pinned != null
                ? CompletableFuture.completedFuture(pinned)
                : scope.beforeMoment(job).thenCompose(_ -> takeNow(job));
    }

    private CompletableFuture<Pinned> takeNow(Job job) {
        Map<Long, Long> landed = cluster.jointCommits().landed();
        return job.await(cluster.controller().takeNamedMoment()).thenCompose(named -> {
            List<TableDef> inDoubt = cluster.jointCommits()
                    .inDoubt(named.catalog(), table -> named.moment().frontier().has(table.source()), landed);
            if (!inDoubt.isEmpty()) {
                return Futures.all(
                                inDoubt.stream().map(table -> land(job, table)).toList())
                        .thenCompose(_ -> takeNow(job));
            }
            Catalog after = cluster.catalog();
            // The moment may have a switch that has ended since without the rest of its transaction, or the other way
            // round.
            if (after.version() != named.catalog().version()
                    && named.catalog().views().stream()
                            .anyMatch(view -> after.successor(view).isPresent())) {
                return takeNow(job);
            }
            return CompletableFuture.completedFuture(pin(named.moment(), named.catalog(), after));
        });
    }

    private Pinned pin(Moment moment, Catalog named, Catalog after) {
        Pinned taken = new Pinned(
                moment, cluster.controller().hold(moment), cluster.mirror().pin(moment), named, after);
        pinned = taken;
        return taken;
    }

    /** A moment that has a transaction's DDL must have its rows. */
    private CompletableFuture<Done> land(Job job, TableDef table) {
        return cluster.jointCommits()
                .tryToLand(job, table)
                .thenCompose(told -> told ? Futures.done() : job.sleep(RETRY_DELAY));
    }

    @Override
    public void close() {
        if (pinned != null) {
            pinned.pin.close();
            pinned.hold.close();
            pinned = null;
            atMoment = null;
        }
    }

    private static SqlException conflict(String message) {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, message);
    }
}
