package io.freshet.postgres.feed;

import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.log.Standing;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.source.log.Changes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The edits that are decoded for a table while it is being copied. They wait in a file, and those that the copy's snapshot
 * did not see are then made to the copy. One thread adds and another may drain.
 */
final class Backlog implements AutoCloseable {
    static final String FOLDER = "backlog";

    private static final int BLOCK_BYTES = 128 << 10;

    private final Disk disk;
    private final String path = FOLDER + "/" + UUID.randomUUID();
    private final IntArrayList blocks = new IntArrayList();
    private final RowBuilder block = new RowBuilder();
    private @Nullable DiskFile file;
    private long written;
    private int drainedBlocks;
    private long drainedBytes;
    private long lastDoubt = -1;

    Backlog(Disk disk) {
        this.disk = disk;
    }

    /** @param committed any position within the commit's record, from its first byte to its last */
    synchronized void add(long committed, Changes edit) {
        Changes.append(block, committed, edit.key(), edit.oldRow(), edit.newRow());
        if (block.length() >= BLOCK_BYTES) {
            file = file == null ? disk.open(path) : file;
            file.write(written, ByteBuffer.wrap(block.data(), 0, block.length()));
            blocks.add(block.length());
            written += block.length();
            block.clear();
        }
    }

    /** A commit did something to the table that edits can't express. */
    synchronized void doubt(long committed) {
        lastDoubt = Math.max(lastDoubt, committed);
    }

    /** Whether the edits are all that has happened since a snapshot at this position. */
    synchronized boolean isCompleteSince(long position) {
        return lastDoubt < position;
    }

    /** Logs the edits that were committed after the position, but for the last few unless {@code wholly}. */
    void drain(long tableId, long position, boolean wholly, LogWriter log) throws InterruptedException {
        RowBuilder edits = new RowBuilder();
        for (byte[] next = next(wholly); next != null; next = next(wholly)) {
            long oldRowBytes = 0;
            for (Changes edit = Changes.of(next); edit.next(); ) {
                // Where its table's id would be, an edit here has its commit's position.
                if (edit.tableId() >= position) {
                    Changes.append(edits, tableId, edit.key(), edit.oldRow(), edit.newRow());
                    oldRowBytes +=
                            edit.oldRow() == null ? 0 : 2L * log.standing().widestRow(tableId);
                }
                if (oldRowBytes >= Standing.MOST_CHANGE_BYTES) {
                    log.fill(tableId, edits.toBytes());
                    edits.clear();
                    oldRowBytes = 0;
                }
            }
            log.fill(tableId, edits.toBytes());
            edits.clear();
        }
    }

    @Override
    public synchronized void close() {
        if (file != null) {
            file.close();
            disk.delete(path);
            file = null;
        }
    }

    private synchronized byte @Nullable [] next(boolean wholly) {
        if (file != null && drainedBlocks < blocks.size()) {
            byte[] edits = file.read(drainedBytes, blocks.getInt(drainedBlocks++));
            drainedBytes += edits.length;
            return edits;
        }
        byte[] rest = wholly && block.length() > 0 ? block.toBytes() : null;
        if (wholly) {
            block.clear();
        }
        return rest;
    }
}
