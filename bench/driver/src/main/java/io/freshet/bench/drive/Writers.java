package io.freshet.bench.drive;

import com.sun.management.UnixOperatingSystemMXBean;
import io.freshet.bench.data.Column;
import io.freshet.bench.data.Format;
import io.freshet.bench.data.Source;
import io.freshet.bench.data.Table;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.traffic.Change;
import io.freshet.bench.traffic.Commit;
import io.freshet.bench.traffic.Commits;
import io.freshet.bench.traffic.Statement;
import io.freshet.bench.traffic.Traffic;
import io.freshet.bench.wire.Loops;
import io.freshet.bench.wire.PgConnection;
import io.freshet.bench.wire.Pool;
import io.freshet.bench.wire.ServerError;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Sends the traffic at a given rate, and goes on sending each commit until it is known to be saved. */
public final class Writers implements AutoCloseable {
    private static final int RATE_PER_LOOP = 10_000;

    /** With so many commits in each write, a loop takes twice as many. */
    private static final int LONG_PIPELINE = 8;

    /** There are connections enough for every commit to take this long before any has to queue. */
    private static final double ROOM_SECONDS = 0.1;

    private static final double MOST_ROOM_SECONDS = 0.4;

    /** With 12,000 subscribers, this stays under the common limit of open files. A process that may open more has more. */
    private static final int USUAL_CONNECTIONS = 4000;

    /** The files that are left for subscribers, readers and the rest. */
    private static final int OTHER_FILES = 13_000;

    /** Unfinished commits lock their rows. With many more, the search for idle rows would be all that the loops did. */
    private static final int MAX_UNFINISHED = 50_000;

    private static final int MAX_UNFINISHED_SECONDS = 30;
    private static final long RETRY_NANOS = 10 * Clock.MILLISECOND;
    private static final int BULK_PIECE = 250;
    private static final String LAST_COMMIT = "freshet.last_commit";
    private static final String DUPLICATE_KEY = "23505";

    private final Run run;
    private final Commits traffic;
    private final SharedTraffic shared;
    private final Gateways gateways;
    private final int rate;
    private final int pipeline;
    private final boolean toPostgres;
    private final ToLongBiFunction<PgConnection, Source> positionOfLastCommit;
    private final Loops loops;
    private final List<Lane> lanes = new ArrayList<>();
    private final Map<Source, MysqlWriters> inMysql = new EnumMap<>(Source.class);
    private final Settler settler;
    private final AtomicLong unfinished = new AtomicLong();
    private final LongAdder retries = new LongAdder();
    private volatile String lastTrouble = "no error came";
    private volatile boolean stopping;

    public Writers(Run run, Commits traffic, Gateways gateways, int rate, int pipeline) {
        this(run, traffic, gateways, rate, pipeline, Writers::reportedPosition);
    }

    Writers(
            Run run,
            Commits traffic,
            Gateways gateways,
            int rate,
            int pipeline,
            ToLongBiFunction<PgConnection, Source> positions) {
        this.run = run;
        this.traffic = traffic;
        this.shared = new SharedTraffic(traffic, rate, run.supervisor());
        this.gateways = gateways;
        this.rate = rate;
        this.pipeline = pipeline;
        this.toPostgres = gateways.primaries() != null;
        this.positionOfLastCommit = positions;
        this.settler = new Settler(run, gateways, traffic.workload().sources());
        this.loops = LoopWatch.watched(
                "writer",
                Math.ceilDiv(rate, pipeline < LONG_PIPELINE ? RATE_PER_LOOP : 2 * RATE_PER_LOOP),
                run.meters().lateness());
    }

    public void start(SplittableRandom random) {
        Primaries primaries = gateways.primaries();
        for (Source source : traffic.workload().sources()) {
            if (primaries != null && primaries.of(source) instanceof MysqlPrimary mysql) {
                long sessions = Math.round(rate * ROOM_SECONDS * source.share());
                inMysql.put(source, new MysqlWriters(run, mysql, Math.clamp(sessions, 4, Primaries.MOST_CONNECTIONS)));
            }
        }
        for (EventLoop loop : loops.all()) {
            lanes.add(new Lane(loop, random.split()));
        }
        shared.start();
        lanes.forEach(lane -> lane.pacer.start());
    }

