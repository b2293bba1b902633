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
import io.freshet.mysql.log.Binlog;
import io.freshet.mysql.log.Decoder;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.table.Describer;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.Tables;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Carries out capture's commands, each on a thread that may block, and reports what comes of them. Another thread decodes the log. */
final class MysqlConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(MysqlConnection.class);
    private static final Duration BATCH_PATIENCE = Duration.ofMillis(100);

    /** Positions are Freshet's own, so no failover gives them another meaning. */
    private static final HistoryId HISTORY = new HistoryId("mysql".getBytes(UTF_8));

    private interface Step {
        void run() throws IOException, Stall, InterruptedException;
    }

    /** What there is once the stream has begun. */
    private record Stream(Outbox outbox, Decoder decoder, Chunks chunks) {}

    private final MysqlLink link;
    private final SourceDef source;
    private final Standing log;
    private final Sessions sessions;
    private final Consumer<Observation> observer;
    private final ExecutorService threads;
    private final AtomicBoolean ended = new AtomicBoolean();
    private volatile @Nullable Route route;
    private volatile @Nullable Stream stream;
    private volatile long witnessed;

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
        Stream now = stream;
        return now == null ? null : now.outbox;
    }

    List<String> leftOut() {
        Stream now = stream;
        return now == null ? List.of() : now.decoder.tables().leftOut();
    }

    @Override
    public void restart(Catalog catalog, long after, boolean forgotten) {
        submit(() -> {
            Tables present;
            Place place = chosen().present();
            try (Session session = chosen().open()) {
                present = describer().describe(session, Tables.NONE);
            }
            Tables tables = (log.origin() == null ? Tables.NONE : Tables.of(log.origin()))
                    .renewedAs(
                            present,
                            catalog.revisionOf(source),
                            forgotten ? catalog.tablesOf(source.name()) : List.of());
            long position = after / 2 * 2 + 2;
            begin(position, place, tables, List.of());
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
        route = Route.choose(source, link.lookouts().ask(), sessions, place);
        if (origin == null || place == null) {
            tell(new Observation.Lost(origin == null ? "it is new" : "an operator asked for one"));
        } else if (log.invalid() != null) {
            // The log may have stopped within a batch, and so beyond its cursor.
            tell(new Observation.Lost(log.invalid()));
        } else if (!place.taken().covers(chosen().read().purged())) {
            tell(new Observation.Lost("the servers have purged log that it needs"));
        } else if (!chosen().hasCompared(place) && !link.hasWatched(chosen().primary())) {
            tell(new Observation.Lost("the primary has been out of sight, and has purged the proof of its history"));
        } else {
            Tables tables = Tables.of(origin);
            List<Followed> ahead = tables.all().stream()
                    .filter(table -> !place.taken().covers(Gtids.parse(table.since())))
                    .toList();
            if (ahead.stream().anyMatch(Followed::isCopiedBeside)) {
                tell(new Observation.Lost("the last snapshot had only just begun"));
                return;
            }
            begin(log.head(), place, tables, doubtsAbout(tables, ahead, place));
            tell(new Observation.Opened(null));
        }
    }

    /** A table that was described ahead of the stream leaves out transactions which this server need not have. */
    private List<Decoder.Doubt> doubtsAbout(Tables tables, List<Followed> ahead, Place place) {
        List<Followed> cascading = tables.all().stream()
                .filter(table -> table.cascades() && !describer().logsCascades())
                .toList();
        List<Decoder.Doubt> doubts = new ArrayList<>(link.takeDoubts());
        doubts.add(new Decoder.Doubt(namesOf(ahead), place.taken(), "its last copy had only just begun"));
        doubts.add(new Decoder.Doubt(namesOf(cascading), place.taken(), "cascades are no longer logged"));
        doubts.removeIf(doubt -> doubt.tables().isEmpty());
        return doubts;
    }

    private static Set<String> namesOf(List<Followed> tables) {
        return Set.copyOf(tables.stream().map(Followed::name).toList());
    }

    private void begin(long head, Place place, Tables tables, List<Decoder.Doubt> doubts) {
        link.noteFollowed(chosen().primary());
        Outbox outbox = new Outbox(head, place);
        Decoder decoder = new Decoder(describer().database(), tables, outbox, new Context());
        stream = new Stream(outbox, decoder, new Chunks(chosen(), outbox, this::tell));
        LOG.info(
                "Decoding source {} from {}, after {}",
                source.name(),
                chosen().read().server(),
                place.taken());
        submit(() -> {
            try (Binlog binlog = new Binlog(chosen().open(), place.taken())) {
                decoder.read(binlog, doubts);
            }
        });
    }

    /** The servers are asked after the probes whose tickets it has, so none of those read a primary that had been deposed. */
    private Observation.Batch nextBatch(Origin origin) throws Stall, InterruptedException {
        Outbox.Batch batch = begun().outbox.take(BATCH_PATIENCE);
        long ticket = link.ticket();
        Gtids taken = begun().outbox.place().taken();
        chosen().require(
                        ticket > witnessed
                                ? link.lookouts().askAgain(chosen())
                                : link.lookouts().lately(),
                        taken);
        witnessed = ticket;
        begun().chunks.closeIdle();
        Observation.Described described = batch.tables() == null
                ? null
                : new Observation.Described(
                        new Origin(
                                HISTORY,
                                origin.resyncs(),
                                batch.after(),
                                Tables.of(origin).followedBy(batch.tables()).encode(),
                                origin.history()),
                        Set.of(),
                        batch.after());
        return new Observation.Batch(null, described, batch.changes(), ticket);
    }

    private Describer describer() {
        return new Describer(
                source,
                chosen().primary().settings().logsCascades()
                        && chosen().read().settings().logsCascades());
    }

    private Route chosen() {
        return Check.notNull(route, "the route");
    }

    private Stream begun() {
        return Check.notNull(stream, "the stream");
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
            end(Stall.waiting("reading " + (now == null ? "its servers" : now.read()) + " failed ("
                    + Confidential.mark(Sessions.describe(e)) + ")"));
        } catch (RuntimeException e) {
            // One source's odd server must not stop a node that hosts them all.
            LOG.error("Following source {} failed", source.name(), e);
            end(Stall.stopped("capture failed (" + Confidential.mark(e) + ")"));
        }
    }

    private final class Context implements Decoder.Context {
        @Override
        public void admit(Gtid next) throws Stall {
            chosen().admit(next);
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
