package io.freshet.gateway.cluster;

import io.freshet.capture.log.CaptureClient;
import io.freshet.catalog.Catalog;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.connect.api.Connectors;
import io.freshet.controller.client.CatalogWriter;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Watch;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.limit.ConnectionLimit;
import io.freshet.gateway.limit.Pace;
import io.freshet.gateway.limit.Throttle;
import io.freshet.gateway.query.FailingRows;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.ViewRows;
import io.freshet.runtime.Env;
import io.freshet.runtime.roll.RollReader;
import io.freshet.sinks.run.SinkAdmin;
import io.freshet.source.SourceProbe;
import io.freshet.source.SourceReader;
import io.freshet.source.SourceWitnesses;
import io.freshet.source.SourceWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One loop's way to the controller, the views and the sources. */
public final class Cluster {
    /** A view that is further behind than this is stalled, and its subscribers are told. */
    public static final long STALLED_MILLIS = 2000;

    /** A view that is this close is not waiting, whatever holds up one of its group's runs. */
    private static final long FRESH_MILLIS = 1000;

    private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HEAD_PERIOD = Duration.ofMillis(50);
    private static final Duration START_PATIENCE = Duration.ofSeconds(5);
    private static final Duration START_POLL = Duration.ofMillis(20);

    private static final Duration ROW_COUNTS_KEPT = Duration.ofSeconds(1);

    private record RowCounts(Map<Long, Long> byTable, long nanos) {}

    private final Env env;
    private final JointCommits jointCommits = new JointCommits(this::writer);
    private final ControllerClient controller;
    private final Mirror mirror;
    private final Meters meters;
    private final Throttle throttle;
    private final TransactionIds transactionIds;
    private final Connectors connectors;
    private final SourceWitnesses witnesses;
    private final SinkAdmin sinkAdmin;
    private final FailingRows failingRows = new FailingRows(this);
    private final StoppedReads stoppedReads = new StoppedReads(this);
    private final MinFrontiers minFrontiers;
    private final DueBirths births = new DueBirths(this);
    private final SettledNames names;
    private final long maxConnections;
    private final History history;
    private final RollReader roll;
    private final long startedAt;
    private final Map<String, SourceWriter> writers = new HashMap<>();
    private final Map<String, SourceReader> readers = new HashMap<>();
    private final Map<String, SourceProbe> probes = new HashMap<>();
    private final Map<String, RowCounts> rowCounts = new HashMap<>();
    private final Map<Long, CaptureClient> captures = new HashMap<>();
    private @Nullable CatalogWriter catalogWriter;

    /** It remembers what it has found out, so a question about every view of a chain doesn't walk it each time. */
    private FollowedTables followed;

    public Cluster(
            Env env,
            ControllerClient controller,
            Mirror mirror,
            Meters meters,
            Throttle throttle,
            TransactionIds transactionIds,
            SourceWitnesses witnesses,
            Connectors connectors,
            SinkAdmin sinkAdmin) {
        this.sinkAdmin = sinkAdmin;
        this.connectors = connectors;
        this.witnesses = witnesses;
        this.minFrontiers = new MinFrontiers(this, new ErasedPositions(this, witnesses));
        this.transactionIds = transactionIds;
        this.env = env;
        this.roll = new RollReader(env);
        this.startedAt = env.nanoTime();
        this.controller = controller;
        this.names = new SettledNames(env, controller);
        this.mirror = mirror;
        this.followed = new FollowedTables(controller.catalog());
        this.meters = meters;
        this.throttle = throttle;
        this.history = History.of(env.config(), controller);
        this.maxConnections = ConnectionLimit.of(env.config()).served();
    }

    public Env env() {
        return env;
    }

    public ControllerClient controller() {
        return controller;
    }

    public RollReader roll() {
        return roll;
    }

    public Mirror mirror() {
        return mirror;
    }

    /** Its methods block, so they are for other threads. */
    public Connectors connectors() {
        return connectors;
    }

    /** Its methods block too. */
    public SinkAdmin sinkAdmin() {
        return sinkAdmin;
    }

    public FailingRows failingRows() {
        return failingRows;
    }

    public StoppedReads stoppedReads() {
        return stoppedReads;
    }

