package io.freshet.gateway.cluster;

import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Cursor;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.MinFrontier;
import io.freshet.gateway.settings.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Turns what a session has set as {@code freshet.min_frontier} into positions of the sources' logs. */
public final class MinFrontiers {
    private static final Duration TIME_POLL = Duration.ofMillis(50);

    private final Cluster cluster;
    private final ErasedPositions erased;

    MinFrontiers(Cluster cluster, ErasedPositions erased) {
        this.erased = erased;
        this.cluster = cluster;
    }

    /** Gives a position that has a place of a source's upstream, once its log has that. */
    public CompletableFuture<Long> positionOf(Job job, SourceDef source, String place) {
        Predicate<Cursor> hasIt = cluster.connectors().of(source).awaited(source, cluster.catalog(), place);
        CompletableFuture<Long> position = job.newWait();
        cluster.capture(source).awaitCursor(hasIt, position);
        return position;
    }

    /** Waits until {@link #minFrontier} has the positions of the sets of GTIDs that the session has given for these sources. */
    public CompletableFuture<Done> findPlaces(Job job, Settings settings, List<String> sources) {
        return Futures.inTurn(
                settings.minFrontier().unfoundPlaces().entrySet().stream()
                        .filter(place -> sources.contains(place.getKey()))
                        .toList(),
                place -> positionOf(job, followed(place.getKey()), place.getValue())
                        .thenAccept(position -> settings.minFrontier().noteFound(place.getKey(), position)));
    }

    /**
     * Waits for what {@link #minFrontier} must know before these sources are read: where its GTIDs are, and whether a failover or a copy has given
     * its positions to other commits.
     */
    public CompletableFuture<Done> checkHistories(Job job, Settings settings, Supplier<List<String>> read) {
        return erased.check(job, settings.minFrontier().asked(), read)
                .thenCompose(_ -> settings.minFrontier().unfoundPlaces().isEmpty()
                        ? Futures.done()
                        : findPlaces(job, settings, read.get()))
                .thenCompose(_ -> checkPositions(job, settings, read))
                .thenCompose(_ -> findTime(job, settings.minFrontier(), read));
    }

    /** After now() has gone back, frontiers are ahead of it, so their entry would satisfy a time that is yet to come. */
    private CompletableFuture<Done> findTime(Job job, MinFrontier least, Supplier<List<String>> read) {
        if (!least.uncheckedSources().contains(Frontier.TIME) || !read.get().contains(Frontier.TIME)) {
            return Futures.done();
        }
        long wanted = least.asked().position(Frontier.TIME);
        return cluster.awaitFirstCatalog(job)
                .thenCompose(_ -> Futures.repeat(() -> {
                    OptionalLong position = cluster.controller().positionOfTime(wanted);
                    if (position.isEmpty()) {
                        return Futures.againAfter(job.sleep(TIME_POLL));
                    }
                    if (position.getAsLong() > wanted) {
                        least.noteFound(Frontier.TIME, position.getAsLong());
                        least.noteChecked(Frontier.TIME);
                    }
                    return Futures.stop();
                }));
    }

    /** Whether no position of a built-in source needs {@link #checkHistories}. */
    public boolean isUndoubted(Settings settings) {
        return erased.doubted(settings.minFrontier().asked()).isEmpty();
    }

    private CompletableFuture<Done> checkPositions(Job job, Settings settings, Supplier<List<String>> read) {
        if (settings.minFrontier().uncheckedSources().isEmpty()
                || cluster.catalog().followed().isEmpty()) {
            return Futures.done();
        }
        List<SourceDef> unchecked = read.get().stream()
                .filter(settings.minFrontier().uncheckedSources()::contains)
                .flatMap(source -> cluster.catalog().followed(source).stream())
                .toList();
        return Futures.inTurn(unchecked, source -> {
            CompletableFuture<Boolean> checked = job.newWait();
            cluster.capture(source).checkHistory(checked);
            return checked.thenRun(() -> settings.minFrontier().noteChecked(source.name()));
        });
    }

    /**
     * The frontier that a session's reads must reflect.
     *
     * @throws SqlException 72000 if it is from before the sources were restored
     */
    public Frontier minFrontier(Settings settings) {
        Frontier frontier =
                settings.minFrontier().known().join(settings.minFrontier().awaitedIn(cluster.catalog()));
        cluster.history().checkReachable(frontier);
        if (frontier.sources().isEmpty()) {
            return frontier;
        }
        Map<String, Long> positions = frontier.toMap();
        positions.replaceAll((source, position) -> cluster.catalog()
                .followed(source)
                .map(followed -> cluster.capture(followed)
                        .surelyPast(cluster.connectors().of(followed).frontierOf(position)))
                .orElse(position));
        return Frontier.of(positions);
    }

    private SourceDef followed(String name) {
        return cluster.catalog()
                .followed(name)
                .orElseThrow(() -> new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "freshet.min_frontier has GTIDs for source \"" + name + "\", which is built in"));
    }
}
