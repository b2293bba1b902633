package io.freshet.postgres.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.log.Command;
import io.freshet.postgres.log.Standing;
import io.freshet.runtime.disk.Disk;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Reads version 2 of {@code pgoutput}'s protocol, and puts each committed transaction into the outbox. */
final class Decoder implements AutoCloseable {
    private static final int PIECE_BYTES = 128 << 10;

    /** Waits until the outbox has room. */
    interface Room {
        void await() throws SQLException, InterruptedException;
    }

    private final Long2ObjectMap<Followed> followed = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<EditEncoder> encoders = new Long2ObjectOpenHashMap<>();
    private final Outbox outbox;
    private final Spools spools;
    private final Room room;
    private final Supplier<Standing> log;
    private final RowBuilder edits = new RowBuilder();
    private final Fields oldFields = new Fields();
    private final Fields newFields = new Fields();
    private boolean inTransaction;
    private boolean inPieces;
    private int xid;
    /** The most that the rows can come to which the log will add to these edits. */
    private long oldRowBytes;

    Decoder(List<Followed> tables, Outbox outbox, Disk disk, Supplier<Standing> log, Room room) {
        this.log = log;
        this.outbox = outbox;
        this.spools = new Spools(disk);
        this.room = room;
        for (Followed table : tables) {
            followed.put(table.published().oid(), table);
            table.published().leaves().forEach(leaf -> followed.put(leaf.oid(), table));
        }
    }

    /** The server has sent every transaction that committed up to here, unless it is in the middle of one. */
    void onProgress(long position) {
        if (!inTransaction) {
            outbox.reach(position);
        }
    }

    void onMessage(ByteBuffer message) throws SQLException, InterruptedException {
        byte type = message.get();
        switch (type) {
            case 'B' -> begin(message.getInt(message.position() + 2 * Long.BYTES));
            case 'C' -> commit(message);
            case 'S' -> spools.open(message.getInt());
            case 'E' -> spools.pause();
            case 'A' -> spools.rollBack(message.getInt(), message.getInt());
            case 'c' -> {
                begin(message.getInt());
                spools.replay(xid, this::onContent);
                commit(message);
            }
            case 'R', 'I', 'U', 'D', 'T' -> {
                if (spools.isOpen()) {
                    spools.add(type, message);
                } else {
                    onContent(type, message, false);
                }
            }
            default -> {} // Types and origins say nothing that is needed.
        }
    }

    @Override
    public void close() {
        spools.close();
    }

    private void begin(int transaction) {
        inTransaction = true;
        xid = transaction;
    }

    private void commit(ByteBuffer message) throws SQLException, InterruptedException {
        long end = message.getLong(message.position() + 1 + Long.BYTES);
        Check.that(end > outbox.decoded(), "the server sent the commit at %d after position %d", end, outbox.decoded());
        if (inPieces) {
            finishPiece();
            outbox.seal(end, xid);
        } else if (edits.length() > 0) {
            outbox.commit(end, xid, edits, oldRowBytes);
            room.await();
        } else {
            outbox.reach(end);
        }
        edits.clear();
        oldRowBytes = 0;
        inTransaction = false;
        inPieces = false;
    }

    private void onContent(byte type, ByteBuffer message, boolean rolledBack)
            throws SQLException, InterruptedException {
        if (type == 'R') {
            // The server counts a description as sent even if its subtransaction is rolled back.
            onRelation(message);
        } else if (!rolledBack && type == 'T') {
            onTruncate(message);
        } else if (!rolledBack) {
            onChange(type, message);
        }
    }

    private void onChange(byte type, ByteBuffer message) throws SQLException, InterruptedException {
        EditEncoder encoder = encoders.get(Integer.toUnsignedLong(message.getInt()));
        if (encoder == null) {
            return;
        }
        Fields old = message.get() == 'N' ? null : oldFields.readTuple(message);
        if (type == 'D') {
            encoder.delete(oldFields, edits);
        } else if (type == 'I') {
            encoder.insert(newFields.readTuple(message), edits);
        } else {
            message.position(message.position() + (old == null ? 0 : 1));
            encoder.update(old, newFields.readTuple(message), edits);
        }
        if (type != 'I') {
            oldRowBytes += 2L * Math.max(encoder.widestRow(), log.get().widestRow(encoder.tableId()));
        }
        if (edits.length() >= PIECE_BYTES || oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
            finishPiece();
        }
    }

    private void onRelation(ByteBuffer message) {
        long oid = Integer.toUnsignedLong(message.getInt());
        Followed table = followed.get(oid);
        if (table == null) {
            return;
        }
        text(message);
        text(message);
        message.get();
        List<String> names = new ArrayList<>();
        for (int count = message.getShort(); count > 0; count--) {
            message.get();
            names.add(text(message));
            message.getLong();
        }
        // Older changes lack the columns added since, or have those dropped since. Both at once may be a renaming.
        if (!names.containsAll(table.columnNames()) && !table.columnNames().containsAll(names)) {
            encoders.remove(oid);
            invalidate("the columns of " + table.published() + " were changed more than once");
        } else {
            encoders.put(oid, new EditEncoder(table.table(), names));
        }
    }

    private void onTruncate(ByteBuffer message) throws SQLException, InterruptedException {
        int count = message.getInt();
        message.get();
        for (int i = 0; i < count; i++) {
            Followed table = followed.get(Integer.toUnsignedLong(message.getInt()));
            if (table != null && table.published().partitioned()) {
                invalidate("partitions of " + table.published() + " were truncated");
            } else if (table != null) {
                finishPiece();
                outbox.add(new Outbox.Truncation(table.table().id()), 0);
            }
        }
    }

    private void invalidate(String reason) {
        outbox.add(new Outbox.Ready(new Command.Invalidate(reason)), 0);
    }

    private void finishPiece() throws SQLException, InterruptedException {
        inPieces = true;
        outbox.add(new Outbox.Ready(new Command.Piece(edits.toBytes())), edits.length());
        edits.clear();
        oldRowBytes = 0;
        room.await();
    }

    private static String text(ByteBuffer message) {
        int end = message.position();
        while (message.get(end) != 0) {
            end++;
        }
        byte[] bytes = new byte[end - message.position()];
        message.get(bytes).get();
        return new String(bytes, UTF_8);
    }
}