    public SettledNames names() {
        return names;
    }

    public MinFrontiers minFrontiers() {
        return minFrontiers;
    }

    public Meters meters() {
        return meters;
    }

    public Catalog catalog() {
        return controller.catalog();
    }

    /** Brings the cached catalog up to date, unless the controller is known to be out of reach. It fails for that only if there is no copy at all. */
    public CompletableFuture<Catalog> catchUp(Job job) {
        if (!controller.hasCatalog()) {
            return job.await(controller.refreshCatalog());
        }
        return controller.isConnected()
                ? job.await(controller.refreshCatalog()).exceptionally(_ -> catalog())
                : CompletableFuture.completedFuture(catalog());
    }

    /** Waits for the controller's first word, though only until this gateway has run for a little while. */
    public CompletableFuture<Done> awaitFirstCatalog(Job job) {
        return Futures.repeat(
                () -> controller.isCatalogConfirmed() || env.nanoTime() - startedAt > START_PATIENCE.toNanos()
                        ? Futures.stop()
                        : Futures.againAfter(job.sleep(START_POLL)));
    }

    public History history() {
        return history;
    }

    /** Passes on rows that were read, unless they are those of a time to come, which is 55000. */
    public ViewRows unlessFuture(ViewDef view, ViewRows rows) {
        controller.refuseFutureTime(view, rows.moment());
        return rows;
    }

    /** The error that has {@link #withCurrentCatalog} bind a statement again. */
    public static SqlException namesChanged() {
        return new SqlException(SqlState.UNDEFINED_TABLE, "a view was renamed or replaced as it was read");
    }

    public long maxConnections() {
        return maxConnections;
    }

    public boolean isOverConnectionLimit() {
        return meters.connections().get() > maxConnections;
    }

    public SourceWriter writer(String source) {
        return writers.computeIfAbsent(source, name -> witnesses.writer(env, name));
    }

    /** How many of this loop's requests to sources wait for their answers. */
    public int unansweredWrites() {
        int count = 0;
        for (SourceWriter writer : writers.values()) {
            count += writer.unanswered();
        }
        return count;
    }

    /** This loop has its own, so that a change is sent only if this loop's sockets show its client to be there. */
    public CatalogWriter catalogWriter() {
        if (catalogWriter == null) {
            catalogWriter = new CatalogWriter(env);
        }
        return catalogWriter;
    }

    public TransactionIds transactionIds() {
        return transactionIds;
    }

    public Pace pace(String source) {
        return throttle.paceOf(source);
    }

    public SourceReader reader(String source) {
        return readers.computeIfAbsent(source, _ -> SourceReader.reusingLinks(env, source));
    }

    /** About how many rows each of a source's tables has, by its id. None is listed if the primary doesn't answer in time. */
    public CompletableFuture<Map<Long, Long>> rowCounts(Job job, String source) {
        RowCounts known = rowCounts.get(source);
        if (known != null && env.nanoTime() - known.nanos < ROW_COUNTS_KEPT.toNanos()) {
            return CompletableFuture.completedFuture(known.byTable);
        }
        return summary(job, source).thenApply(summary -> {
            Map<Long, Long> counts = summary.map(SourceProbe.Summary::rowCounts).orElse(Map.of());
            rowCounts.put(source, new RowCounts(counts, env.nanoTime()));
            return counts;
        });
    }

    /** The source at its head, or nothing if its primary doesn't answer in time. */
    public CompletableFuture<Optional<SourceProbe.Summary>> summary(Job job, String source) {
        return summary(job, source, HEAD_TIMEOUT);
    }

    public CompletableFuture<Optional<SourceProbe.Summary>> summary(Job job, String source, Duration timeout) {
        CompletableFuture<Optional<SourceProbe.Summary>> summary = job.newWait();
        catalog()
                .followed(source)
                .ifPresentOrElse(
                        followed -> capture(followed).summarize(timeout, summary::complete),
                        () -> probes.computeIfAbsent(source, name -> SourceProbe.connect(env, name))
                                .summarize(timeout, summary::complete));
        return summary;
    }

