package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.server.LeaderMark;
import io.freshet.postgres.server.Publication;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import io.freshet.runtime.config.ClusterSetting;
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
import java.util.concurrent.TimeUnit;

/** Sessions that all see the snapshot which a new slot has exported. They can outlast the slot. */
final class Export implements AutoCloseable {
    /** Well within {@link LeaderMark#LIMIT_SILENCE}. */
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(5);

    private final Workbench bench;
    private final Sessions sessions;
    private final SourceDef.Server server;
    private final PruneWatch pruning;
    private final Slot.Start start;
    private final List<Session> copying = new ArrayList<>();

    /** Makes the slot. The session that does must then stay idle until {@link #prepare} has returned. */
    Export(Workbench bench, Sessions sessions, SourceDef.Server server, Hastener.Creation creation)
            throws SQLException, InterruptedException {
        this.bench = bench;
        this.sessions = sessions;
        this.server = server;
        this.pruning = new PruneWatch(sessions.open(server, Duration.ZERO));
        this.start = pruning.create(() -> bench.hastener().create(creation));
        enter();
    }

    long position() {
        return start.position();
    }

    Session session() {
        return copying.getFirst();
    }

    /**
     * Locks the tables, and opens as many sessions as they are worth. TRUNCATE and rewrites would hide rows from the
     * snapshot: the locks keep out any that has not yet happened, and the caller must then look for those that have.
     */
    TableCopier prepare(List<Followed> tables) throws SQLException {
        for (Followed table : tables) {
            session().execute(TableCopier.lockOf(table));
        }
        TableCopier copier = new TableCopier(tables, session());
        long wanted =
                Math.min(copier.worthSessions(), bench.env().config().get(ClusterSetting.POSTGRES_SNAPSHOT_SESSIONS));
        while (copying.size() < wanted) {
            enter();
        }
        return copier;
    }

    /** Once this has returned or failed, no more rows reach the sink. */
    void copy(TableCopier copier, TableCopier.Sink sink) throws SQLException, Stall, InterruptedException {
        ExecutorService threads = Executors.newCachedThreadPool(Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-copy-", 1)
                .factory());
        try {
            CompletionService<Boolean> ended = new ExecutorCompletionService<>(threads);
            TableCopier.Sink bounded = (table, edits) -> {
                if (bench.shortage().get() != null) {
                    throw new SQLException("out of room");
                }
                sink.accept(table, edits);
            };
            List<Future<Boolean>> working = copying.stream()
                    .map(session -> ended.submit(() -> {
                        session.execute(LeaderMark.LIMIT_SILENCE);
                        if (session.equals(session())) {
                            copier.work(session, bounded);
                        } else {
                            copier.help(session, bounded);
                        }
                        // An idle session's locks could keep DDL waiting, and another session behind that.
                        session.execute("ROLLBACK");
                        return true;
                    }))
                    .toList();
            pruning.limitSilence();
            for (int left = working.size(); left > 0; ) {
                Future<Boolean> done = ended.poll(CHECK_PERIOD.toNanos(), TimeUnit.NANOSECONDS);
                if (done == null) {
                    pruning.check();
                } else {
                    done.get();
                    left--;
                }
            }
            pruning.check();
            close();
        } catch (ExecutionException e) {
            bench.checkRoom();
            throw e.getCause() instanceof SQLException failure
                    ? failure
                    : new SQLException(String.valueOf(e.getCause()), e);
        } finally {
            copying.forEach(Session::abort);
            threads.shutdownNow();
            threads.close();
        }
    }

    @Override
    public void close() {
        copying.forEach(Session::close);
        pruning.close();
    }

    private void enter() throws SQLException {
        Session session = sessions.open(server, Duration.ZERO);
        copying.add(session);
        session.execute(Publication.BEGIN + "; SET TRANSACTION SNAPSHOT " + Session.literal(start.snapshot()));
    }
}
