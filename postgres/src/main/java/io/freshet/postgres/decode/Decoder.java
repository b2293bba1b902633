package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.log.Mark;
import io.freshet.postgres.log.Standing;
import io.freshet.postgres.server.CodePage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads version 1 of {@code pgoutput}'s protocol, and puts each committed transaction into the outbox. */
final class Decoder implements Senders.Findings {
    /** What comes before a change's tuples: its type and its relation. */
    static final int CHANGE_HEADER_BYTES = 1 + Integer.BYTES;

    private static final int PIECE_BYTES = 128 << 10;

    /** Waits until the outbox has room, and no look at the catalog is outstanding. */
    interface Room {
        void await() throws SQLException, InterruptedException;
    }

    /** @param old what was sent of the old row, if anything */
    record Change(long relation, @Nullable Fields old, Fields fields, int xid, long commitStart) {}

    private final Senders senders;
    private final Overlap overlap;
    private final Outbox outbox;
    private final Entrants entrants;
    private final Room room;
    private final @Nullable CodePage codePage;
    private final Supplier<Standing> log;
    private final RowBuilder edits = new RowBuilder();
    private final Fields oldFields = new Fields();
    private final Fields newFields = new Fields();
    private final LongSet doubted = new LongOpenHashSet();
    private boolean inTransaction;
    private boolean inPieces;
    /** Whether the log has passed this transaction, which is then only compared. */
    private boolean taken;

    private int xid;
    private long commitStart;
    /** The most that the rows can come to which the log will add to these edits. */
    private long oldRowBytes;

    Decoder(ChangeStream.Job job, Room room, @Nullable CodePage codePage) {
        this.codePage = codePage;
        this.log = job.log();
        this.outbox = job.outbox();
        this.overlap = job.overlap();
        this.senders = new Senders(outbox, this, codePage == null ? StandardCharsets.UTF_8 : codePage.charset());
        this.entrants = new Entrants(job.entering(), outbox);
        this.room = room;
    }

    /** The server has sent every transaction that committed up to here, unless it is in the middle of one. */
    void onProgress(long position) {
        if (!inTransaction) {
            entrants.giveUpTo(position);
            outbox.reach(position);
            overlap.reach(position);
        }
    }

    /** @param position where the record starts that it is about, if it is a change */
    void onMessage(ByteBuffer message, long position) throws SQLException, InterruptedException {
        byte type = message.get();
        int at = message.position();
        switch (type) {
            case 'B' -> begin(message.getInt(at + 2 * Long.BYTES), message.getLong(at));
            case 'C' -> commit(message);
            case 'R' -> {
                entrants.onDescribed(Integer.toUnsignedLong(message.getInt(at)));
                outbox.add(new Outbox.Description(xid), 0);
                senders.describe(message, commitStart);
            }
            case 'I', 'U', 'D' -> {
                if (!taken) {
                    onChange(type, message);
                }
            }
            case 'T' -> {
                if (!taken) {
                    entrants.giveUp();
                    onTruncate(message, position);
                }
            }
            default -> {} // Types and origins say nothing that is needed.
        }
    }

    @Override
    public void doubt(Followed table, String reason) {
        if (!taken && doubted.add(table.id())) {
            entrants.giveUp();
            outbox.add(new Outbox.Doubt(table.id(), commitStart, reason), 0);
        }
    }

    @Override
    public void stranger() {
        outbox.add(new Outbox.Stranger(), 0);
    }

    @Override
    public void lookAgain() throws SQLException, InterruptedException {
        if (!taken) {
            entrants.giveUp();
            outbox.askForLook();
            room.await();
        }
    }

    private void begin(int transaction, long itsCommitStart) {
        inTransaction = true;
        xid = transaction;
        commitStart = itsCommitStart;
        taken = overlap.covers(commitStart);
        overlap.reach(commitStart);
    }

