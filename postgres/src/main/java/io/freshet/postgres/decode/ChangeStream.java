package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.freshet.connect.api.Standing;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.copy.CopyDual;

/**
 * Reads a slot on a thread of its own, and confirms to it only what the log has committed. The driver's own stream hides
 * keepalives, which are how an idle source proves its progress, so this speaks the protocol beneath it.
 */
public final class ChangeStream implements AutoCloseable {
    /** The server pings after half of this, which wakes the reader, and frees the slot of a silent one after all of it. */
    private static final String SENDER_TIMEOUT = "SET wal_sender_timeout = '8s'";

    private static final Duration SILENCE = Duration.ofSeconds(15);
    private static final Duration STATUS_PERIOD = Duration.ofMillis(250);
    /** A read that takes longer has waited for the server. */
    private static final Duration PROMPT_READ = Duration.ofNanos(30_000);
    /** A reader that has caught up lets messages gather, or it and the server would pay for a wake-up with each. */
    private static final Duration GATHERING = Duration.ofMillis(3);

    private static final int MOST_SMALL_BYTES = 256;
    private static final int STATUS_BYTES = 34;

    /**
     * Where to start, and where to put what is decoded.
     *
     * @param outbox restarted at the log's head
     * @param log gives where the committed log stands
     * @param sessions for asking the same server about rows; the caller closes them
     * @param files makes one for what can't be decoded yet
     */
    public record Job(
            Overlap overlap,
            Outbox outbox,
            Supplier<Standing> log,
            Sessions sessions,
            SourceDef.Server server,
            Supplier<BlockFile> files) {}

    private final Session session;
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
        session.execute(SENDER_TIMEOUT);
        // The driver writes the command in UTF-8, so the server must convert one that is not all ASCII.
        CodePage codePage = US_ASCII.newEncoder().canEncode(publication) ? CodePage.of(session.encoding()) : null;
        if (codePage != null) {
            session.execute("SET client_encoding = 'SQL_ASCII'");
        }
        session.setTimeout(SILENCE);
        // A server that streams a transaction before it ends may not say that one of its savepoints was rolled back.
        this.copy = session.copies()
                .copyDual("START_REPLICATION SLOT %s LOGICAL %s (proto_version '1', publication_names %s)"
                        .formatted(
                                slot.name(),
                                Session.lsn(job.overlap().start()),
                                Session.literal(Session.identifier(publication))));
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-decode")
                .start(() -> {
                    EnteringRows rows = new EnteringRows(job.sessions(), job.server(), () -> sendStatus(false));
                    try (Lookahead ahead =
                            new Lookahead(job, rows, codePage, new Decoder(job, this::awaitRoom, codePage))) {
                        read(ahead);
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

    private void read(Lookahead ahead) throws SQLException, InterruptedException {
        CopyFrames frames = new CopyFrames(session, copy);
        while (true) {
            if (ahead.isGathering() && !frames.isReady()) {
                ahead.lookUp();
            }
            long askedAt = System.nanoTime();
            byte[] bytes = frames.nextMessage(Frame.HEADER_BYTES + Tuples.HEADER_BYTES);
            if (bytes == null) {
                throw new SQLException("the server ended the stream");
            }
            boolean caughtUp = bytes.length < MOST_SMALL_BYTES && System.nanoTime() - askedAt > PROMPT_READ.toNanos();
            Frame frame = new Frame(bytes);
            ahead.accept(frame);
            sendStatus(frame.wantsReply());
            if (caughtUp) {
                outbox.linger(GATHERING);
            }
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
