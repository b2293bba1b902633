package io.freshet.postgres.feed;

import io.freshet.connect.capture.log.Command;
import io.freshet.core.Check;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.TableCopier;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.runtime.disk.Disk;
import io.freshet.source.log.Changes;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The tables that are being copied beside the stream. Nothing reads such a table, so its rows go into the log with no
 * position, and its changes are held back until they are all there. It belongs to the feeder's thread.
 */
final class Copies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Copies.class);
    private static final int MOST_JOBS = 3;
    private static final Duration FIRST_REST = Duration.ofMillis(50);
    private static final Duration LONGEST_REST = Duration.ofMinutes(1);
    private static final String NO_FREE_SLOT = "53400";
    /** Where an earlier release kept transactions that had not ended. */
    private static final String EARLIER_SPOOLS = "spool";

    /** After this many setbacks a table's copy no longer gives way to DDL, or it might never end. */
    private static final int MOST_YIELDS = 8;

    /** Why a table's last copy ended early, and how many have. */
    private record Setback(String reason, int count, long atNanos) {
        Duration rest() {
            return Collections.min(
                    List.of(FIRST_REST.multipliedBy(1L << Math.min(count - 1, Short.SIZE)), LONGEST_REST));
        }
    }

    private final Workbench bench;
    private final SourceDef.Server server;
    private final CatalogWatch watch;
    private final Semaphore slotTurn = new Semaphore(1);
    private final Map<Long, Followed> tables = new LinkedHashMap<>();
    private final Map<Long, Backlog> backlogs = new ConcurrentHashMap<>();
    private final Map<Long, Setback> setbacks = new HashMap<>();
    /** What the stream last did to a table that its copy could not follow. */
    private final Map<Long, String> doubts = new HashMap<>();

    private final List<CopyJob> jobs = new ArrayList<>();
    /** Those whose tables were found to be as described after they had been locked. */
    private final Set<CopyJob> verified = new HashSet<>();

    Copies(Workbench bench, SourceDef.Server server, CatalogWatch watch) {
        this.bench = bench;
        this.server = server;
        this.watch = watch;
        Disk disk = bench.env().disk();
        for (String folder : List.of(BlockFile.FOLDER, EARLIER_SPOOLS)) {
            disk.list(folder).forEach(left -> disk.delete(folder + "/" + left));
        }
    }

    boolean isEmpty() {
        return tables.isEmpty();
    }

    boolean has(long tableId) {
        return tables.containsKey(tableId);
    }

    /** Makes the ledger's unfinished tables the ones that are being copied. */
    void follow(Ledger ledger) throws InterruptedException {
        tables.clear();
        ledger.tables().stream().filter(Followed::isCopying).forEach(table -> tables.put(table.id(), table));
        setbacks.keySet().retainAll(tables.keySet());
        doubts.keySet().retainAll(tables.keySet());
        List.copyOf(backlogs.keySet()).stream().filter(id -> !has(id)).forEach(this::release);
        List.copyOf(jobs).stream().filter(job -> idsOf(job).isEmpty()).forEach(this::end);
        for (Followed table : tables.values()) {
            if (!backlogs.containsKey(table.id())) {
                empty(table);
                backlogs.put(table.id(), new Backlog(bench.newFile()));
            }
        }
    }

    /** The jobs that a look at the catalog from now on can verify. */
    List<CopyJob> locked() {
        return jobs.stream()
                .filter(job -> job.stage() != CopyJob.Stage.STARTING && !verified.contains(job))
                .toList();
    }

    void verify(List<CopyJob> some) {
        verified.addAll(some);
    }

    /** Whether a job may have read the table by a description that no longer held. */
    boolean isExposed(long tableId) {
        return has(tableId) && verified.stream().noneMatch(job -> idsOf(job).contains(tableId));
    }

    /** Holds back an edit of one of these tables. */
    void add(long committed, Changes edit) {
        Check.notNull(backlogs.get(edit.tableId()), "the backlog").add(committed, edit);
    }

    void doubt(long tableId, long committed, String reason) {
        doubts.put(tableId, reason);
        Check.notNull(backlogs.get(tableId), "the backlog").doubt(committed);
    }

    /** Starts what can be started, and gives the tables that are now whole in a log that has come this far. */
    List<Long> advance(long head, Session control) throws SQLException, InterruptedException {
        List<Long> whole = new ArrayList<>();
        for (CopyJob job : List.copyOf(jobs)) {
            if (job.stage() == CopyJob.Stage.FAILED) {
                fail(job);
            } else if (idsOf(job).stream().allMatch(id -> setbacksOf(id) < MOST_YIELDS) && job.isInTheWay(control)) {
                giveUp(job, "it gave way to DDL");
            } else if (job.stage() == CopyJob.Stage.COPIED && verified.contains(job) && head >= job.position()) {
                finish(job, whole);
            }
        }
        List<Followed> waiting = tables.values().stream()
                .filter(table -> !whole.contains(table.id())
                        && jobs.stream().noneMatch(job -> idsOf(job).contains(table.id()))
                        && hasRested(table.id()))
                .toList();
        // One that has failed is tried alone, so that it can't keep failing the others.
        List<Followed> sound =
                waiting.stream().filter(table -> !isTroublesome(table.id())).toList();
        if (!waiting.isEmpty() && jobs.size() < MOST_JOBS) {
            jobs.add(new CopyJob(
                    bench,
                    server,
                    sound.isEmpty() ? waiting.subList(0, 1) : sound,
                    watch.publication().relations(),
                    backlogs,
                    slotTurn));
        }
        return whole;
    }

    /** That of the copy that began first. */
    @Nullable
    TableCopier copier() {
        return jobs.isEmpty() ? null : jobs.getFirst().copier();
    }

    List<String> troubles() {
        return tables.values().stream()
                .flatMap(table -> Stream.concat(
                                Stream.ofNullable(setbacks.get(table.id())).map(Setback::reason),
                                Stream.ofNullable(doubts.get(table.id())))
                        .map(reason -> "table " + table.published() + " could not be copied, and will be tried again: "
                                + reason))
                .toList();
    }

    @Override
    public void close() {
        List.copyOf(jobs).forEach(this::end);
        List.copyOf(backlogs.keySet()).forEach(this::release);
    }

    private void finish(CopyJob job, List<Long> whole) throws InterruptedException {
        end(job);
        for (long id : idsOf(job)) {
            Backlog backlog = Check.notNull(backlogs.get(id), "the backlog");
            if (backlog.drain(id, job.position(), true, bench.log())) {
                whole.add(id);
            } else {
                empty(Check.notNull(tables.get(id), "the table"));
            }
        }
    }

    private void fail(CopyJob job) throws InterruptedException {
        Exception failure = Check.notNull(job.failure(), "the failure");
        if (failure instanceof SQLException e
                && NO_FREE_SLOT.equals(e.getSQLState())
                && idsOf(job).stream().anyMatch(this::isTroublesome)) {
            bench.log()
                    .append(new Command.Invalidate(
                            "a table must be copied, and the server has no free slot to do that beside the stream"));
        }
        giveUp(job, failure instanceof SQLException e ? Sessions.describe(e) : String.valueOf(failure.getMessage()));
    }

    private void giveUp(CopyJob job, String reason) throws InterruptedException {
        LOG.warn(
                "Copying tables of source {} must start again: {}",
                bench.source().name(),
                reason);
        end(job);
        for (long id : idsOf(job)) {
            setbacks.put(id, new Setback(reason, setbacksOf(id) + 1, System.nanoTime()));
            empty(Check.notNull(tables.get(id), "the table"));
        }
    }

    private boolean hasRested(long tableId) {
        Setback last = setbacks.get(tableId);
        return last == null || System.nanoTime() - last.atNanos() >= last.rest().toNanos();
    }

    private boolean isTroublesome(long tableId) {
        return setbacksOf(tableId) > 1;
    }

    private int setbacksOf(long tableId) {
        Setback last = setbacks.get(tableId);
        return last == null ? 0 : last.count();
    }

    /** A later snapshot sees all that was drained from the backlog, so that can stay as it is. */
    private void empty(Followed table) throws InterruptedException {
        bench.log().append(new Command.Forget(table.id()));
        bench.log().append(new Command.Define(table.table()));
    }

    private List<Long> idsOf(CopyJob job) {
        return job.tables().stream().map(Followed::id).filter(this::has).toList();
    }

    private void end(CopyJob job) {
        job.close();
        jobs.remove(job);
        verified.remove(job);
    }

    private void release(long tableId) {
        Check.notNull(backlogs.remove(tableId), "the backlog").close();
    }
}