    private void commit(ByteBuffer message) throws SQLException, InterruptedException {
        long end = message.getLong(message.position() + 1 + Long.BYTES);
        Mark mark = new Mark(commitStart, end, xid, message.getLong(message.position() + 1 + 2 * Long.BYTES));
        Check.that(
                taken || end > outbox.decoded(),
                "the server sent the commit at %d after position %d",
                end,
                outbox.decoded());
        if (!entrants.isEmpty()) {
            entrants.onCommit(mark);
            entrants.giveUpTo(end);
        }
        if (taken) {
            overlap.meet(mark);
        } else if (inPieces) {
            finishPiece();
            outbox.seal(mark);
        } else {
            outbox.commit(mark, edits, oldRowBytes);
            awaitRoom();
        }
        overlap.reach(end);
        edits.clear();
        doubted.clear();

        oldRowBytes = 0;
        inTransaction = false;
        inPieces = false;
    }

    private void onChange(byte type, ByteBuffer message) throws SQLException, InterruptedException {
        long oid = Integer.toUnsignedLong(message.getInt());
        Senders.Sender sender = senders.of(oid);
        if (sender == null) {
            return;
        }
        Fields old = message.get() == 'N' ? null : oldFields.readTuple(message, codePage);
        if (type != 'D') {
            message.position(message.position() + (old == null ? 0 : 1));
            newFields.readTuple(message, codePage);
        }
        EditEncoder encoder = sender.encoder();
        if (type != 'I' && encoder != null && !entrants.isEmpty()) {
            entrants.onChange(encoder, new Change(oid, old, newFields, xid, commitStart), type == 'D');
        }
        if (type == 'I' && encoder != null && newFields.hasUnchanged()) {
            enter(sender.table(), encoder, new Change(oid, null, newFields, xid, commitStart));
        } else if (!encode(type, old, sender.encoder(), edits)
                && !doubted.contains(sender.table().id())) {
            // A new label of an enum brings no Relation message. The edit is the same under either description.
            if (!senders.isDescribedAfter(commitStart)) {
                lookAgain();
            }
            Senders.Sender now = senders.of(oid);
            if (sender.encoder() == null || now == null || !encode(type, old, now.encoder(), new RowBuilder())) {
                doubt(sender.table(), "a change to it does not suit its description");
            }
        }
        if (type != 'I' && sender.encoder() != null) {
            oldRowBytes += 2L
                    * Math.max(
                            sender.encoder().widestRow(),
                            log.get().widestRow(sender.table().id()));
        }
        if (edits.length() >= PIECE_BYTES || oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
            finishPiece();
        }
    }

    private void enter(Followed table, EditEncoder encoder, Change change) throws InterruptedException {
        String reason = doubted.contains(table.id()) ? null : entrants.insert(table, encoder, change, edits);
        if (reason != null) {
            doubt(table, reason);
        }
    }

    /** Returns false if the change could not have been made to the table as the encoder knows it. */
    private boolean encode(byte type, @Nullable Fields old, @Nullable EditEncoder encoder, RowBuilder out) {
        if (encoder == null) {
            return false;
        }
        switch (type) {
            case 'D' -> encoder.delete(oldFields, out);
            case 'I' -> encoder.insert(newFields, out);
            default -> encoder.update(old, newFields, out);
        }
        return !encoder.wasSurprised();
    }

    private void onTruncate(ByteBuffer message, long position) throws SQLException, InterruptedException {
        int count = message.getInt();
        message.get();
        for (int i = 0; i < count; i++) {
            Senders.Sender sender = senders.of(Integer.toUnsignedLong(message.getInt()));
            if (sender != null && sender.table().published().partitioned()) {
                doubt(sender.table(), "partitions of it were truncated");
            } else if (sender != null) {
                finishPiece();
                outbox.add(new Outbox.Truncation(sender.table().id(), commitStart, position), 0);
            }
        }
    }

    private void finishPiece() throws SQLException, InterruptedException {
        inPieces = true;
        outbox.add(new Outbox.Piece(edits.toBytes(), commitStart), edits.length());
        edits.clear();
        oldRowBytes = 0;
        awaitRoom();
    }

    /** What is held for an entrant would never make room. */
    private void awaitRoom() throws SQLException, InterruptedException {
        if (!entrants.isEmpty() && outbox.isFull()) {
            entrants.giveUp();
        }
        room.await();
    }
}
