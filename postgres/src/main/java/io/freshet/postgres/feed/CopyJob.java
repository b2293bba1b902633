package io.freshet.postgres.feed;

import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Slot;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies some tables from one snapshot, on a thread of its own, while the stream goes on. */
final class CopyJob implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CopyJob.class);
    /** A table of more pages is copied by itself, so that no other waits for it. */
    private static final long SMALL_PAGES = 1024;

    private static final Duration LOOK_PERIOD = Duration.ofMillis(100);

    enum Stage {
        STARTING,
        /** Its tables can no longer be altered, but may have been since they were described. */
        LOCKED,
        COPIED,
        FAILED
    }

    private final Workbench bench;
    private final SourceDef.Server server;
    private final Sessions sessions;
    private final Set<Long> published;
    private final Map<Long, Backlog> backlogs;
    private final Semaphore slotTurn;
    private final Thread thread;
    private long lookedAtNanos = System.nanoTime();
    private volatile List<Followed> tables;
    private volatile Stage stage = Stage.STARTING;
    private volatile long position;
    private volatile @Nullable TableCopier copier;
    private volatile @Nullable Exception failure;

    /**
     * Starts. The tables' changes must already be going to their backlogs.
     *
     * @param published all the publication's relations
     * @param backlogs a table that leaves these is no longer wanted
     * @param slotTurn lets one job at a time have a temporary slot
     */
    CopyJob(
            Workbench bench,
            SourceDef.Server server,
            List<Followed> offered,
            Set<Long> published,
            Map<Long, Backlog> backlogs,
            Semaphore slotTurn) {
        this.bench = bench;
        this.server = server;
        this.sessions = bench.newSessions();
        this.tables = offered;
        this.published = published;
        this.backlogs = backlogs;
        this.slotTurn = slotTurn;
        this.thread = Thread.ofPlatform()
                .daemon()
                .name(Thread.currentThread().getName() + "-tables")
                .start(this::run);
    }

    /** Those of the offered tables that it has kept. */
    List<Followed> tables() {
        return tables;
    }

    Stage stage() {
        return stage;
    }

    /** That of its snapshot, once it is locked. */
    long position() {
        return position;
    }

    @Nullable
    TableCopier copier() {
        return copier;
    }

    @Nullable
    Exception failure() {
        return failure;
    }

    /**
     * Whether DDL is waiting for one of its locks. On a standby that stops all replay, and on a primary it makes the table's
     * other users queue.
     */
    boolean isInTheWay(Session control) throws SQLException {
        if (stage != Stage.LOCKED || System.nanoTime() - lookedAtNanos < LOOK_PERIOD.toNanos()) {
            return false;
        }
        lookedAtNanos = System.nanoTime();
        List<Long> oids = tables.stream()
                .map(Followed::published)
                .flatMap(table -> Stream.concat(
                        Stream.of(table.oid()), table.leaves().stream().map(Layout.Leaf::oid)))
                .toList();
        return !control.all(
                        "SELECT FROM pg_locks JOIN pg_database d ON d.oid = database AND datname = current_database()"
                                + " WHERE NOT granted AND mode = 'AccessExclusiveLock' AND waitstart < clock_timestamp() - interval '100 ms' AND relation = ANY ("
                                + Session.oids(oids) + ")",
                        _ -> true)
                .isEmpty();
    }

    /** Returns once it will log nothing more, unless this thread is interrupted. */
    @Override
    public void close() {
        sessions.cancel();
        thread.interrupt();
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try (sessions) {
            copy();
            stage = Stage.COPIED;
        } catch (SQLException | Stall | InterruptedException | RuntimeException e) {
            failure = e;
            stage = Stage.FAILED;
        }
        bench.outbox().wake();
    }

    private void copy() throws SQLException, Stall, InterruptedException {
        Export export;
        TableCopier prepared;
        try (Session sizing = sessions.open(server, Duration.ZERO)) {
            tables = choose(TableCopier.pagesOf(tables, sizing));
            // The slot would wait for it too, but on a WAL sender, and the stream needs a spare one for that long.
            new PendingDdl(sessions, server, sizing).outlast(published);
        }
        slotTurn.acquire();
        try (Session exporter = sessions.openForReplication(server, Duration.ZERO)) {
            export = new Export(bench, sessions, server, () -> Slot.createTemporary(exporter));
            prepared = export.prepare(tables);
            Slot.dropTemporary(exporter);
        } finally {
            slotTurn.release();
        }
        position = export.position();
        copier = prepared;
        stage = Stage.LOCKED;
        export.copy(prepared, (table, edits) -> {
            if (backlogs.containsKey(table)) {
                bench.log().fill(table, edits);
            }
        });
        for (Followed table : tables) {
            Backlog backlog = backlogs.get(table.id());
            if (backlog != null) {
                backlog.drain(table.id(), position, false, bench.log());
            }
        }
        LOG.info(
                "Copied {} rows of source {}, as of position {}",
                prepared.rows(),
                bench.source().name(),
                position);
    }

    private List<Followed> choose(Map<Long, Long> pages) {
        List<Followed> small = tables.stream()
                .filter(table -> table.published().leaves().stream()
                                .mapToLong(leaf -> pages.getOrDefault(leaf.oid(), 0L))
                                .sum()
                        <= SMALL_PAGES)
                .toList();
        return small.isEmpty() ? tables.subList(0, 1) : small;
    }
}
