package io.freshet.mysql.feed;

import io.freshet.connect.api.Chunk;
import io.freshet.connect.api.ChunkRows;
import io.freshet.connect.api.KeyBound;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Observation.Refused.Cause;
import io.freshet.core.codec.Codec;
import io.freshet.core.row.RowBuilder;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.server.Gtids;
import io.freshet.mysql.server.Session;
import io.freshet.mysql.server.Sessions;
import io.freshet.mysql.table.Followed;
import io.freshet.mysql.table.RowEncoder;
import io.freshet.source.log.RowBlock;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads ranges of keys, each in a snapshot of its own. Only the server compares keys. Any thread may call it, and blocks. */
final class Chunks {
    private static final Codec<Bound> BOUND = Codec.of(Bound.class);
    private static final int LOCK_WAIT_TIMEOUT = 1205;
    private static final int TIME_EXCEEDED = 3024;
    private static final int BLOCK_BYTES = 512 << 10;
    private static final Duration KEPT_IDLE = Duration.ofSeconds(5);
    private static final Duration OWNED_POLL = Duration.ofMillis(1);
    private static final Duration OWNED_PATIENCE = Duration.ofSeconds(5);

    /**
     * The last key of a chunk.
     *
     * @param rows about how many come up to it
     */
    private record Bound(List<String> literals, long rows) {}

    static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        private final Cause kind;

        Refusal(Cause kind, String reason) {
            super(reason);
            this.kind = kind;
        }
    }

    private final Route route;
    private final Outbox outbox;
    private final Consumer<Observation> observer;
    private final Queue<Session> idle = new ConcurrentLinkedQueue<>();
    private volatile long usedAtNanos = System.nanoTime() - KEPT_IDLE.toNanos();

    Chunks(Route route, Outbox outbox, Consumer<Observation> observer) {
        this.route = route;
        this.outbox = outbox;
        this.observer = observer;
    }

    /** @param table null if it has been described again meanwhile */
    void read(Chunk chunk, @Nullable Followed table) throws InterruptedException {
        usedAtNanos = System.nanoTime();
        Session session = idle.poll();
        try {
            session = session == null ? open() : session;
            // The log is sent before its rows can be seen.
            if (table == null || !session.awaitExecuted(outbox.taken())) {
                throw new Refusal(Cause.BUSY, "the server is committing");
            }
            List<RowBlock> blocks = read(session, chunk, (Chunk.KeyRange) chunk.rows(), table);
            Gtids seen = allThatIsVisible(session);
            usedAtNanos = System.nanoTime();
            idle.add(session);
            outbox.whenPassed(seen, upto -> observer.accept(new Observation.Read(chunk.request(), blocks, upto, 0)));
        } catch (IOException | RuntimeException e) {
            // After DDL that the stream has yet to reach, a value can be anything.
            if (session != null) {
                session.close();
            }
            observer.accept(refusalFor(chunk, e));
        }
    }

    /** Ends the sessions, if no chunk has been read for a while. */
    void closeIdle() {
        for (Session session;
                System.nanoTime() - usedAtNanos > KEPT_IDLE.toNanos() && (session = idle.poll()) != null; ) {
            session.close();
        }
    }

    /** No limit on a query's time ends one that is waiting to send, and that keeps its table's lock. */
    private Session open() throws IOException {
        Session session = route.open();
        session.rows("SET net_write_timeout = 5");
        return session;
    }

    private static Observation.Refused refusalFor(Chunk chunk, Exception failure) {
        if (!(failure instanceof IOException broken)) {
            return new Observation.Refused(chunk.request(), Cause.FAILED, failure.toString());
        }
        Cause cause = switch (Session.codeOf(broken)) {
            case LOCK_WAIT_TIMEOUT -> Cause.BUSY;
            case TIME_EXCEEDED -> chunk.rows().size() > 1 ? Cause.TOO_BIG : Cause.FAILED;
            default -> broken instanceof Refusal refusal ? refusal.kind : Cause.FAILED;
        };
        return new Observation.Refused(chunk.request(), cause, Sessions.describe(broken));
    }

    private List<RowBlock> read(Session session, Chunk chunk, Chunk.KeyRange range, Followed table) throws IOException {
        Bound after = range.after() == null ? null : BOUND.decode(range.after().bytes());
        long passed = (after == null ? 0 : after.rows) + range.size();
        Reader rows = new Reader(chunk, table);
        KeyOrder.of(session, route.primary().server().database(), table, chunk.mostBytes())
                .read(
                        after == null ? null : after.literals,
                        range.size(),
                        upto -> observer.accept(new Observation.Bounded(
                                chunk.request(),
                                upto == null ? null : new KeyBound(BOUND.encode(new Bound(upto, passed))),
                                upto == null ? 0 : Math.max(0, table.rows() - passed))),
                        rows);
        return rows.finish();
    }

    /** Rows become visible before their transaction counts as executed. One that is owned may also never commit, so its end is waited for. */
    private static Gtids allThatIsVisible(Session session) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + OWNED_PATIENCE.toNanos();
        for (Gtids open = session.owned(); !open.isEmpty(); open = open.minus(open.minus(session.owned()))) {
            if (System.nanoTime() - deadline > 0) {
                throw new Refusal(Cause.BUSY, "the server is applying a long transaction");
            }
            Thread.sleep(OWNED_POLL);
        }
        return session.executed();
    }

    private static final class Reader implements Session.RowReader {
        private final Chunk chunk;
        private final RowEncoder encoder;
        private final RowBuilder key = new RowBuilder();
        private final List<RowBlock> blocks = new ArrayList<>();
        private ChunkRows rows;
        private long bytes;
        private long finishedBytes;

        Reader(Chunk chunk, Followed table) {
            this.chunk = chunk;
            this.encoder = new RowEncoder(table);
            this.rows = new ChunkRows(chunk.part(), 0);
        }

        @Override
        public void read(ByteBuffer row) throws IOException {
            if (bytes > chunk.mostBytes()) {
                throw new Refusal(Cause.TOO_BIG, "its rows take too much room");
            }
            bytes += row.remaining();
            encoder.wrapText(row);
            rows.add(encoder.key(key), encoder.row());
            if (bytes - finishedBytes >= BLOCK_BYTES) {
                blocks.addAll(rows.finish());
                rows = new ChunkRows(chunk.part(), BLOCK_BYTES);
                finishedBytes = bytes;
            }
        }

        List<RowBlock> finish() {
            blocks.addAll(rows.finish());
            return blocks;
        }
    }
}
