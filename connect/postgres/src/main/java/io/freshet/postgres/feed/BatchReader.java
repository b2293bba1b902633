package io.freshet.postgres.feed;

import io.freshet.catalog.ServerUrl;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Stall;
import io.freshet.postgres.copy.ChunkReaders;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Histories;
import io.freshet.postgres.server.History;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Mark;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.postgres.server.Timeline;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hands decoded changes to capture. After a batch has been decoded and before it is handed over, its server is asked for its
 * timeline and its catalog. So the log never takes a commit of another history, nor passes DDL that it has not dealt with, and a
 * verdict is never given for a primary that had been deposed.
 */
final class BatchReader {
    static final String FORKED = "its history has forked";

    private static final Duration PATIENCE = Duration.ofMillis(100);

    /** How long an idle primary has to reach a position that capture waits for, before it is made to write. */
    private static final Duration HASTE = Duration.ofMillis(10);

    private static final Duration RECENTLY = Duration.ofSeconds(1);
    private static final Duration OTHERS_PATIENCE = Duration.ofMillis(50);
    private static final Duration VISIBILITY_POLL = Duration.ofMillis(2);

    /** The classes of error that the server raises for a value, and would raise again. */
    private static final Set<String> UNSENDABLE = Set.of("22", "54");

    /** This one has no class of its own, and is never translated. */
    private static final String TOO_LONG_TO_SEND = "invalid memory alloc request size";

    private final Workbench bench;
    private final ServerUrl server;
    private final Session control;
    private final PendingDdl pending;
    private final CatalogWatch watch;
    private final Describer tables;
    private final Continuity continuity;
    private final ChangeStream stream;
    private final ChunkReaders chunks;
    private final ServerChoice choice;
    private long handedOver;
    private long witnessed;
    private boolean begun;
    private Outbox.Batch taken = new Outbox.Batch(List.of(), 0, 0, false);

    /** How the server was found to be shutting down. */
    private @Nullable SQLException shutdown;

    BatchReader(
            Workbench bench,
            PendingDdl pending,
            CatalogWatch watch,
            Describer tables,
            Continuity continuity,
            ChangeStream stream,
            ChunkReaders chunks,
            ServerChoice choice) {
        this.chunks = chunks;
        this.bench = bench;
        this.server = pending.server();
        this.control = pending.control();
        this.pending = pending;
        this.watch = watch;
        this.tables = tables;
        this.continuity = continuity;
        this.stream = stream;
        this.choice = choice;
        this.handedOver = bench.log().head();
    }

    /** Throws whatever has ended the stream. */
    static void check(ChangeStream stream, SourceDef source) throws SQLException, Stall {
        try {
            stream.check();
        } catch (SQLException e) {
            if (UNSENDABLE.stream().anyMatch(String.valueOf(e.getSQLState())::startsWith)
                    || Sessions.describe(e).contains(TOO_LONG_TO_SEND)) {
                throw Stall.stoppedForGood("PostgreSQL can't send a change (" + Confidential.mark(Sessions.describe(e))
                        + "). Mend the row, and run " + Survey.resync(source));
            }
            throw e;
        }
    }

    Observation.Batch next() throws SQLException, Stall, InterruptedException {
        if (shutdown != null) {
            check(stream, bench.source());
            return unchecked(bench.outbox().take(HASTE), shutdown);
        }
        taken = new Outbox.Batch(List.of(), handedOver, witnessed, false);
        try {
            return checked();
        } catch (SQLException e) {
            if (!begun
                    || !watch.isOnPrimary()
                    || tables.takeOrigin() != null
                    || !Sessions.isOutage(e)
                    || !pending.sessions().isShuttingDown(server, e)) {
                throw e;
            }
            shutdown = e;
            return unchecked(taken, e);
        }
    }

    /**
     * A primary that shuts down ends every session but the stream's, and waits until that has confirmed its last commit. If the stream
     * leaves first, {@code pg_upgrade} refuses the slot. A primary's timeline can't change meanwhile.
     */
    private Observation.Batch unchecked(Outbox.Batch batch, SQLException failure) throws SQLException {
        if (batch.awaitsLook()
                || batch.items().stream()
                        .anyMatch(item -> item instanceof Outbox.Truncation
                                || item instanceof Outbox.Doubt
                                || item instanceof Outbox.Stranger)) {
            throw failure;
        }
        List<Change> changes = Stream.concat(
                        Stream.of(new Change.Unchecked(handedOver, batch.upto())),
                        batch.items().stream().flatMap(BatchReader::changeOf))
                .toList();
        handedOver = batch.upto();
        return new Observation.Batch(null, null, changes, witnessed);
    }

    private Observation.Batch checked() throws SQLException, Stall, InterruptedException {
        List<Change> changes = new ArrayList<>();
        if (begun) {
            requireNoReasonToLeave();
            check(stream, bench.source());
            tables.see(bench.waymarks().addedTo(continuity.withNewlySeen(tables.origin(), handedOver), bench.log()));
        } else {
            // The log may end within a gap, or before a proof, that only an earlier leader knew of.
            changes.add(before(
                    watch.publication().layout().hasFilters()
                            ? control.position()
                            : tables.origin().describedAt()));
        }
        boolean awaited = bench.outbox().expected() > handedOver;
        Outbox.Batch batch = bench.outbox().take(begun ? awaited ? HASTE : PATIENCE : Duration.ZERO);
        taken = batch;
        if (awaited && batch.upto() == handedOver) {
            bench.hastener().nudge();
        }
        if (!begun || batch.awaitsLook() || !batch.items().isEmpty() || batch.ticket() > witnessed) {
            followTables(batch.items(), batch.upto(), changes);
            if (batch.awaitsLook()) {
                bench.outbox().looked();
            }
            if (!continuesHistory(control.timeline(), batch)) {
                throw Stall.movingOn(FORKED);
            }
            batch.items().stream().flatMap(BatchReader::changeOf).forEach(changes::add);
            handedOver = batch.upto();
            witnessed = batch.ticket();
            begun = true;
        }
        Observation.Described described = tables.takeDescribed();
        return new Observation.Batch(tables.takeOrigin(), described, changes, witnessed);
    }