    /** Sends one more commit now. */
    public void send(Commit commit) {
        Lane lane = lanes.getFirst();
        long due = Clock.now();
        lane.loop.execute(() -> lane.submit(commit, due));
    }

    /** Copies in new shipments in one transaction, and returns when that is saved. */
    public void bulkLoad(Traffic lumen, int shipments) throws SQLException, IOException {
        List<Commit> pieces = draw(shipments, lumen::bookShipments);
        StringBuilder lines = new StringBuilder();
        for (Commit piece : pieces) {
            piece.changes().forEach(change -> Table.SHIPMENTS.appendLine(change.row(), run.copy(), lines));
        }
        try (Connection connection = gateways.pick(0).connect()) {
            savedElsewhere(pieces, Setup.copy(connection, run.copy().table(Table.SHIPMENTS), lines.toString()));
        }
    }

    /** Draws so many changes in pieces, so that the other commits never wait long for the traffic's lock. */
    List<Commit> draw(int changes, IntFunction<Commit> kind) {
        List<Commit> pieces = new ArrayList<>();
        for (int left = changes; left > 0; left -= BULK_PIECE) {
            int count = Math.min(left, BULK_PIECE);
            pieces.add(shared.inTurn(() -> kind.apply(count)));
        }
        return pieces;
    }

    /** Notes a commit to the source of shipments that another connection has just made, of these pieces from {@link #draw}. */
    void savedElsewhere(List<Commit> pieces, Frontier saved) {
        long position = saved.position(run.copy().source(Source.SHIPMENTS));
        notePosition(Source.SHIPMENTS, position, Clock.now());
        for (Commit piece : pieces) {
            record(piece, position);
            var _ = shared.inTurn(() -> traffic.acknowledge(piece));
        }
    }

    /** Sends nothing new, and waits until the outcome of everything sent is known. */
    public void finish() {
        stopping = true;
        lanes.forEach(lane -> lane.pacer.stop());
        run.supervisor()
                .await(
                        () -> unfinished.get() == 0,
                        Duration.ofSeconds(60),
                        () -> unfinished + " commits have no outcome (" + lastTrouble + "): " + settler.trouble());
        if (!toPostgres) {
            settler.conclude();
        }
    }

    /** The commits that a source has saved late, twice, or after refusing them, as found since the last call. */
    public List<Stray> takeStrays() {
        return settler.takeStrays();
    }

    /** Says that another client has committed at a position. Without this, doubts take longer to settle. */
    public void ignore(Source source, long position) {
        settler.ignore(source, position);
    }

    /** How often a commit was sent again. */
    public long retries() {
        return retries.sum();
    }

    /** How often a commit's outcome had to be looked up. */
    public long unknownOutcomes() {
        return settler.count();
    }

    @Override
    public void close() {
        settler.close();
        shared.close();
        inMysql.values().forEach(MysqlWriters::close);
        loops.close();
    }

