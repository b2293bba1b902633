package io.freshet.postgres.decode;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Standing;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.postgres.server.CodePage;
import io.freshet.postgres.server.Mark;
import io.freshet.source.log.Changes;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.sql.SQLException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads {@code pgoutput}'s messages of whole transactions, and puts each into the outbox. */
final class Decoder implements Lookahead.Next, Senders.Findings {
    private static final Logger LOG = LoggerFactory.getLogger(Decoder.class);
    private static final int PIECE_BYTES = 128 << 10;

    /** A transaction that goes in pieces ends a draft, which is worth avoiding. */
    private static final int WHOLE_BYTES_BESIDE_A_DRAFT = 1 << 20;

    /** Waits until the outbox has room, and no look at the catalog is outstanding. */
    interface Room {
        void await() throws SQLException, InterruptedException;
    }

    private final Senders senders;
    private final Overlap overlap;
    private final Outbox outbox;
    private final Room room;
    private final Drafter drafter;
    private final Supplier<Standing> log;
    private final RowBuilder edits = new RowBuilder();
    private final Tuples tuples;
    private final LongSet doubted = new LongOpenHashSet();
    private boolean inTransaction;
    private boolean inPieces;
    /** Whether the log has passed this transaction, which is then only compared. */
    private boolean taken;

    private int xid;
    private long commitStart;
    private long commitMicros;
    /** The most that the rows can come to which the log will add to these edits. */
    private long oldRowBytes;

    Decoder(ChangeStream.Job job, Room room, Drafter drafter, @Nullable CodePage codePage) {
        this.drafter = drafter;
        this.tuples = new Tuples(codePage);
        this.log = job.log();
        this.outbox = job.outbox();
        this.overlap = job.overlap();
        this.senders = new Senders(outbox, this, codePage);
        this.room = room;
    }

    @Override
    public void accept(Frame frame, @Nullable Completion completion) throws SQLException, InterruptedException {
        if (frame.isKeepalive()) {
            onProgress(frame.position());
            return;
        }
        switch (frame.type()) {
            case 'B' -> begin(frame.begun());
            case 'C' -> commit(frame.commitEnd());
            case 'R' -> {
                outbox.add(new Outbox.Description(xid), 0);
                senders.describe(frame.body(), commitStart);
            }
            case 'I', 'U', 'D' -> {
                if (!taken) {
                    onChange(frame, completion);
                }
            }
            case 'T' -> {
                if (!taken) {
                    onTruncate(frame);
                }
            }
            default -> {} // Types and origins say nothing that is needed.
        }
    }

    @Override
    public void doubt(Followed table, String reason) {
        if (!taken && doubted.add(table.id())) {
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
            outbox.askForLook();
            room.await();
        }
    }

    /** Has the draft taken for the start of the transaction that has just begun. Returns false if it can't be. */
    boolean adopt(Draft draft) throws SQLException, InterruptedException {
        if (taken || !draft.isForPresentTables()) {
            return false;
        }
        drafter.close();
        outbox.askForAdoption();
        room.await();
        inPieces = outbox.wasAdopted();
        if (inPieces) {
            LOG.info(
                    "Transaction {} was {}% logged when it committed",
                    Integer.toUnsignedString(xid),
                    100L * draft.end().blocks() / (draft.parts().blocks() + 1));
        }
        return inPieces;
    }

    /** The server has sent every transaction that committed up to here, unless it is in the middle of one. */
    private void onProgress(long position) {
        if (!inTransaction) {
            outbox.reach(position);
            overlap.reach(position);
        }
    }

    private void begin(Frame.Begun transaction) {
        inTransaction = true;
        xid = transaction.xid();
        commitStart = transaction.commitStart();
        commitMicros = transaction.micros();
        taken = overlap.covers(commitStart);
        overlap.reach(commitStart);
    }

    private void commit(long end) throws SQLException, InterruptedException {
        Mark mark = new Mark(commitStart, end, xid, commitMicros);
        Check.that(
                taken || end > outbox.decoded(),
                "the server sent the commit at %d after position %d",
                end,
                outbox.decoded());
        if (taken) {
            overlap.meet(mark);
        } else if (inPieces) {
            finishPiece();
            outbox.seal(mark);
        } else {
            outbox.commit(mark, edits, oldRowBytes);
            room.await();
        }
        overlap.reach(end);
        edits.clear();
        doubted.clear();

        oldRowBytes = 0;
        inTransaction = false;
        inPieces = false;
    }

    private void onChange(Frame frame, @Nullable Completion completion) throws SQLException, InterruptedException {
        byte type = frame.type();
        long oid = frame.relation();
        Senders.Sender sender = senders.of(oid);
        if (sender == null) {
            return;
        }
        tuples.read(frame);
        EditEncoder encoder = sender.encoder();
        if (type == 'I' && encoder != null && tuples.after().hasUnchanged()) {
            enter(sender.table(), encoder, completion);
        } else if (!tuples.encode(type, encoder, edits)
                && !doubted.contains(sender.table().id())) {
            // A new label of an enum brings no Relation message. The edit is the same under either description.
            if (!senders.isDescribedAfter(commitStart)) {
                lookAgain();
            }
            Senders.Sender now = senders.of(oid);
            if (sender.encoder() == null || now == null || !tuples.encode(type, now.encoder(), new RowBuilder())) {
                doubt(sender.table(), "a change to it does not suit its description");
            }
        }
        oldRowBytes += sender.oldRowBytes(type, log.get());
        if (edits.length() >= (drafter.isDrafting() ? WHOLE_BYTES_BESIDE_A_DRAFT : PIECE_BYTES)
                || oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
            finishPiece();
        }
    }

    /** Adds the insert of a row that has entered a filter without some of its values. */
    private void enter(Followed table, EditEncoder encoder, @Nullable Completion completion) {
        if (doubted.contains(table.id())) {
            return;
        }
        RowBuilder sent = new RowBuilder();
        Changes edit = tuples.encode((byte) 'I', encoder, sent) ? Changes.of(sent.toBytes()) : null;
        Slice row = edit != null && edit.next() ? edit.newRow() : null;
        if (row != null && !Edits.unchangedPlaces(row).isEmpty()) {
            row = completion == null ? null : completion.applyTo(table, row);
        }
        if (edit == null || row == null || row.length() > Edits.MOST_ROW_BYTES) {
            doubt(table, Completion.MISSING);
            return;
        }
        if (completion != null && completion.gap() != null) {
            outbox.add(completion.gap(), 0);
        }
        encoder.expectUnsent(row.length());
        Edits.insert(edits, table.id(), edit.key(), row);
    }

    private void onTruncate(Frame frame) throws SQLException, InterruptedException {
        for (long relation : frame.truncated()) {
            Senders.Sender sender = senders.of(relation);
            if (sender != null && sender.table().published().partitioned()) {
                // One that is copied alone is known by its new file.
                if (!sender.table().isByLeaf()) {
                    doubt(sender.table(), "partitions of it were truncated");
                }
            } else if (sender != null) {
                finishPiece();
                outbox.add(new Outbox.Truncation(sender.table().id(), commitStart, frame.position()), 0);
            }
        }
    }

    private void finishPiece() throws SQLException, InterruptedException {
        drafter.withdraw();
        inPieces = true;
        outbox.add(new Outbox.Piece(edits.toBytes(), commitStart), edits.length());
        edits.clear();
        oldRowBytes = 0;
        room.await();
    }
}