    private static Change before(long position) {
        return new Change.Gap(0, position - 1);
    }

    private static Stream<Change> changeOf(Outbox.Item item) {
        return switch (item) {
            case Outbox.Whole(Change.Transactions commits) -> Stream.of(commits);
            case Outbox.Piece(byte[] edits, long committed) -> Stream.of(new Change.Piece(edits, committed));
            case Outbox.Drafting(Change change) -> Stream.of(change);
            case Outbox.Seal(Mark mark) -> Stream.of(mark.toSeal());
            case Outbox.Truncation(long tableId, long committed, long _) ->
                Stream.of(new Change.Truncation(tableId, committed));
            case Outbox.Gap(long after, long upto) -> Stream.of(new Change.Gap(after, upto));
            case Outbox.Doubt _, Outbox.Stranger _, Outbox.Description _ -> Stream.empty();
        };
    }

    private void followTables(List<Outbox.Item> items, long upto, List<Change> changes)
            throws SQLException, Stall, InterruptedException {
        Map<Long, String> doubts = new HashMap<>();
        Set<Integer> describing = new HashSet<>();
        List<Outbox.Truncation> truncated = new ArrayList<>();
        boolean strangers = false;
        for (Outbox.Item item : items) {
            if (item instanceof Outbox.Doubt doubt) {
                Followed table = tables.table(doubt.tableId());
                if (table != null && table.takes(doubt.committed())) {
                    doubts.put(doubt.tableId(), doubt.reason());
                }
            } else if (item instanceof Outbox.Description(int xid)) {
                describing.add(xid);
            } else if (item instanceof Outbox.Truncation truncation) {
                truncated.add(truncation);
            }
            strangers |= item instanceof Outbox.Stranger;
        }
        awaitVisible(describing);
        Layout layout = look(strangers, upto);
        bench.activity().leftOut = watch.publication().leftOut();
        if (!layout.stamp().equals(tables.ledger().stamp())) {
            throw Stall.movingOn("its publication was altered");
        }
        Set<Long> visited = watch.takeVisited();
        if (!begun && !visited.isEmpty()) {
            // No parent was watched before this connection, which is no reason to set any aside.
            changes.add(before(control.position()));
            visited = Set.of();
        }
        // The decoder waits for a look at each stranger that is newer than its description.
        if (strangers || !doubts.isEmpty() || !visited.isEmpty() || !tables.agreesWith(layout)) {
            if (begun) {
                chunks.noteJoined(tables.ledger().layout(), layout, handedOver);
            }
            tables.follow(layout, doubts, handedOver);
            tables.noteAltered(visited);
        }
        Map<Long, String> rewritten = tables.untruncated(truncated, upto);
        if (!rewritten.isEmpty()) {
            tables.follow(layout, rewritten, handedOver);
        }
    }

    private Layout look(boolean thorough, long upto) throws SQLException, InterruptedException {
        Layout onStandby = watch.isOnPrimary() ? null : watch.refresh(thorough);
        if (onStandby != null && !watch.isOnPrimary()) {
            return onStandby;
        }
        pending.await(watch.publication().relations(), handedOver, upto);
        return watch.refresh(thorough);
    }

    /** A primary sends a commit before its catalog shows it, and for as long as a synchronous standby keeps it waiting. */
    private void awaitVisible(Set<Integer> xids) throws SQLException, InterruptedException {
        while (!xids.isEmpty()) {
            xids.removeIf(control.visibility()::hadEnded);
            if (!xids.isEmpty()) {
                Thread.sleep(VISIBILITY_POLL);
            }
        }
    }

    private boolean continuesHistory(Timeline now, Outbox.Batch batch) throws SQLException, InterruptedException {
        History logged = tables.origin().history();
        if (!now.equals(logged.timeline())) {
            History later = new Histories(pending.sessions(), server).read(control, now);
            if (later.shares(logged) < handedOver) {
                return false;
            }
            tables.moveTo(later);
        }
        if (batch.ticket() > witnessed) {
            // Another standby may be the one that is promoted.
            List<Sighting> others = bench.servers().within(RECENTLY).answering().stream()
                    .filter(seen -> seen.standby() && !seen.server().equals(server))
                    .toList();
            bench.servers().askAgain(others, OTHERS_PATIENCE);
        }
        return bench.servers().within(RECENTLY).survives(tables.origin().history(), batch.upto());
    }

    private void requireNoReasonToLeave() throws Stall {
        Survey survey = bench.servers().within(RECENTLY);
        String reason = survey.survives(tables.origin().history(), handedOver)
                ? choice.reasonToLeave(
                        survey, bench.log().head(), tables.origin().describedAt())
                : FORKED;
        if (reason != null) {
            throw Stall.movingOn(reason);
        }
    }
}
