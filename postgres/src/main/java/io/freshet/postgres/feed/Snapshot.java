package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.plan.TableDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.log.Command;
import io.freshet.postgres.log.Intake;
import io.freshet.postgres.log.Origin;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Makes a new slot, and replaces the log's tables with those of the snapshot that it exports. Nothing of it shows until
 * its last command, so a failure anywhere before that leaves the tables as they were, and the next try starts afresh.
 */
final class Snapshot {
    private static final long DEFAULT_SESSIONS = 4;

    private final Workbench bench;
    private final Sessions sessions;
    private final SourceDef.Server server;
    private final String title;

    Snapshot(Workbench bench, Sessions sessions, SourceDef.Server server) {
        this.bench = bench;
        this.sessions = sessions;
        this.server = server;
        this.title = bench.log().standing().origin() == null ? "the first snapshot" : "a new snapshot";
    }

    /** @param control the session that {@code watch} belongs to */
    void take(Session control, CatalogWatch watch, List<Followed> tables)
            throws SQLException, Stall, InterruptedException {
        LogWriter log = bench.log();
        Publication publication = watch.publication();
        TableCopier copier = new TableCopier(tables, publication.pages());
        bench.progress()
                .accept(Progress.snapshotting(
                        server, title + " waits for the transactions that were running to end", null));
        List<Session> copying = new ArrayList<>();
        try (Session exporter = sessions.openForReplication(server, Duration.ZERO)) {
            Slot.Start start = bench.hastener().create(bench.slot(), exporter, true);
            checkAhead(start.position(), log.standing().head());
            long wanted = Math.min(
                    copier.rangeCount(), bench.env().config().setting("postgres.snapshot_sessions", DEFAULT_SESSIONS));
            while (copying.size() < wanted) {
                copying.add(enter(start, copying.isEmpty() ? tables : List.of()));
            }
            // TRUNCATE and rewrites would hide rows from the snapshot. The locks keep out any that has not yet
            // happened.
            if (watch.refresh()) {
                throw Stall.waiting("the tables were altered as " + title + " began");
            }
            bench.progress().accept(Progress.snapshotting(server, title, copier));
            copy(copier, copying);
            copying.forEach(Session::close);
            for (TableDef table : log.read(Intake::definitions)) {
                log.sweep(table.id(), true);
            }
            byte[] layout = Layout.CODEC.encode(publication.layout());
            log.append(new Command.Replace(
                    start.position(),
                    new Origin(control.timeline(), bench.source().resyncs(), layout, start.position())));
            log.flush();
        }
    }

    /** A frontier never goes back, so a server that has been taken back must first pass the old head. */
    private void checkAhead(long position, long head) throws Stall {
        if (position <= head) {
            throw Stall.stopped("the server's log ends before position " + head + " (" + Session.lsn(head)
                    + "), which views have reached. Call pg_switch_wal() on the primary until it is past that");
        }
    }

    private Session enter(Slot.Start start, List<Followed> locked) throws SQLException {
        Session session = sessions.open(server, Duration.ZERO);
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SET TRANSACTION SNAPSHOT "
                + Session.literal(start.snapshot()));
        for (Followed table : locked) {
            session.execute("LOCK TABLE " + table.published().from() + " IN ACCESS SHARE MODE");
        }
        return session;
    }

    private void copy(TableCopier copier, List<Session> copying) throws SQLException, Stall, InterruptedException {
        ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-copy-", 1)
                .factory());
        try {
            CompletionService<Boolean> ended = new ExecutorCompletionService<>(threads);
            List<Future<Boolean>> working = copying.stream()
                    .map(session -> ended.submit(() -> {
                        copier.work(session, this::load);
                        return true;
                    }))
                    .toList();
            for (int left = working.size(); left > 0; left--) {
                ended.take().get();
            }
        } catch (ExecutionException e) {
            bench.checkRoom();
            throw e.getCause() instanceof SQLException failure
                    ? failure
                    : new SQLException(String.valueOf(e.getCause()), e);
        } finally {
            // No row of this try may reach the log after the next has begun.
            copying.forEach(Session::abort);
            threads.shutdownNow();
            threads.close();
        }
    }

    private void load(byte[] edits) throws SQLException, InterruptedException {
        if (bench.shortage().get() != null) {
            throw new SQLException("out of memory");
        }
        bench.log().append(new Command.Load(edits));
    }
}
