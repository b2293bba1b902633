package io.freshet.postgres.probe;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.postgres.server.AddressWatch;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.PaceFunction;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import io.freshet.postgres.server.WalPages;
import io.freshet.runtime.Env;
import java.sql.SQLException;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A {@link Line} with a thread of its own. Each request is one message, so that no pause can come in the middle. */
public final class JdbcLine implements Line {
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Set<String> HOLD_REMOVED = Set.of("42883", "3F000", "42501");
    private static final Duration PACE_CHECK_PERIOD = Duration.ofSeconds(2);
    private static final String INSERTED = "pg_current_wal_insert_lsn() - '0/0'";
    private static final String FLUSHED = "pg_current_wal_flush_lsn() - '0/0'";

    private interface Request {
        void run(Session session) throws SQLException;
    }

    private final Env env;
    private final SourceDef source;
    private final Sessions sessions;
    private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();
    private final Thread thread;
    private boolean closed;

    // The thread's own.
    private WalPages pages = new WalPages(1, 1);
    private boolean holding;
    private boolean hasPaceFunction;
    private long nextPaceCheckNanos = System.nanoTime();
    private long shownPace = -1;

    public JdbcLine(Env env, SourceDef source, ServerUrl server, Consumer<Timeline> onOpen, Consumer<String> onBroken) {
        this.env = env;
        this.source = source;
        this.sessions = new Sessions(env.config());
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(env.self().name() + "/probe-" + source.name())
                .start(() -> {
                    try (Session session = sessions.open(server, TIMEOUT);
                            AddressWatch _ = AddressWatch.of(sessions, server, session, this::fail)) {
                        Timeline timeline = prepare(session, server);
                        answer(() -> onOpen.accept(timeline));
                        while (true) {
                            requests.take().run(session);
                        }
                    } catch (SQLException e) {
                        answer(() -> onBroken.accept(server + ": " + Sessions.describe(e)));
                    } catch (InterruptedException e) {
                        Thread.currentThread().interrupt();
                    }
                });
    }

    /** Takes pairs of readings, which hold nothing. */
    public void rehearseAndClose(int pairs) {
        if (pairs == 0) {
            close();
        } else {
            readFirst(false, _ -> readSecond(_ -> rehearseAndClose(pairs - 1)));
        }
    }

    @Override
    public void arm(boolean armed) {
        requests.add(session -> {
            try {
                // An error would end a hold's transaction.
                if (!holding) {
                    session.execute("SELECT " + Hold.of(source, env.config()).arm(armed));
                }
            } catch (SQLException e) {
                if (!HOLD_REMOVED.contains(String.valueOf(e.getSQLState()))) {
                    throw e;
                }
            }
        });
    }

    @Override
    public void readFirst(boolean hold, Consumer<First> callback) {
        requests.add(session -> {
            First first = hold && !holding ? holdAndRead(session) : read(session);
            answer(() -> callback.accept(first));
        });
    }

    @Override
    public void readSecond(Consumer<Second> callback) {
        requests.add(session -> {
            // The snapshot is the statement's, which is taken before it reads the positions.
            Second second = session.one(
                    "SELECT pg_current_snapshot(), " + INSERTED + ", " + FLUSHED + (holding ? "; COMMIT" : ""),
                    row -> new Second(
                            Visibility.parse(row.getString(1)), pages.endOfRecords(row.getLong(2)), row.getLong(3)));
            holding = false;
            answer(() -> callback.accept(second));
        });
    }

    @Override
    public void release() {
        requests.add(this::endHold);
    }

    @Override
    public void readFlushed(boolean force, LongConsumer callback) {
        requests.add(session -> {
            // Within a hold's transaction the message would not be committed. The next poll will do.
            if (force && !holding) {
                session.execute(Slot.FLUSH_LOG);
            }
            long flushed = session.one("SELECT " + FLUSHED, row -> row.getLong(1));
            answer(() -> callback.accept(flushed));
        });
    }

    @Override
    public void showPace(long position) {
        requests.add(session -> {
            // A hold's transaction must stay short, and may be rolled back.
            if (holding) {
                return;
            }
            if (System.nanoTime() - nextPaceCheckNanos >= 0) {
                nextPaceCheckNanos = System.nanoTime() + PACE_CHECK_PERIOD.toNanos();
                hasPaceFunction = session.one(PaceFunction.IS_INSTALLED, row -> row.getBoolean(1));
            }
            if (hasPaceFunction && position != shownPace) {
                shownPace = position;
                session.execute(PaceFunction.announcement(source, env.config(), position));
            }
        });
    }

    @Override
    public void close() {
        closed = true;
        thread.interrupt();
        sessions.close();
    }

    private void fail(SQLException cause) {
        requests.add(_ -> {
            throw cause;
        });
    }

    private Timeline prepare(Session session, ServerUrl server) throws SQLException {
        session.execute(Hold.LIMITS);
        pages = WalPages.of(session);
        long system = systemOf(session, server);
        return session.one(
                "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)",
                row -> new Timeline(system, Integer.parseInt(row.getString(1), 16)));
    }

    /** If SQL won't tell, a WAL sender does. It must be of the same run of the same server. */
    private long systemOf(Session session, ServerUrl server) throws SQLException {
        OptionalLong told = session.systemId();
        if (told.isPresent()) {
            return told.getAsLong();
        }
        try (Session sender = sessions.openForReplication(server, TIMEOUT)) {
            sender.requireRun(session.startedAt());
            return sender.timeline().systemId();
        }
    }

    private First read(Session session) throws SQLException {
        return new First(pages.endOfRecords(session.one("SELECT " + INSERTED, row -> row.getLong(1))), holding);
    }

    private First holdAndRead(Session session) throws SQLException {
        holding = true;
        try {
            // The columns are computed from left to right.
            First first = session.one(
                    "BEGIN; SELECT " + Hold.of(source, env.config()).take() + ", " + INSERTED,
                    row -> new First(pages.endOfRecords(row.getLong(2)), row.getBoolean(1)));
            if (!first.held()) {
                endHold(session);
            }
            return first;
        } catch (SQLException e) {
            if (!HOLD_REMOVED.contains(String.valueOf(e.getSQLState()))) {
                throw e;
            }
            endHold(session);
            return read(session);
        }
    }

    private void endHold(Session session) throws SQLException {
        if (holding) {
            holding = false;
            session.execute("ROLLBACK");
        }
    }

    private void answer(Runnable callback) {
        env.execute(() -> {
            if (!closed) {
                callback.run();
            }
        });
    }
}
