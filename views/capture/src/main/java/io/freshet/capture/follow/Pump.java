package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.connect.api.Change;
import io.freshet.connect.api.Connection;
import io.freshet.connect.api.Connector;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Observation;
import io.freshet.connect.api.Stall;
import io.freshet.core.row.RowBuilder;
import io.freshet.source.log.Changes;
import java.time.Duration;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Moves the stream into the log, a batch at a time. A batch's DDL is dealt with before its changes are appended, and the next is
 * asked for only then. So no view passes a change that it was not planned for.
 */
final class Pump {
    private final Try attempt;
    private final Connection connection;
    private final Copier copier;
    private final TableKeeper keeper;
    private final Drafts drafts;
    private final Expiring expiring;
    private long witnessed;

    /** Changes up to here may be for tables that have since been replaced. */
    private long outdatedUntil;

    Pump(Try attempt, Connector.Link link, Connection connection) {
        this.attempt = attempt;
        this.connection = connection;
        this.copier = new Copier(attempt, connection);
        this.keeper = new TableKeeper(attempt, link, connection, copier);
        this.drafts = new Drafts(attempt, this::isCalm);
        this.expiring = new Expiring(attempt, connection, keeper::has);
        attempt.afterEachCommand(copier::wake);
    }

    void start(Observation.@Nullable Described mended) {
        if (mended == null) {
            keeper.resume(this::ask);
        } else {
            keeper.follow(mended, true, () -> keeper.resume(this::ask));
        }
    }

    void onBatch(Observation.Batch batch) {
        if (batch.origin() != null) {
            keeper.see(batch.origin());
        }
        Runnable take = () -> {
            if (attempt.owner.shortage() != null) {
                keeper.freeUnused(Duration.ZERO);
            }
            String shortage = attempt.owner.shortage();
            if (shortage != null && expiring.mayMakeRoom()) {
                Stall full = Stall.stopped(shortage);
                attempt.owner.show(Progress.stalled(full));
                expiring.finishAlone(() -> attempt.end(full));
            } else if (!attempt.endIfFull() && !attempt.endIfInvalid()) {
                take(batch, batch.changes().iterator());
            }
        };
        if (batch.described() == null) {
            keeper.onQuiet();
            take.run();
        } else {
            drafts.giveUp();
            outdatedUntil = batch.described().decodedAfter();
            keeper.follow(batch.described(), false, take);
        }
    }

    void onAnswer(Observation.Answer answer) {
        copier.onAnswer(answer);
    }

    private void ask() {
        connection.stream(keeper.origin());
    }

    private void take(Observation.Batch batch, Iterator<Change> changes) {
        while (changes.hasNext()) {
            if (!attempt.hasRoom()) {
                attempt.whenRoom(() -> take(batch, changes));
                return;
            }
            switch (changes.next()) {
                case Change.Transactions whole -> append(whole);
                case Change.Piece(byte[] edits, long committed) ->
                    attempt.append(new Command.Piece(
                            takesAll()
                                    ? edits
                                    : sift(Changes.of(edits), committed, new RowBuilder())
                                            .toBytes()));
                case Change.Seal(long position, int id, Cursor cursor) -> {
                    copier.onCommit(attempt.head(), position, id);
                    attempt.append(new Command.Seal(position, id, cursor));
                }
                case Change.Draft(byte[] edits) -> drafts.add(edits);
                case Change.Withdrawal _ -> drafts.withdraw();
                case Change.Backlog backlog -> copier.await(backlog);
                case Change.Adoption _ -> {
                    boolean counted = drafts.adopt();
                    attempt.whenApplied(() -> connection.adopted(counted));
                }
                case Change.Unchecked(long after, long upto) -> {
                    if (!isCalm()) {
                        attempt.end(Stall.waiting("the server is shutting down"));
                        return;
                    }
                    attempt.log.doubtBetween(after, upto);
                }
                case Change.Gap(long after, long upto) -> attempt.log.doubtBetween(after, upto);
                case Change.Truncation(long id, long committed) -> {
                    if (keeper.has(id)
                            && !copier.takesTruncation(id, committed)
                            && !sweep(id, new Stretches(attempt.log, id, 0), () -> take(batch, changes))) {
                        return;
                    }
                }
            }
        }
        finish(batch.ticket());
    }

    /** Returns false if it has to wait, and then goes on with {@code next} by itself. */
    private boolean sweep(long tableId, Stretches stretches, Runnable next) {
        while (stretches.hasNext() && attempt.hasRoom()) {
            attempt.append(stretches.next((from, to) -> new Command.Sweep(tableId, from, to, false)));
        }
        if (stretches.hasNext()) {
            attempt.whenRoom(() -> {
                if (sweep(tableId, stretches, next)) {
                    next.run();
                }
            });
        }
        return !stretches.hasNext();
    }

    private void finish(long ticket) {
        attempt.owner.show(Progress.following(keeper.snapshot(), copier));
        if (ticket > witnessed) {
            witnessed = ticket;
            attempt.owner.beforeVerdicts();
            attempt.log.witnessed(ticket);
        }
        copier.advance();
        expiring.advance();
        if (attempt.isInTransaction()) {
            ask();
        } else {
            keeper.advance(this::ask);
        }
    }

    private void append(Change.Transactions whole) {
        int[] ends = whole.ends();
        byte[] edits = whole.edits();
        if (ends.length > 0 && !takesAll()) {
            RowBuilder kept = new RowBuilder();
            long[] positions = whole.positions();
            ends = new int[positions.length];
            for (int i = 0; i < ends.length; i++) {
                ends[i] = sift(
                                new Changes(edits, i == 0 ? 0 : whole.ends()[i - 1], whole.ends()[i]),
                                positions[i] - 1,
                                kept)
                        .length();
                copier.onCommit(i == 0 ? attempt.head() : positions[i - 1], positions[i], whole.ids()[i]);
            }
            edits = kept.toBytes();
        }
        expiring.append(new Command.Commits(whole.positions(), whole.ids(), ends, edits, whole.upto(), whole.cursor()));
    }

    private boolean isCalm() {
        return takesAll() && copier.tableIds().isEmpty();
    }

    private boolean takesAll() {
        return attempt.head() >= outdatedUntil && copier.admitsAll();
    }

    private RowBuilder sift(Changes edits, long committed, RowBuilder kept) {
        while (edits.next()) {
            if (keeper.has(edits.tableId()) && copier.admits(edits, committed)) {
                Changes.append(kept, edits.tableId(), edits.key(), edits.oldRow(), edits.newRow());
            }
        }
        return kept;
    }
}
