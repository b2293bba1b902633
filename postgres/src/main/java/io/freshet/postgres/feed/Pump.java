package io.freshet.postgres.feed;

import io.freshet.connect.api.Confidential;
import io.freshet.connect.api.History;
import io.freshet.connect.api.Mark;
import io.freshet.connect.api.Standing;
import io.freshet.connect.api.Timeline;
import io.freshet.connect.capture.log.Command;
import io.freshet.core.row.RowBuilder;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.decode.ChangeStream;
import io.freshet.postgres.decode.Outbox;
import io.freshet.postgres.server.CatalogWatch;
import io.freshet.postgres.server.Histories;
import io.freshet.postgres.server.Layout;
import io.freshet.postgres.server.Session;
import io.freshet.postgres.server.Sessions;
import io.freshet.source.log.Changes;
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
 * Moves decoded changes into the log. After a batch has been decoded and before it is appended, its server is asked for
 * its timeline and its catalog. So the log never takes a commit of another history, nor passes DDL that it has not
 * dealt with, and a verdict is never given for a primary that had been deposed.
 */
final class Pump {
    private static final Duration PATIENCE = Duration.ofMillis(100);
    private static final Duration RECENTLY = Duration.ofSeconds(1);
    private static final Duration OTHERS_PATIENCE = Duration.ofMillis(50);
    private static final Duration VISIBILITY_POLL = Duration.ofMillis(2);
    /** The classes of error that the server raises for a value, and would raise again. */
    private static final Set<String> UNSENDABLE = Set.of("22", "54");

    /** This one has no class of its own, and is never translated. */
    private static final String TOO_LONG_TO_SEND = "invalid memory alloc request size";

    private enum Outcome {
        GO_ON,
        PUBLICATION_ALTERED,
        LOG_STOPPED,
        FORKED
    }

    private final Workbench bench;
    private final SourceDef.Server server;
    private final Session control;
    private final PendingDdl pending;
    private final CatalogWatch watch;
    private final TableKeeper keeper;
    private final Copies copies;
    private final Runnable beforeVerdicts;
    private final ServerChoice choice;
    private long appended;
    private long witnessed;
    /** Commits up to here may have been decoded for copies that have since been replaced. */
    private long outdatedUntil;
    /** Whether the log has some pieces of a big transaction, and not yet its seal. */
    private boolean inPieces;

