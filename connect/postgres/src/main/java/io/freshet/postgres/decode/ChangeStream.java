package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Standing;
import io.freshet.core.SqlState;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;
import org.postgresql.core.PGStream;

/**
 * Reads a slot on a thread of its own, and confirms to it only what the log has committed. The driver's own stream hides
 * keepalives, which are how an idle source proves its progress, so this speaks the protocol beneath it.
 */
public final class ChangeStream implements AutoCloseable {
    /** The server pings after half of this, which wakes the reader, and frees the slot of a silent one after all of it. */
    private static final String SENDER_TIMEOUT = "SET wal_sender_timeout = '8s'";

    /**
     * The server sends part of a transaction whenever it holds this much, and other commits wait meanwhile. With less, one that has
     * many savepoints would be slow, since the server goes through them all for each part.
     */
    private static final String PART_SIZE = """
            SELECT set_config('logical_decoding_work_mem', '16MB', false)
            WHERE pg_size_bytes(current_setting('logical_decoding_work_mem')) > pg_size_bytes('16MB')""";

    /** After this long the server is asked whether it still has the stream. It must hear from the reader before its own timeout. */
    private static final Duration SILENCE = Duration.ofSeconds(5);

    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    private static final Duration STATUS_PERIOD = Duration.ofMillis(250);
    /** A read that takes longer has waited for the server. */
    private static final Duration PROMPT_READ = Duration.ofNanos(30_000);
    /** A reader that has caught up lets messages gather, or it and the server would pay for a wake-up with each. */
    private static final Duration GATHERING = Duration.ofMillis(3);
    /** A sender that is behind always has a verdict waiting, and a reader that never paused would halve its speed just then. */
    private static final Duration GATHERING_FOR_A_VERDICT = Duration.ofMillis(1);

    private static final int MOST_SMALL_BYTES = 256;
    private static final int STATUS_BYTES = 34;

    /**
     * Where to start, and where to put what is decoded.
     *
     * @param outbox restarted at the log's head
     * @param log gives where the committed log stands
     * @param sessions {@link Sessions#pin pinned} to the stream's server, for asking it about rows; the caller closes them
     * @param files makes one for what can't be decoded yet
     */
    public record Job(
            Overlap overlap,
            Outbox outbox,
            Supplier<Standing> log,
            Sessions sessions,
            ServerUrl server,
            Supplier<BlockFile> files,
            Streaming streaming) {}

    private final Session session;
    private final Job job;
    private final int sender;
    private final CopyDual copy;
    private final Outbox outbox;
    private final Supplier<Standing> log;
    private final Thread thread;
    private volatile @Nullable Exception failure;
    private volatile boolean confirming;
    private long statusAtNanos = System.nanoTime();

    /**
     * Starts where the overlap does, or later if the slot is: the caller must check.
     *
     * @param session opened for replication; the stream closes it
     */
    public ChangeStream(Session session, Slot slot, String publication, Job job) throws SQLException {
        this.session = session;
        this.outbox = job.outbox();
        this.log = job.log();
        this.job = job;
        this.sender = session.one(SENDER_TIMEOUT + "; SELECT pg_backend_pid()", row -> row.getInt(1));
        boolean inParts = job.streaming().isPossible() && session.accepts(SavepointOutcomes.TRIAL + "; " + PART_SIZE);
        // The driver writes the command in UTF-8, so the server must convert one that is not all ASCII.
        CodePage codePage = US_ASCII.newEncoder().canEncode(publication) ? CodePage.of(session.encoding()) : null;
        if (codePage != null) {
            session.execute("SET client_encoding = 'SQL_ASCII'");
        }
        this.copy = session.copies()
                .copyDual(
                        "START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming '%s', publication_names %s)"
                                .formatted(
                                        slot.name(),
                                        Session.lsn(job.overlap().start()),
                                        inParts,
                                        Session.literal(Session.identifier(publication))));
        session.setTimeout(SILENCE);
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-decode")
                .start(() -> {
                    EnteringRows rows = new EnteringRows(job.sessions(), job.server(), () -> sendStatus(false));
                    SavepointOutcomes outcomes =
                            new SavepointOutcomes(job.sessions(), job.server(), () -> sendStatus(false));
                    try (Spill parts = new Spill(job.files());
                            Stages stages = new Stages(job, rows, codePage, this::awaitRoom, () -> sendStatus(false))) {
                        read(stages.lookahead(), new Reassembly(parts, outcomes, stages));
                    } catch (Streaming.Impossible e) {
                        job.streaming().giveUp();
                        failure = e;
                    } catch (SQLException | InterruptedException | RuntimeException e) {
                        failure = e;
                    }
                });
    }

