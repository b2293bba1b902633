package io.freshet.postgres.feed;

import io.freshet.connect.api.Observation;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.VisibleEnd;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the position by which the transactions that are now writing some leaves have ended. {@code ALTER PUBLICATION} and
 * {@code ALTER TYPE} wait for no writer, and the server sends each change by the catalog of its own time. So a commit that comes after
 * such DDL may lack rows, or have them in their old form.
 *
 * <p>Either of two proofs will do. The decoded server may show that every transaction that had begun has ended, whatever it wrote. Or
 * the primary's locks show that those leaves' writers have, which spares a copy the wait for a long job elsewhere.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
final class OpenWriters implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OpenWriters.class);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(200);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Duration RECENTLY = Duration.ofSeconds(2);

    /** A snapshot's {@code xmax} follows the last id to end, and later ones may be in use. An age is counted from the next to be given. */
    private static final String IDS = """
            SELECT pg_snapshot_xmin(s)::text::int8, pg_snapshot_xmax(s)::text::int8 + age(pg_snapshot_xmax(s)::xid) FROM pg_current_snapshot() s""";

    /** One without an id has written nothing. A prepared transaction keeps its locks and its id. */
    private static final String WRITING = """
            WITH held AS MATERIALIZED (SELECT * FROM pg_locks WHERE granted)
            SELECT relation, transactionid::text::int8
            FROM (SELECT relation, virtualtransaction FROM held
                  WHERE database = (SELECT oid FROM pg_database WHERE datname = current_database())
                    AND relation = ANY (%s) AND mode = 'RowExclusiveLock') writers
            JOIN (SELECT transactionid, virtualtransaction FROM held WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock') ids
            USING (virtualtransaction)""";

    /** A partition that is being detached is no leaf any more, though its writers' changes may come under its table's name. */
    private static final String DETACHING = "SELECT EXISTS (SELECT FROM pg_inherits WHERE inhdetachpending)";

    /** Every id below {@code oldest} has ended, and none from {@code next} on has been given. */
    private record Ids(long oldest, long next) {}

    private static final class Wait {
        final long request;
        final List<Long> leaves;
        final BooleanSupplier isHeldBack;

        /** The first id that was given after it was asked for; 0 until that is known. */
        long nextId;

        /** The ids that the primary's session first found writing the leaves, and that still are. */
        @Nullable
        Set<Long> running;

        /** Where the primary stood once there were none, or 0. */
        long endedOnPrimary;

        Wait(long request, List<Long> leaves, BooleanSupplier isHeldBack) {
            this.isHeldBack = isHeldBack;
            this.request = request;
            this.leaves = leaves;
        }
    }

    private record Writer(long leaf, long id) {}

    /** A session with one run of a server. */
    private record Visit(Sighting server, Session session, VisibleEnd end) {
        long position() throws SQLException {
            return end.read(session);
        }
    }

    private final Workbench bench;
    private final Sessions sessions;
    private final Sighting chosen;
    private final Consumer<Observation.Answer> answers;
    private final BlockingQueue<Wait> asked = new LinkedBlockingQueue<>();
    private final Thread thread;

    // These belong to that thread.
    private final List<Wait> held = new ArrayList<>();
    private final List<Wait> waits = new ArrayList<>();
    private @Nullable Visit decoded;
    private @Nullable Visit primary;

    /** @param sessions the caller closes them */
    OpenWriters(Workbench bench, Sessions sessions, Sighting chosen, Consumer<Observation.Answer> answers) {
        this.bench = bench;
        this.sessions = sessions;
        this.chosen = chosen;
        this.answers = answers;
        this.thread = Thread.ofVirtual()
                .name(Thread.currentThread().getName() + "-writers")
                .start(this::serve);
    }

    /**
     * Never blocks. The decoded server must have shown the DDL by now.
     *
     * @param isHeldBack whether a detachment has yet to end, before which it is no use to look for writers
     */
    void outlast(long request, List<Long> leaves, BooleanSupplier isHeldBack) {
        asked.add(new Wait(request, leaves, isHeldBack));
    }

    @Override
    public void close() {
        thread.interrupt();
    }

    private void serve() {
        try {
            for (Duration pause = FIRST_PAUSE;
                    ;
                    pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_PAUSE))) {
                Wait next = waits.isEmpty() && held.isEmpty()
                        ? asked.take()
                        : asked.poll(pause.toNanos(), TimeUnit.NANOSECONDS);
                if (next != null) {
                    for (Wait wait = next; wait != null; wait = asked.poll()) {
                        admit(wait);
                    }
                    pause = FIRST_PAUSE;
                }
                List<Wait> released = held.stream()
                        .filter(wait -> !wait.isHeldBack.getAsBoolean())
                        .toList();
                held.removeAll(released);
                waits.addAll(released);
                if (!waits.isEmpty()) {
                    look();
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void admit(Wait wait) {
        held.add(wait);
        if (wait.isHeldBack.getAsBoolean()) {
            answers.accept(
                    new Observation.Refused(
                            wait.request,
                            Observation.Refused.Cause.BUSY,
                            "a partition is being detached. If that was interrupted, run ALTER TABLE ... DETACH PARTITION ... FINALIZE"));
        }
    }

    private void look() throws InterruptedException {
        try {
            lookAtIds();
        } catch (SQLException | RuntimeException e) {
            decoded = leave(decoded);
            String reason = e instanceof SQLException failure ? Sessions.describe(failure) : e.toString();
            waits.forEach(wait ->
                    answers.accept(new Observation.Refused(wait.request, Observation.Refused.Cause.FAILED, reason)));
        }
        try {
            lookAtLocks();
        } catch (SQLException | RuntimeException e) {
            LOG.debug("Could not ask the primary for a table's writers", e);
            primary = leave(primary);
        }
        if (waits.isEmpty()) {
            decoded = leave(decoded);
            primary = leave(primary);
        }
    }

    private void lookAtIds() throws SQLException {
        decoded = decoded == null ? visit(chosen) : decoded;
        Ids ids = decoded.session().one(IDS, row -> new Ids(row.getLong(1), row.getLong(2)));
        waits.forEach(wait -> wait.nextId = wait.nextId == 0 ? ids.next() : wait.nextId);
        long position = decoded.position();
        finish(wait -> wait.nextId <= ids.oldest(), _ -> position);
    }

    private void lookAtLocks() throws SQLException, InterruptedException {
        Visit visit = waits.isEmpty() ? null : visitPrimary();
        if (visit == null || visit.session().one(DETACHING, row -> row.getBoolean(1))) {
            return;
        }
        List<Long> leaves = waits.stream().flatMap(wait -> wait.leaves.stream()).toList();
        List<Writer> writers = visit.session()
                .all(WRITING.formatted(Session.oids(leaves)), row -> new Writer(row.getLong(1), row.getLong(2)));
        long position = visit.position();
        for (Wait wait : waits) {
            Set<Long> before = wait.running;
            wait.running = writers.stream()
                    .filter(writer -> wait.leaves.contains(writer.leaf()))
                    .map(Writer::id)
                    .filter(id -> before == null || before.contains(id))
                    .collect(Collectors.toSet());
            if (wait.running.isEmpty() && wait.endedOnPrimary == 0) {
                wait.endedOnPrimary = position;
            }
        }
        if (waits.stream().anyMatch(wait -> wait.endedOnPrimary != 0)) {
            long shared = sharedWith(visit.server());
            finish(wait -> wait.endedOnPrimary != 0 && wait.endedOnPrimary <= shared, wait -> wait.endedOnPrimary);
        }
    }

    /** What another primary has shown counts for nothing: a prepared transaction that has ended there may be open on this one. */
    private @Nullable Visit visitPrimary() throws SQLException {
        Survey survey = bench.servers().within(RECENTLY);
        Sighting present = survey.primary();
        if (present == null || !survey.answering().contains(present)) {
            return null;
        }
        if (primary == null || primary.server().startedAt() != present.startedAt()) {
            primary = leave(primary);
            for (Wait wait : waits) {
                wait.running = null;
                wait.endedOnPrimary = 0;
            }
            primary = visit(present);
        }
        return primary;
    }

    /** How much of that primary's log the decoded server is known to have. */
    private long sharedWith(Sighting upstream) throws InterruptedException {
        if (upstream.startedAt() == chosen.startedAt()) {
            return Long.MAX_VALUE;
        }
        bench.hastener().nudge();
        bench.servers().askAgain(List.of(chosen), LONGEST_PAUSE);
        return bench.servers().within(RECENTLY).answering().stream()
                .filter(seen -> seen.startedAt() == chosen.startedAt()
                        && seen.timeline().equals(upstream.timeline()))
                .mapToLong(Sighting::position)
                .max()
                .orElse(0);
    }

    private void finish(Predicate<Wait> isOver, ToLongFunction<Wait> position) {
        waits.stream()
                .filter(isOver)
                .forEach(wait -> answers.accept(new Observation.Outlasted(wait.request, position.applyAsLong(wait))));
        waits.removeIf(isOver);
    }

    private Visit visit(Sighting server) throws SQLException {
        Session session = sessions.open(server.server(), TIMEOUT);
        try {
            session.requireRun(server.startedAt());
            return new Visit(server, session, VisibleEnd.of(session));
        } catch (SQLException e) {
            session.close();
            throw e;
        }
    }

    private static @Nullable Visit leave(@Nullable Visit visit) {
        if (visit != null) {
            visit.session().close();
        }
        return null;
    }
}
