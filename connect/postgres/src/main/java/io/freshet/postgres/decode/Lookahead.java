package io.freshet.postgres.decode;

import io.freshet.postgres.server.CodePage;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a stream and its decoder. It holds back the insert of each of the {@link Entrants}, and all that follows,
 * while it reads on until that can be completed. With no such row, frames pass straight through.
 */
final class Lookahead implements AutoCloseable {
    /** The decoder comes to the same messages, and reports what they show. */
    private static final Senders.Findings UNREPORTED = new Senders.Findings() {
        @Override
        public void doubt(Followed table, String reason) {}

        @Override
        public void stranger() {}

        @Override
        public void lookAgain() {}
    };

    /** Takes the frames in their order. */
    interface Next {
        /** An insert that lacks some values comes with its completion, unless they could not be had. */
        void accept(Frame frame, @Nullable Completion completion) throws SQLException, InterruptedException;
    }

    private final Overlap overlap;
    private final Next next;
    private final Senders senders;
    private final Tuples tuples;
    private final Spill spill;
    private final FrameQueue held;
    private final Entrants entrants;
    private Frame.Begun transaction = Frame.Begun.NONE;
    private boolean inTransaction;

    Lookahead(ChangeStream.Job job, EnteringRows server, @Nullable CodePage codePage, Next next) {
        this.overlap = job.overlap();
        this.next = next;
        this.senders = new Senders(job.outbox(), UNREPORTED, codePage);
        this.tuples = new Tuples(codePage);
        this.spill = new Spill(job.files());
        this.held = new FrameQueue(spill);
        this.entrants = new Entrants(server, spill);
    }

    void accept(Frame frame) throws SQLException, InterruptedException {
        watch(frame);
        if (entrants.isEmpty()) {
            next.accept(frame, null);
        } else {
            held.add(frame);
            if (entrants.isLookupDue()) {
                entrants.lookUp();
            }
            release();
        }
    }

    /** Whether rows are being gathered, to be looked up together. The caller must not wait for the stream while they are. */
    boolean isGathering() {
        return entrants.isGathering();
    }

    boolean holdsNothing() {
        return held.isEmpty();
    }

    void lookUp() throws SQLException, InterruptedException {
        entrants.lookUp();
        release();
    }

    @Override
    public void close() {
        spill.close();
    }

    private void watch(Frame frame) throws SQLException, InterruptedException {
        if (frame.isKeepalive()) {
            if (!inTransaction) {
                entrants.reach(frame.position());
            }
            return;
        }
        switch (frame.type()) {
            case 'B' -> {
                transaction = frame.begun();
                inTransaction = true;
                entrants.reach(transaction.commitStart());
            }
            case 'C' -> {
                inTransaction = false;
                entrants.onCommit(frame.commitEnd());
            }
            case 'R' -> senders.describe(frame.body(), transaction.commitStart());
            case 'I' -> onInsert(frame);
            case 'U', 'D' -> {
                Senders.Sender sender = entrants.isEmpty() ? null : senders.of(frame.relation());
                if (sender != null) {
                    entrants.onChange(sender, tuples.read(frame), frame.type() == 'D', transaction);
                }
            }
            case 'T' -> {
                for (long relation : frame.truncated()) {
                    Senders.Sender sender = senders.of(relation);
                    if (sender != null) {
                        entrants.onTruncate(sender.table(), transaction);
                    }
                }
            }
            default -> {}
        }
    }

    private void onInsert(Frame frame) {
        Senders.Sender sender = overlap.covers(transaction.commitStart()) ? null : senders.of(frame.relation());
        if (sender != null && sender.filtered() && tuples.read(frame).after().hasUnchanged()) {
            entrants.onInsert(sender, tuples.after(), transaction, held.added());
        }
    }

    private void release() throws SQLException, InterruptedException {
        if (spill.isFull() || entrants.isFull()) {
            entrants.giveUp();
        }
        while (!held.isEmpty() && !entrants.holdsBack(held.removed())) {
            Completion completion = entrants.take(held.removed());
            next.accept(held.remove(), completion);
        }
    }
}
