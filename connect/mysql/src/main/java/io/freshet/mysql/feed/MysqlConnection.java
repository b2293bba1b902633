package io.freshet.mysql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.Part;
import io.freshet.connect.api.Stall;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.mysql.feed.Lineage.Verdict;
import io.freshet.mysql.log.Binlog;
import io.freshet.mysql.log.Decoder;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.PastLog;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Charsets;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.server.Sighting;
import io.freshet.mysql.table.Describer;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.Identities;
import io.freshet.mysql.table.Tables;
import io.freshet.plan.TableDef;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out capture's commands, each on a thread that may block, and reports what comes of them. Another thread decodes the log. */
final class MysqlConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(MysqlConnection.class);
    private static final Duration BATCH_PATIENCE = Duration.ofMillis(100);
    private static final Duration USUAL_COMMIT = Duration.ofSeconds(1);
    private static final Duration LONGEST_POLL = Duration.ofMillis(50);

    /** Positions are Freshet's own, so no failover gives them another meaning. */
    private static final HistoryId HISTORY = new HistoryId("mysql".getBytes(UTF_8));

    private interface Step {
        void run() throws IOException, Stall, InterruptedException;
    }

    /** What there is once the stream has begun. */
    private record Flow(Outbox outbox, Decoder decoder, Chunks chunks) {}

    private final MysqlLink link;
    private final SourceDef source;
    private final Standing log;
    private final Sessions sessions;
    private final Consumer<Observation> observer;
    private final ExecutorService threads;
    private final AtomicBoolean ended = new AtomicBoolean();
    private final Pace pace = new Pace();
    private volatile @Nullable Route route;
    private volatile @Nullable Flow flow;
    private volatile long witnessed;

    /** Where a new snapshot is to begin, if one is needed. */
    private volatile @Nullable Place present;

    /** What the primary is known to have committed, of all that the stream has taken. */
    private volatile Gtids proved = Gtids.NONE;

    private volatile boolean primaryReplicates;
    private volatile @Nullable String heldBack;

    MysqlConnection(MysqlLink link, Standing log, Consumer<Observation> observer) {
        this.link = link;
        this.source = link.source();
        this.log = log;
        this.sessions = link.newSessions();
        this.observer = observer;
        this.threads = Executors.newCachedThreadPool(link.threadFor("feed").factory());
    }

    void start() {
        submit(this::open);
    }

    /** Null until the servers have been chosen. */
    @Nullable
    Route route() {
        return ended.get() ? null : route;
    }

    @Nullable
    Outbox outbox() {
        Flow now = flow;
        return now == null ? null : now.outbox;
    }

    @Nullable
    String heldBack() {
        return ended.get() ? null : heldBack;
    }

    List<String> leftOut() {
        Flow now = flow;
        return now == null ? List.of() : now.decoder.tables().leftOut();
    }

    @Override
    public void restart(Catalog catalog, long after, boolean forgotten) {
        submit(() -> {
            Place place = Check.notNull(present, "the snapshot's start");
            Predicate<String> vacated = vacatedBefore(place, catalog, forgotten);
            Tables described;
            try (Session session = chosen().open()) {
                described = describer().describe(session, Tables.NONE);
            }
            Tables tables = (log.origin() == null ? Tables.NONE : Tables.of(log.origin()))
                    .renewedAs(described, forgotten, new Identities(catalog, source, vacated));
            long position = after / 2 * 2 + 2;
            begin(position, place, tables, null);
            tell(new Observation.Restarted(
                    position,
                    new Origin(
                            HISTORY,
                            source.resyncs(),
                            position,
                            tables.encode(),
                            place.toCursor().bytes())));
        });
    }

    @Override
    public void stream(Origin origin) {
        submit(() -> tell(nextBatch(origin)));
    }

    @Override
    public void expedite(long position) {
        begun().outbox.expedite(position);
    }

    @Override
    public void snapshot(Chunk chunk) {
        Followed table = begun().decoder.tables().all().stream()
                .filter(each -> each.id() == chunk.tableId())
                .findFirst()
                .orElse(null);
        submit(() -> begun().chunks.read(chunk, table));
    }

    @Override
    public void adopted(boolean counted) {
        throw new IllegalStateException("nothing was drafted");
    }

    @Override
    public void pin(long request, Part part, long after) {
        throw new IllegalStateException("every table has a key");
    }

    @Override
    public void unpin(long request) {
        throw new IllegalStateException("every table has a key");
    }

    @Override
    public void close() {
        ended.set(true);
        sessions.close();
        threads.shutdownNow();
    }

    private void open() throws IOException, Stall, InterruptedException {
        Origin origin = log.origin();
        boolean afresh = origin == null || origin.resyncs() != source.resyncs();
        if (!afresh && log.stop() != null) {
            throw Stall.stopped(log.stop());
        }
        Place place = afresh ? null : Place.of(log);
        Survey survey = link.lookouts().ask();
        Sighting primary = Route.primaryIn(survey, source, link.trust(), place);
        requireSettings(primary);
        primaryReplicates = primary.settings().replicates();
        Lineage lineage = new Lineage(primary, sessions);
        Verdict verdict = origin == null || place == null
                ? new Verdict.Unknown(origin == null ? "it is new" : "an operator asked for one")
                : judge(lineage, place, Tables.of(origin));
        switch (verdict) {
            case Verdict.Lost lost -> throw lost.toStall(source.name());
            case Verdict.Unknown(String reason) -> {
                Place start = lineage.log().end(lineage.run());
                present = start;
                route = new Route(primary, sessions, link.trust());
                tell(new Observation.Lost(reason));
            }
            case Verdict.Proved(Place start, PastLog.Crash unseen) -> {
                route = new Route(primary, sessions, link.trust());
                Tables tables = Tables.of(Check.notNull(origin, "the origin"));
                begin(log.head(), start, tables, firstDoubt(tables, start, unseen));
                tell(new Observation.Opened(null));
            }
        }
    }

    /** What a primary commits while it doesn't log everything is missing for good, which the log must note before that is mended. */
    private void requireSettings(Sighting primary) throws Stall {
        if (!primary.settings().logsAll() && log.origin() != null && log.invalid() == null) {
            throw new Stall(Stall.Kind.INVALID, "the primary has not logged all that it committed");
        }
        if (!primary.settings().objections().isEmpty()) {
            throw Stall.stopped(
                    primary + " " + String.join(", and ", primary.settings().objections()));
        }
    }

    private Verdict judge(Lineage primary, Place place, Tables tables) throws IOException {
        Verdict verdict = primary.ofPrimary(place, link.trust().hasWatched(primary.server()));
        if (verdict instanceof Verdict.Proved && log.invalid() != null) {
            // The log may have stopped within a batch, and so beyond its cursor.
            return new Verdict.Unknown(log.invalid());
        }
        return verdict instanceof Verdict.Proved && aheadOf(place, tables).anyMatch(Followed::isCopiedBeside)
                ? new Verdict.Unknown("the last snapshot had only just begun")
                : verdict;
    }

    /** A table that was described ahead of the stream leaves out transactions which this server need not have. */
    private static Stream<Followed> aheadOf(Place place, Tables tables) {
        return tables.all().stream().filter(table -> !place.taken().covers(Gtids.parse(table.since())));
    }

    private Decoder.Doubt firstDoubt(Tables tables, Place place, PastLog.@Nullable Crash unseen) {
        Decoder.Doubt found = link.takeDoubt()
                .orElse(new Decoder.Doubt(Set.of(), _ -> false, place.taken(), "its last copy had only just begun"));
        Set<String> names = new HashSet<>(found.tables());
        aheadOf(place, tables).forEach(table -> names.add(table.name()));
        if (unseen == null) {
            return new Decoder.Doubt(names, found.vacated(), found.by(), found.reason());
        }
        names.addAll(unseen.written());
        return new Decoder.Doubt(
                names,
                found.vacated(),
                found.by().union(unseen.gtids()),
                "the primary crashed while nobody saw whether it synced its commits");
    }

    /** The names that may have passed to other tables in what a new snapshot passes over. A table that no rule of access is about keeps its own. */
    private Predicate<String> vacatedBefore(Place start, Catalog catalog, boolean forgotten) throws IOException {
        Place last = forgotten ? null : Place.of(log);
        // A restored catalog has no revision either, but its tables have been copied.
        if (last == null
                && catalog.revisionOf(source) == 0
                && catalog.tablesOf(source.name()).stream().allMatch(table -> table.copiedAt() == 0)) {
            return _ -> false;
        }
        List<String> guarded = catalog.tablesOf(source.name()).stream()
                .filter(table -> Identities.isGuarded(table.relation(), source, catalog))
                .map(TableDef::name)
                .toList();
        Sighting primary = chosen().primary();
        Set<String> vacated = last == null
                ? Set.copyOf(guarded)
                : new Lineage(primary, sessions)
                        .vacated(last, start, guarded, link.trust().hasWatched(primary));
        return name ->
                vacated.contains(name) || catalog.table(source.name(), name).isEmpty();
    }

    /** @param first null if the tables have just been described */
    private void begin(long head, Place place, Tables tables, Decoder.@Nullable Doubt first) {
        link.trust().follow(chosen().primary());
        Outbox outbox = new Outbox(head, place, chosen().primary().uuid());
        Decoder decoder =
                new Decoder(describer().database(), tables, outbox, new Context(), new Charsets(chosen()::open));
        flow = new Flow(outbox, decoder, new Chunks(chosen(), outbox, this::tell));
        LOG.info(
                "Decoding source {} from {}, after {}",
                source.name(),
                chosen().primary().server(),
                place.taken());
        submit(() -> {
            try (Binlog binlog = new Binlog(chosen().open(), place.taken())) {
                decoder.read(binlog, first);
            }
        });
        Auditor auditor = new Auditor(link.lookouts(), sessions, outbox);
        submit(auditor::run);
        submit(() -> auditor.searchForSkips(place, chosen().primary()));
    }

    /**
     * The servers are asked after the probes whose tickets it has, so none of those read a primary that had been deposed. They are also
     * asked after its transactions were read, so the primary has committed those.
     */
    private Observation.Batch nextBatch(Origin origin) throws Stall, InterruptedException {
        Outbox.Batch batch = begun().outbox.take(BATCH_PATIENCE);
        long ticket = link.ticket();
        Gtids taken = begun().outbox.taken();
        Survey survey = ticket > witnessed || !proved.covers(taken)
                ? awaitCommitted(taken)
                : link.lookouts().lately();
        witnessed = ticket;
        proved = taken;
        primaryReplicates = chosen().require(survey, taken).settings().replicates();
        begun().chunks.closeIdle();
        Observation.Described described = batch.tables() == null
                ? null
                : new Observation.Described(
                        new Origin(
                                HISTORY,
                                origin.resyncs(),
                                batch.after(),
                                Tables.of(origin)
                                        .followedBy(
                                                batch.tables(), new Identities(link.catalog(), source, batch.vacated()))
                                        .encode(),
                                origin.history()),
                        Set.of(),
                        batch.after());
        return new Observation.Batch(null, described, batch.changes(), ticket);
    }

    /** Gives the survey that showed it. */
    private Survey awaitCommitted(Gtids taken) throws Stall, InterruptedException {
        long start = System.nanoTime();
        while (true) {
            Survey survey = link.lookouts().askAgain(chosen().primary());
            Sighting primary = chosen().require(survey, taken);
            long waited = System.nanoTime() - start;
            if (chosen().isCommitted(taken, primary)) {
                heldBack = null;
                if (pace.allows(taken, survey.besides(primary), Duration.ofNanos(waited))) {
                    return survey;
                }
            } else if (waited > USUAL_COMMIT.toNanos()) {
                heldBack = "the primary has yet to finish a commit, as when it waits for a semisynchronous replica";
            }
            TimeUnit.NANOSECONDS.sleep(Math.min(waited / 4, LONGEST_POLL.toNanos()));
        }
    }

    private Describer describer() {
        return new Describer(
                source,
                chosen().primary().settings().logsCascades() && !(primaryReplicates && link.hasUnloggedCascades()));
    }

    private Route chosen() {
        return Check.notNull(route, "the route");
    }

    private Flow begun() {
        return Check.notNull(flow, "the stream");
    }

    private void tell(Observation observation) {
        if (!ended.get()) {
            observer.accept(observation);
        }
    }

    private void end(Stall stall) {
        if (!ended.getAndSet(true)) {
            observer.accept(new Observation.Ended(stall));
        }
    }

    /** Once it is closed, nothing runs. */
    private void submit(Step step) {
        try {
            threads.execute(() -> run(step));
        } catch (RejectedExecutionException e) {
            Check.that(ended.get(), "an open connection has no thread");
        }
    }

    private void run(Step step) {
        try {
            step.run();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (Stall e) {
            end(e);
        } catch (IOException e) {
            Route now = route;
            end(Stall.waiting("reading " + (now == null ? "its servers" : now.primary()) + " failed ("
                    + Confidential.mark(Sessions.describe(e)) + ")"));
        } catch (RuntimeException e) {
            // One source's odd server must not stop a node that hosts them all.
            LOG.error("Following source {} failed", source.name(), e);
            end(Stall.stopped("capture failed (" + Confidential.mark(e) + ")"));
        }
    }

    private final class Context implements Decoder.Context {
        @Override
        public void onUnloggedCascades() {
            link.noteUnloggedCascades();
        }

        @Override
        public Decoder.Look describe(Tables kept, Gtids executed) throws IOException {
            try (Session session = chosen().open()) {
                for (long left = Route.TIMEOUT.toSeconds(); !session.awaitExecuted(executed); left--) {
                    if (left == 0) {
                        throw new IOException("it has yet to commit what it has logged");
                    }
                }
                Gtids before = session.executed();
                return new Decoder.Look(describer().describe(session, kept), before);
            }
        }

        @Override
        public Stall startAgain(Decoder.Doubt doubt) {
            link.remember(doubt);
            return Stall.movingOn(doubt.reason());
        }
    }
}
