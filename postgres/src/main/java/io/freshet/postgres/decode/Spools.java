package io.freshet.postgres.decode;

import io.freshet.core.Check;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The messages of the transactions that the server streams before they end. Each waits in a file, since it may be
 * bigger than memory and may yet be rolled back. The files are of no use after the stream ends.
 */
final class Spools implements AutoCloseable {
    private static final String FOLDER = "spool";
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;

    /** Takes a message without its transaction id, and whether its subtransaction was rolled back. */
    interface Replay {
        void accept(byte type, ByteBuffer body, boolean rolledBack) throws SQLException, InterruptedException;
    }

    private static final class Spool {
        final String path;
        final DiskFile file;
        final IntArrayList blocks = new IntArrayList();
        final Set<Integer> rolledBack = new HashSet<>();
        long size;

        Spool(String path, DiskFile file) {
            this.path = path;
            this.file = file;
        }
    }

    private final Disk disk;
    private final String prefix = FOLDER + "/" + UUID.randomUUID() + "-";
    private final Int2ObjectMap<Spool> spools = new Int2ObjectOpenHashMap<>();
    private ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
    private @Nullable Spool current;

    Spools(Disk disk) {
        this.disk = disk;
        disk.list(FOLDER).forEach(left -> disk.delete(FOLDER + "/" + left));
    }

    /** Whether messages now belong to a streamed transaction. */
    boolean isOpen() {
        return current != null;
    }

    void open(int xid) {
        current = spools.computeIfAbsent(xid, _ -> new Spool(prefix + xid, disk.open(prefix + xid)));
    }

    /** Keeps a message, whose body starts with the id of its subtransaction. */
    void add(byte type, ByteBuffer body) {
        int needed = HEADER_BYTES + body.remaining();
        if (block.remaining() < needed) {
            writeBlock();
            block = block.capacity() < needed ? ByteBuffer.allocate(needed) : block;
        }
        block.put(type).putInt(body.remaining()).put(body);
    }

    /** Ends a run of one transaction's messages. */
    void pause() {
        writeBlock();
        current = null;
    }

    void rollBack(int xid, int subtransaction) {
        if (xid == subtransaction) {
            delete(xid);
        } else if (spools.containsKey(xid)) {
            spools.get(xid).rolledBack.add(subtransaction);
        }
    }

    /** Gives a committed transaction's messages in their order, and forgets them. */
    void replay(int xid, Replay replay) throws SQLException, InterruptedException {
        Spool spool = Check.notNull(spools.get(xid), "the streamed transaction");
        long position = 0;
        for (int i = 0; i < spool.blocks.size(); position += spool.blocks.getInt(i++)) {
            ByteBuffer messages = ByteBuffer.wrap(spool.file.read(position, spool.blocks.getInt(i)));
            while (messages.hasRemaining()) {
                byte type = messages.get();
                int length = messages.getInt();
                int end = messages.position() + length;
                replay.accept(type, messages, spool.rolledBack.contains(messages.getInt()));
                messages.position(end);
            }
        }
        delete(xid);
    }

    @Override
    public void close() {
        for (int xid : spools.keySet().toIntArray()) {
            delete(xid);
        }
    }

    private void writeBlock() {
        Spool spool = Check.notNull(current, "the open spool");
        int length = block.position();
        spool.file.write(spool.size, block.flip());
        spool.size += length;
        spool.blocks.add(length);
        block.clear();
    }

    private void delete(int xid) {
        Spool spool = spools.remove(xid);
        if (spool != null) {
            spool.file.close();
            disk.delete(spool.path);
        }
    }
}
