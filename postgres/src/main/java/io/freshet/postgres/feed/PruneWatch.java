package io.freshet.postgres.feed;

import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a standby has replayed no vacuum that an exported snapshot would notice. Only its feedback protects such a
 * snapshot, and a primary can lose that. But a standby ends any ordinary transaction before it replays a vacuum of what
 * that can see. So one that is older than the slot's snapshot, and is still alive after the copy, vouches for it.
 */
final class PruneWatch implements AutoCloseable {
    private static final Duration PERIOD = Duration.ofSeconds(1);

    private final Session session;

    /** How far replay had come once the transaction had its snapshot. */
    private long begunAt;

    private @Nullable SQLException failure;

    /** Takes the session over. It does nothing on a primary, whose slot protects its snapshot. */
    PruneWatch(Session session) throws SQLException {
        this.session = session;
        if (session.one("SELECT pg_is_in_recovery()", row -> row.getBoolean(1))) {
            begin();
        }
    }

    /** Makes a slot, whose snapshot is watched from then on. */
    Slot.Start create(Hastener.Creation creation) throws SQLException, InterruptedException {
        if (begunAt == 0) {
            return creation.run();
        }
        CountDownLatch made = new CountDownLatch(1);
        Thread yielding = Thread.ofVirtual().start(() -> giveWayUntil(made));
        Slot.Start start;
        try {
            start = creation.run();
        } finally {
            made.countDown();
        }
        yielding.join();
        if (failure != null || start.position() <= begunAt) {
            throw unprotected(failure);
        }
        check();
        return start;
    }

    /** Returns only if all that has been read from the snapshot so far is right. */
    void check() throws SQLException {
        run("SELECT");
    }

    /** From now on, the server ends the transaction unless {@link #check} is called every minute. */
    void limitSilence() throws SQLException {
        run(LeaderMark.LIMIT_SILENCE);
    }

    @Override
    public void close() {
        session.close();
    }

    /** The slot waits for replay, which may be waiting for this transaction. A later one will do, up to the slot's start. */
    private void giveWayUntil(CountDownLatch made) {
        try {
            for (long last = begunAt; !made.await(PERIOD.toNanos(), TimeUnit.NANOSECONDS); ) {
                long replayed = session.position();
                if (replayed == last) {
                    session.execute("COMMIT");
                    begin();
                }
                last = replayed;
            }
        } catch (SQLException e) {
            failure = e;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run(String sql) throws SQLException {
        try {
            session.execute(sql);
        } catch (SQLException e) {
            throw begunAt == 0 ? e : unprotected(e);
        }
    }

    private void begin() throws SQLException {
        session.execute(Publication.BEGIN);
        begunAt = session.position();
    }

    private static SQLException unprotected(@Nullable SQLException cause) {
        return new SQLException("the standby may have replayed a vacuum of rows that were to be copied", cause);
    }
}
