package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.connect.api.Confidential;
import io.freshet.postgres.server.AddressWatch;
import io.freshet.postgres.server.Histories;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Hold;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Prerequisites;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.postgres.server.Timeline;
import io.freshet.runtime.real.Polling;
import java.net.NoRouteToHostException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Watches one server, on a thread of its own, so that a silent one holds nothing else up. */
final class Lookout {

    private static final Duration PERIOD = Duration.ofMillis(250);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration KNOCK = Duration.ofSeconds(1);
    /** A leader that has been replaced can open more sessions before it hears of that. */
    private static final Duration SWEEP_PERIOD = Duration.ofSeconds(10);

    /** The {@link Sighting#watch} of a session that was taken from another lookout. */
    static final long INHERITED = 0;

    /** A failover slot sends nothing that these standbys lack. */
    private static final String AWAITED_SLOTS = """
            SELECT name FROM regexp_split_to_table(lower(current_setting('synchronized_standby_slots', true)), '[ ,"]+') name
            WHERE name <> '' AND NOT EXISTS (SELECT FROM pg_replication_slots
              WHERE slot_name = name AND (active OR restart_lsn >= pg_current_wal_flush_lsn()))""";

    private record Watch(long number, Session session) {}

    private final ServerUrl server;
    private final Sessions sessions;
    private final Slot slot;
    private final LeaderMark mark;
    private final Hold hold;
    private final Runnable onLost;
    final Polling polling = new Polling(PERIOD);
    private final Alternation alternation = new Alternation();
    private long watches = INHERITED;
    private @Nullable Session inherited;
    private volatile @Nullable Watch current;
    private @Nullable Sighting latest;
    private @Nullable String failure;
    private volatile boolean silent;
    private volatile List<String> awaitedSlots = List.of();
    private long sweepAtNanos = System.nanoTime();

    /** @param onLost called when the address moves or the session breaks, unless the server is shutting down and will end the others itself */
    Lookout(ServerUrl server, Sessions sessions, Slot slot, LeaderMark mark, Hold hold, Runnable onLost) {
        this.server = server;
        this.sessions = sessions;
        this.slot = slot;
        this.mark = mark;
        this.hold = hold;
        this.onLost = onLost;
    }

    /** Before it watches: takes the other's session, if that is still the one of this number and would be opened alike. */
    boolean inherit(Lookout other, long number) {
        Watch its = other.current;
        if (inherited != null || its == null || its.number() != number || !sessions.areAlike(server, other.server)) {
            return false;
        }
        other.current = null;
        inherited = sessions.adopt(its.session());
        return true;
    }

    /** Returns only when the thread is interrupted. */
    void watch() throws InterruptedException {
        while (true) {
            AtomicReference<SQLException> moved = new AtomicReference<>();
            try (Session session = begin();
                    AddressWatch _ = AddressWatch.of(sessions, server, session, moved::set)) {
                if (!alternation.isSettledOn(session.startedAt(), System.nanoTime())) {
                    throw new SQLException(Prerequisites.BALANCED);
                }
                current = new Watch(watches, session);
                for (Sighting last = null; ; polling.rest()) {
                    if (moved.get() != null) {
                        throw moved.get();
                    }
                    if (isSweepDue()) {
                        sweep(session);
                    }
                    last = look(session, last);
                    awaitedSlots = !last.standby() && last.hasFailoverSlot()
                            ? session.all(AWAITED_SLOTS, row -> row.getString(1))
                            : List.of();
                    silent = false;
                    finish(last, null, last.atNanos());
                }
            } catch (SQLException e) {
                silent = e.getCause() instanceof SocketTimeoutException
                        || e.getCause() instanceof NoRouteToHostException;
                finish(latest(), Sessions.describe(e), System.nanoTime());
                if (e instanceof Sessions.Moved || !sessions.isShuttingDown(server, e)) {
                    onLost.run();
                }
                polling.rest();
            }
        }
    }

    /** The last that was heard, however old. */
    synchronized @Nullable Sighting latest() {
        return latest;
    }

    /** What the server has said since this instant, if anything. */
    synchronized @Nullable Sighting since(long nanos) {
        return failure == null && latest != null && latest.atNanos() - nanos >= 0 ? latest : null;
    }

    /** Why the server was not heard. */
    synchronized String silence() {
        return Confidential.mark(server) + " does not answer"
                + (failure == null ? "" : " (" + Confidential.mark(failure) + ")");
    }

    /** Why the server holds its stream back, if it does. */
    @Nullable
    String heldBack() {
        List<String> slots = awaitedSlots;
        return slots.isEmpty()
                ? null
                : "no standby is reading the slot " + Confidential.mark(slots.getFirst())
                        + ", which is in synchronized_standby_slots: start that standby, or take it off the list";
    }

    /** Whether the last question got neither an answer nor a refusal. */
    boolean isSilent() {
        return silent;
    }

    /** Tries at once, on the caller's thread, since its own may be waiting for a connection that was lost. */
    boolean takesLogins() {
        try (Session _ = sessions.open(server, KNOCK)) {
            return true;
        } catch (SQLException e) {
            return false;
        }
    }

    private Session begin() throws SQLException, InterruptedException {
        Session taken = inherited;
        inherited = null;
        if (taken != null) {
            try {
                sessions.mark(taken);
                return taken;
            } catch (SQLException e) {
                taken.abort();
            }
        }
        watches++;
        return connect();
    }

    /** Earlier leaders may have all the WAL senders, and an ordinary session needs none. */
    private Session connect() throws SQLException, InterruptedException {
        try {
            return sessions.openForReplication(server, TIMEOUT);
        } catch (SQLException e) {
            if (!Sessions.isCrowded(e) || !isSweepDue()) {
                throw e;
            }
            try (Session ordinary = sessions.open(server, TIMEOUT)) {
                sweep(ordinary);
            }
            return sessions.openForReplication(server, TIMEOUT);
        }
    }

    private boolean isSweepDue() {
        return System.nanoTime() - sweepAtNanos >= 0;
    }

    private void sweep(Session session) throws SQLException, InterruptedException {
        if (mark.endOthers(session)) {
            sweepAtNanos = System.nanoTime() + SWEEP_PERIOD.toNanos();
        }
    }

    private Sighting look(Session session, @Nullable Sighting last) throws SQLException {
        long askedAt = System.nanoTime();
        Timeline timeline = session.timeline();
        History history = last != null && last.timeline().equals(timeline)
                ? last.history()
                : new Histories(sessions, server).read(session, timeline);
        Slot.State state = slot.state(session).orElse(null);
        Sighting seen = session.one(
                "SELECT pg_is_in_recovery(), " + Session.POSITION + ", " + hold.isInstalled()
                        + ", current_setting('synchronous_standby_names') LIKE '%*%', " + Session.STARTED_AT,
                row -> new Sighting(
                        server,
                        history,
                        row.getBoolean(1),
                        row.getLong(2),
                        state,
                        row.getBoolean(3),
                        row.getBoolean(4),
                        row.getLong(5),
                        watches,
                        askedAt));
        // A promotion in between would pair a primary with its old timeline.
        return session.timeline().equals(timeline) ? seen : look(session, null);
    }

    private synchronized void finish(@Nullable Sighting seen, @Nullable String failed, long askedAt) {
        latest = seen;
        failure = failed;
        polling.finished(askedAt);
    }
}