    /** Lets the slot be moved, which until now was evidence of how old the server's files are. */
    public void startConfirming() {
        confirming = true;
    }

    /** Throws whatever has ended the stream. */
    public void check() throws SQLException {
        switch (failure) {
            case null -> {}
            case SQLException broken -> throw broken;
            case Exception other -> throw new SQLException(other.toString(), other);
        }
    }

    /** Returns once nothing more will be put into the outbox, unless this thread is interrupted. */
    @Override
    public void close() {
        session.abort();
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void read(Lookahead ahead, Reassembly reassembly) throws SQLException, InterruptedException {
        CopyFrames frames = new CopyFrames(session, copy);
        PGStream wire = session.wire();
        PartPace pace = new PartPace();
        while (true) {
            if (ahead.isGathering() && !frames.isReady()) {
                ahead.lookUp();
            }
            long askedAt = System.nanoTime();
            awaitMessage(wire);
            byte[] bytes = frames.nextMessage(
                    Frame.HEADER_BYTES + Tuples.HEADER_BYTES + (reassembly.isInPart() ? Integer.BYTES : 0));
            if (bytes == null) {
                throw new SQLException("the server ended the stream");
            }
            boolean caughtUp = bytes.length < MOST_SMALL_BYTES && System.nanoTime() - askedAt > PROMPT_READ.toNanos();
            Frame frame = new Frame(bytes);
            reassembly.accept(frame);
            sendStatus(frame.wantsReply());
            if (reassembly.isInPart() && !frame.isKeepalive()) {
                // No commit comes before the end of the part, which this brings sooner.
                TimeUnit.MICROSECONDS.sleep(
                        pace.onMessage(frame.sentMicros(), TimeUnit.NANOSECONDS.toMicros(System.nanoTime())));
            } else {
                pace.onOther();
                if (caughtUp) {
                    outbox.linger(GATHERING, GATHERING_FOR_A_VERDICT);
                }
            }
        }
    }

    /**
     * A server can be silent for minutes over one record, and a new stream would only start on it again. One that is not busy and
     * has lost the reader ends its sender, so silence is a failure only once that is gone.
     */
    private void awaitMessage(PGStream wire) throws SQLException {
        while (true) {
            try {
                wire.peekChar();
                return;
            } catch (SocketTimeoutException e) {
                sendStatus(true);
                if (!mayHaveSender()) {
                    throw new SQLException("the stream has been cut off", SqlState.CONNECTION_FAILURE.code(), e);
                }
            } catch (IOException e) {
                throw new SQLException(
                        "the connection broke: " + e.getMessage(), SqlState.CONNECTION_FAILURE.code(), e);
            }
        }
    }

    /** A server that takes no login can't be asked. One that is shutting down is waiting for this very stream. */
    private boolean mayHaveSender() throws SQLException {
        try (Session asking = job.sessions().open(job.server(), TIMEOUT)) {
            String alive = "SELECT FROM pg_replication_slots WHERE active_pid = " + sender;
            return !asking.all(alive, _ -> true).isEmpty();
        } catch (SQLException e) {
            if (Sessions.isCrowded(e) || job.sessions().isShuttingDown(job.server(), e)) {
                return true;
            }
            throw e;
        }
    }

    private void awaitRoom() throws SQLException, InterruptedException {
        do {
            sendStatus(false);
        } while (!outbox.awaitRoom(STATUS_PERIOD));
    }

    private void sendStatus(boolean asked) throws SQLException {
        if (asked || System.nanoTime() - statusAtNanos >= STATUS_PERIOD.toNanos()) {
            statusAtNanos = System.nanoTime();
            long safe = confirming ? log.get().head() : 0;
            byte[] status = ByteBuffer.allocate(STATUS_BYTES)
                    .put((byte) 'r')
                    .putLong(safe)
                    .putLong(safe)
                    .putLong(safe)
                    .array();
            copy.writeToCopy(status, 0, status.length);
            copy.flushCopy();
        }
    }
}