    private static double mostConnections() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? (double) Math.max(USUAL_CONNECTIONS, system.getMaxFileDescriptorCount() - OTHER_FILES)
                : USUAL_CONNECTIONS;
    }

    private static long reportedPosition(PgConnection connection, Source source) {
        String lastCommit = connection.parameter(LAST_COMMIT);
        int colon = lastCommit.indexOf(':');
        if (colon < 0 || !lastCommit.startsWith(source.sqlName())) {
            throw new BenchException(
                    "freshet.last_commit is '" + lastCommit + "' after a commit to " + source.sqlName());
        }
        int comma = lastCommit.indexOf(',');
        return Long.parseLong(lastCommit, colon + 1, comma < 0 ? lastCommit.length() : comma, 10);
    }

    private void notePosition(Source source, long position, long now) {
        if (toPostgres) {
            run.acks(source).recordNext(now);
        } else if (!run.acks(source).record(position, now)) {
            run.findings().wrong("two commits were given position " + source.sqlName() + ":" + position);
        }
    }

    private void record(Commit commit, long position) {
        if (run.history() != null) {
            run.history().committed(position, commit);
        }
    }

    /** One loop's part of the schedule. Each source has connections of its own, so a stalled one delays no other. */
    private final class Lane implements Pacer.Load {
        private final EventLoop loop;
        private final Pacer pacer;
        private final Map<Source, Pool> pools = new EnumMap<>(Source.class);
        private final IdentityHashMap<Statement, String> statements = new IdentityHashMap<>();
        private final StringBuilder text = new StringBuilder();
        private final double share = (double) rate / loops.all().size();

        /** Commits that are saved, and when. They go back to the traffic together. */
        private final List<Commit> saved = new ArrayList<>();

        private final LongArrayList savedAt = new LongArrayList();
        private final Runnable releaseSaved = run.supervisor().watched(this::releaseSaved);

        Lane(EventLoop loop, SplittableRandom random) {
            this.loop = loop;
            this.pacer = new Pacer(loop, random, this, run);
            for (Source source : traffic.workload().sources()) {
                if (inMysql.containsKey(source)) {
                    continue;
                }
                Pool.Limits limits = gateways.limits(
                        run.copy(), connections(source, ROOM_SECONDS), connections(source, MOST_ROOM_SECONDS));
                pools.put(
                        source,
                        new Pool(
                                loop,
                                gateways.forWriters(source),
                                limits.inPipelinesOf(pipeline),
                                run.supervisor()::fail));
            }
        }

        /** This loop's part of those that let each of the source's commits take so long, in pipelines that are half full. */
        private int connections(Source source, double seconds) {
            double wanted = Math.min(rate * seconds / Math.ceilDiv(pipeline, 2), mostConnections()) * source.share();
            return Math.max(
                    4,
                    (int) (toPostgres ? Math.min(wanted, Primaries.MOST_CONNECTIONS) : wanted)
                            / loops.all().size());
        }

        @Override
        public double perSecond() {
            return share * traffic.scheduledShare();
        }

        @Override
        public boolean isFull() {
            return unfinished.get() > Math.min(MAX_UNFINISHED, (long) rate * MAX_UNFINISHED_SECONDS);
        }

        @Override
        public boolean send(long due) {
            Commit commit = shared.take();
            if (commit != null) {
                submit(commit, due);
            }
            return commit != null;
        }

        @Override
        public void abandon(long due) {
            run.meters().commits().abandoned(due, Clock.now());
        }

        String sql(Statement statement) {
            return statements.computeIfAbsent(
                    statement,
                    plain -> run.copy().sql(plain.sql()) + (toPostgres ? PostgresPrimary.RETURNING_XID : ""));
        }

        void submit(Commit commit, long due) {
            unfinished.incrementAndGet();
            Lane sender = hasRoomFor(commit)
                    ? this
                    : lanes.stream()
                            .filter(other -> other.hasRoomFor(commit))
                            .findFirst()
                            .orElse(this);
            Write write = new Write(sender, commit, due);
            if (equals(sender)) {
                write.enqueue();
            } else {
                // Otherwise one slow gateway would set the pace of all.
                sender.loop.execute(run.supervisor().watched(write::enqueue));
            }
        }

        boolean hasRoomFor(Commit commit) {
            return inMysql.containsKey(commit.source()) || poolFor(commit).hasRoom();
        }

        Pool poolFor(Commit commit) {
            return Check.notNull(pools.get(commit.source()), "a source's pool");
        }

        void release(Commit commit, long now) {
            if (saved.isEmpty()) {
                loop.execute(releaseSaved);
            }
            saved.add(commit);
            savedAt.add(now);
        }

        private void releaseSaved() {
            long[] times = savedAt.toLongArray();
            shared.acknowledge(List.copyOf(saved), sequels -> {
                if (sequels.stream().allMatch(List::isEmpty)) {
                    unfinished.addAndGet(-times.length);
                } else {
                    loop.execute(run.supervisor().watched(() -> submitSequels(sequels, times)));
                }
            });
            saved.clear();
            savedAt.clear();
        }

        /** A commit that follows another is due when that one was saved. */
        private void submitSequels(List<List<Commit>> sequels, long[] times) {
            for (int i = 0; i < times.length; i++) {
                for (Commit sequel : sequels.get(i)) {
                    submit(sequel, times[i]);
                }
            }
            unfinished.addAndGet(-times.length);
        }

        @Nullable
        CharSequence value(int[] row, Column column) {
            if (row[column.index()] == Format.NULL) {
                return null;
            }
            text.setLength(0);
            run.copy().append(column, row[column.index()], text);
            return text;
        }
    }

    /** One commit, through all its attempts. Statements before one Sync are one transaction. */
    private final class Write implements Pool.Job, MysqlWriters.Job, Settler.Doubt {
        private final Lane lane;
        private final Commit commit;
        private final long due;
        private int rowsChanged;
        private long xid;
        private long sentAt;
        private @Nullable String doubted;
        private boolean lostConnection;
        private String commitBefore = "";

        Write(Lane lane, Commit commit, long due) {
            this.lane = lane;
            this.commit = commit;
            this.due = due;
        }

        void enqueue() {
            MysqlWriters mysql = inMysql.get(commit.source());
            if (mysql == null) {
                lane.poolFor(commit).submit(this);
            } else {
                mysql.submit(this);
            }
        }

        @Override
        public boolean begin() {
            if (stopping) {
                lane.abandon(due);
                unfinished.decrementAndGet();
                return false;
            }
            sentAt = Clock.now();
            run.meters().sendDelay().finished(due, sentAt);
            return true;
        }

        @Override
        public void savedAs(long id) {
            foundAt(id);
        }

        @Override
        public boolean send(PgConnection connection) {
            if (!begin()) {
                return false;
            }
            rowsChanged = 0;
            for (Change change : commit.changes()) {
                List<Column> parameters = change.statement().parameters();
                connection.execute(
                        lane.sql(change.statement()),
                        parameters.size(),
                        i -> lane.value(change.row(), parameters.get(i)));
            }
            connection.sync();
            return true;
        }

        @Override
        public void isNext(PgConnection connection) {
            commitBefore = connection.parameter(LAST_COMMIT);
        }

        @Override
        public void dataRow(ByteBuf message) {
            xid = Long.parseLong(PgConnection.rowText(message));
        }

        @Override
        public void commandComplete(String tag) {
            rowsChanged += tag.endsWith(" 1") ? 1 : 0;
        }

        @Override
        public void answered(PgConnection connection, @Nullable ServerError error) {
            if (doubted != null && hasLandedMeanwhile(connection, error)) {
                String sql = commit.changes().getLast().statement().sql();
                settler.report(
                        new Stray(true, "a commit that had %s landed after later ones: %s".formatted(doubted, sql)));
                settler.settle(this, "no change when it was repeated");
            } else if (error == null && rowsChanged == commit.changes().size()) {
                saved(toPostgres ? xid : positionOfLastCommit.applyAsLong(connection, commit.source()));
                settler.saved(commit.source(), sentAt);
            } else if (error == null || !error.isTransient()) {
                String problem = error == null ? "a row that was saved is missing" : error.toString();
                run.supervisor().fail(commit.changes().getLast().statement().sql() + " failed: " + problem);
            } else if (error.leavesOutcomeUnknown()) {
                doubt(error.toString());
            } else {
                lastTrouble = error.toString();
                notSaved();
            }
        }

        @Override
        public void lost() {
            lostConnection = true;
            doubt(null);
        }

        @Override
        public Commit commit() {
            return commit;
        }

        @Override
        public void foundAt(long position) {
            lane.loop.execute(run.supervisor().watched(() -> saved(position)));
        }

        @Override
        public void notSaved() {
            retries.increment();
            Loops.later(lane.loop, RETRY_NANOS, run.supervisor().watched(this::enqueue));
        }

        /** There is no answer if the connection broke. */
        private void doubt(@Nullable String answer) {
            String trouble = Objects.requireNonNullElse(answer, "a broken connection");
            if (toPostgres) {
                run.supervisor().fail("a commit to PostgreSQL has no known outcome: " + trouble);
                return;
            }
            lastTrouble = trouble;
            doubted = trouble;
            settler.settle(this, answer);
        }

        /** If an attempt lands after it was given up, its repeat fails or changes nothing. */
        private boolean hasLandedMeanwhile(PgConnection connection, @Nullable ServerError error) {
            return error == null
                    ? connection.parameter(LAST_COMMIT).equals(commitBefore)
                    : error.sqlState().equals(DUPLICATE_KEY);
        }

        private void saved(long position) {
            long now = Clock.now();
            notePosition(commit.source(), position, now);
            run.meters().committed(due, now, lostConnection);
            record(commit, position);
            lane.release(commit, now);
        }
    }
}