    Pump(
            Workbench bench,
            PendingDdl pending,
            CatalogWatch watch,
            TableKeeper keeper,
            Copies copies,
            Runnable beforeVerdicts) {
        this.bench = bench;
        this.server = pending.server();
        this.control = pending.control();
        this.pending = pending;
        this.watch = watch;
        this.keeper = keeper;
        this.copies = copies;
        this.beforeVerdicts = beforeVerdicts;
        this.choice = new ServerChoice(server);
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

    /** Returns why the source must be looked at afresh. */
    String run(ChangeStream stream, long head, Continuity continuity) throws SQLException, Stall, InterruptedException {
        appended = head;
        // The log may end within a gap that only an earlier leader knew of.
        if (watch.publication().layout().hasFilters()) {
            doubtThePast();
        }
        for (boolean first = true; ; first = false) {
            bench.progress().accept(Progress.streaming(server, copies.copier()));
            Outbox.Batch batch = bench.outbox().take(first ? Duration.ZERO : PATIENCE);
            checkRoom();
            boolean due = first
                    || batch.awaitsLook()
                    || !batch.items().isEmpty()
                    || batch.ticket() > witnessed
                    || !copies.isEmpty();
            Outcome outcome = due ? pass(batch) : Outcome.GO_ON;
            String end = switch (outcome) {
                case FORKED -> "its history has forked";
                case PUBLICATION_ALTERED -> "its publication was altered";
                case GO_ON, LOG_STOPPED -> reasonToLeave();
            };
            if (end != null) {
                return end;
            }
            check(stream, bench.source());
            keeper.see(continuity.withNewlySeen(keeper.origin(), appended));
            if (appended < keeper.ledger().copiedAt()) {
                bench.hastener().nudge();
            }
        }
    }

    private Outcome pass(Outbox.Batch batch) throws SQLException, Stall, InterruptedException {
        Outcome outcome = followTables(batch.items(), batch.upto());
        if (outcome != Outcome.GO_ON) {
            return outcome;
        }
        if (batch.awaitsLook()) {
            bench.outbox().looked();
        }
        if (!continuesHistory(control.timeline(), batch)) {
            return Outcome.FORKED;
        }
        for (Outbox.Item item : batch.items()) {
            append(item);
        }
        appended = batch.upto();
        witnessed = batch.ticket();
        bench.log().post(log -> {
            beforeVerdicts.run();
            log.witnessed(batch.ticket());
        });
        return inPieces || keeper.advance(appended) ? Outcome.GO_ON : Outcome.LOG_STOPPED;
    }

    private Outcome followTables(List<Outbox.Item> items, long upto) throws SQLException, Stall, InterruptedException {
        Map<Long, String> doubts = new HashMap<>();
        Set<Integer> describing = new HashSet<>();
        List<Outbox.Truncation> truncated = new ArrayList<>();
        boolean strangers = false;
        for (Outbox.Item item : items) {
            if (item instanceof Outbox.Doubt doubt && keeper.has(doubt.tableId()) && !copies.has(doubt.tableId())) {
                doubts.put(doubt.tableId(), doubt.reason());
            } else if (item instanceof Outbox.Description(int xid)) {
                describing.add(xid);
            } else if (item instanceof Outbox.Truncation truncation) {
                truncated.add(truncation);
            }
            strangers |= item instanceof Outbox.Stranger;
        }
        awaitVisible(describing);
        List<CopyJob> locked = copies.locked();
        Layout layout = look(strangers, upto);
        bench.leftOut()
                .accept(
                        copies.isEmpty()
                                ? watch.publication().leftOut()
                                : Stream.concat(watch.publication().leftOut().stream(), copies.troubles().stream())
                                        .toList());
        if (!layout.stamp().equals(keeper.ledger().stamp())) {
            return Outcome.PUBLICATION_ALTERED;
        }
        // A stranger that has gone again may have been a partition or a child, so no frontier may fall within its life.
        if ((strangers || !doubts.isEmpty() || !keeper.agreesWith(layout)) && !follow(layout, doubts)) {
            return Outcome.LOG_STOPPED;
        }
        Map<Long, String> rewritten = keeper.untruncated(truncated, upto);
        if (!rewritten.isEmpty() && !follow(layout, rewritten)) {
            return Outcome.LOG_STOPPED;
        }
        if (watch.mayHaveMissedMembers()) {
            doubtThePast();
        }
        copies.verify(locked);
        return Outcome.GO_ON;
    }

    private boolean follow(Layout layout, Map<Long, String> doubts) throws SQLException, Stall, InterruptedException {
        boolean goesOn = keeper.follow(layout, doubts);
        outdatedUntil = control.position();
        return goesOn;
    }

    private void doubtThePast() throws SQLException {
        long position = control.position();
        bench.log().post(log -> log.doubtUpTo(position));
    }

    private Layout look(boolean thorough, long upto) throws SQLException, InterruptedException {
        Layout onStandby = watch.isOnPrimary() ? null : watch.refresh(thorough);
        if (onStandby != null && !watch.isOnPrimary()) {
            return onStandby;
        }
        pending.await(watch.publication().relations(), appended, upto);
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

    private void append(Outbox.Item item) throws InterruptedException {
        boolean asItIs = copies.isEmpty() && appended >= outdatedUntil;
        switch (item) {
            case Outbox.Whole(Command.Commits commits) -> bench.log().append(asItIs ? commits : divert(commits));
            case Outbox.Piece(byte[] edits, long committed) -> {
                inPieces = true;
                bench.log()
                        .append(new Command.Piece(
                                asItIs
                                        ? edits
                                        : divert(Changes.of(edits), committed, new RowBuilder())
                                                .toBytes()));
            }
            case Outbox.Seal(Mark mark) -> {
                inPieces = false;
                bench.log().append(new Command.Seal(mark.end(), mark.xid(), mark));
            }
            case Outbox.Truncation(long tableId, long committed, long _)
            when copies.has(tableId) -> copies.doubt(tableId, committed, "it was truncated");
            case Outbox.Truncation(long tableId, long _, long _)
            when keeper.has(tableId) -> bench.log().sweep(tableId, false);
            case Outbox.Doubt doubt
            when copies.has(doubt.tableId()) -> copies.doubt(doubt.tableId(), doubt.committed(), doubt.reason());
            case Outbox.Gap(long after, long upto) -> bench.log().post(log -> log.doubtBetween(after, upto));
            case Outbox.Truncation _, Outbox.Doubt _, Outbox.Stranger _, Outbox.Description _ -> {}
        }
    }

    private Command.Commits divert(Command.Commits commits) {
        return commits.rewritten((edits, position, others) -> divert(edits, position - 1, others));
    }

    /** Adds the edits that are for the log. Those of a table that is being copied go to its backlog. */
    private RowBuilder divert(Changes edits, long committed, RowBuilder others) {
        while (edits.next()) {
            if (copies.has(edits.tableId())) {
                copies.add(committed, edits);
            } else if (keeper.has(edits.tableId())) {
                Changes.append(others, edits.tableId(), edits.key(), edits.oldRow(), edits.newRow());
            }
        }
        return others;
    }

    private void checkRoom() throws Stall, InterruptedException {
        if (bench.shortage().get() != null) {
            keeper.forgetUnused(Duration.ZERO);
            bench.checkRoom();
        }
    }

    private boolean continuesHistory(Timeline now, Outbox.Batch batch) throws SQLException, InterruptedException {
        History logged = keeper.origin().history();
        if (!now.equals(logged.timeline())) {
            History later = new Histories(pending.sessions(), server).read(control, now);
            if (later.shares(logged) < appended) {
                return false;
            }
            keeper.moveTo(later);
        }
        if (batch.ticket() > witnessed) {
            // Another standby may be the one that is promoted.
            List<Sighting> others = bench.servers().within(RECENTLY).answering().stream()
                    .filter(seen -> seen.standby() && !seen.server().equals(server))
                    .toList();
            bench.servers().askAgain(others, OTHERS_PATIENCE);
        }
        return bench.servers().within(RECENTLY).survives(keeper.origin().history(), batch.upto());
    }

    private @Nullable String reasonToLeave() {
        Standing log = bench.log().standing();
        if (log.invalid() != null) {
            return log.invalid();
        }
        Survey survey = bench.servers().within(RECENTLY);
        return survey.survives(keeper.origin().history(), appended)
                ? choice.reasonToLeave(survey, log.head(), keeper.origin().describedAt())
                : "its history has forked";
    }
}