    /**
     * Waits until the source's head has the frontier's position, if that names one. A client may name one that is yet to come,
     * and the head of a PostgreSQL source trails what its primary has acknowledged.
     */
    public CompletableFuture<Done> reach(Job job, String source, Frontier frontier) {
        if (!frontier.has(source)) {
            return Futures.done();
        }
        long wanted = frontier.position(source);
        return Futures.repeat(() -> {
            requireSource(source);
            Frontier heads = controller().heads();
            return heads.has(source) && heads.position(source) >= wanted
                    ? Futures.stop()
                    : summary(job, source)
                            .thenCompose(summary ->
                                    summary.isPresent() && summary.get().head() >= wanted
                                            ? Futures.stop()
                                            : Futures.againAfter(job.sleep(HEAD_PERIOD)));
        });
    }

    public JointCommits jointCommits() {
        return jointCommits;
    }

    public DueBirths births() {
        return births;
    }

    public void requireSource(String source) {
        if (!catalog().sources().contains(source)) {
            throw new SqlException(SqlState.INVALID_SCHEMA_NAME, "source \"" + source + "\" does not exist");
        }
    }

    /** The way to a followed source's log. */
    public CaptureClient capture(SourceDef source) {
        return captures.computeIfAbsent(source.id(), id -> {
            CaptureClient client = new CaptureClient(env, source);
            closeWhenDropped(source, client);
            return client;
        });
    }

    private void closeWhenDropped(SourceDef source, CaptureClient client) {
        env.schedule(HEAD_TIMEOUT, () -> {
            if (catalog().followed().stream().anyMatch(listed -> listed.id() == source.id())) {
                closeWhenDropped(source, client);
            } else {
                captures.remove(source.id());
                client.close();
            }
        });
    }

    /**
     * Why a view is stalled, or null if it is not.
     *
     * @param published the view's latest moment, or null if it has none yet
     */
    public @Nullable String waitingFor(ViewDef view, @Nullable Moment published) {
        if (followed.catalog().version() != catalog().version()) {
            followed = new FollowedTables(catalog());
        }
        Optional<String> failure = followed.failureOf(view);
        if (failure.isPresent()) {
            return "CREATE OR REPLACE, because " + failure.get();
        }
        ViewDef coming = catalog().replacements().isFrozen(view.id())
                ? catalog().replacements().draftOf(view).orElse(view)
                : view;
        String known = controller.waitingFor(coming.id());
        if (published == null || coming.id() != view.id()) {
            // During its source's first snapshot, the controller knows better.
            known = followed.unreadyAt(coming, controller.heads())
                    .filter(table -> controller.heads().has(table.source()))
                    .map(table -> "table " + table.qualifiedName() + ", which is being copied")
                    .orElse(known);
        }
        if (published == null) {
            return known != null ? known : "its contents, which the view store does not have yet";
        }
        if (known != null && known.startsWith(Watch.CLOCKS)) {
            return known;
        }
        long lag = controller.lagMillis(published);
        if (lag > STALLED_MILLIS) {
            return known != null ? known : "its next step";
        }
        return lag > FRESH_MILLIS ? known : null;
    }

    /**
     * Runs work that uses the cached catalog. If it fails as it would had another gateway changed the catalog, the
     * catalog is refreshed, and the work is run again for as long as that brings a change.
     */
    public <T> CompletableFuture<T> withCurrentCatalog(Job job, Supplier<CompletableFuture<T>> work) {
        long version = catalog().version();
        return Futures.attempt(work).exceptionallyCompose(failure -> {
            if (!(Futures.cause(failure) instanceof SqlException error) || !mayBeStale(error.state())) {
                return CompletableFuture.failedFuture(failure);
            }
            if (catalog().version() != version) {
                return withCurrentCatalog(job, work);
            }
            return job.await(controller.refreshCatalog())
                    .thenCompose(fresh -> fresh.version() == version
                            ? CompletableFuture.failedFuture(failure)
                            : withCurrentCatalog(job, work));
        });
    }

    private static boolean mayBeStale(SqlState state) {
        return switch (state) {
            case UNDEFINED_TABLE, UNDEFINED_COLUMN, INVALID_SCHEMA_NAME, WRONG_OBJECT_TYPE, INSUFFICIENT_PRIVILEGE ->
                true;
            default -> false;
        };
    }
}
