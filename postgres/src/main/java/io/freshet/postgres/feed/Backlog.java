package io.freshet.postgres.feed;

import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.log.Standing;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import io.freshet.source.log.Changes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The edits that are decoded for a table while it is being copied. They wait in a file, and those that the copy's snapshot
 * did not see are then made to the copy. One thread adds and another may drain.
 */
final class Backlog implements AutoCloseable {
    static final String FOLDER = "backlog";

    private static final Logger LOG = LoggerFactory.getLogger(Backlog.class);
    private static final int BLOCK_BYTES = 128 << 10;

    private record Block(long position, int length, long checksum) {}

    private final Disk disk;
    private final long leastFreeBytes;
    private final String path = FOLDER + "/" + UUID.randomUUID();
    private final Queue<Block> blocks = new ArrayDeque<>();
    private final RowBuilder block = new RowBuilder();
    private @Nullable DiskFile file;
    private long written;
    private long lastAdded = -1;
    private long lastDoubt = -1;

    /** @param leastFreeBytes with less free disk it gives its edits up. Only the leader has them, so no majority's disks fill. */
    Backlog(Disk disk, long leastFreeBytes) {
        this.disk = disk;
        this.leastFreeBytes = leastFreeBytes;
    }

    /** @param committed any position within the commit's record, from its first byte to its last */
    synchronized void add(long committed, Changes edit) {
        lastAdded = committed;
        Changes.append(block, committed, edit.key(), edit.oldRow(), edit.newRow());
        if (block.length() >= BLOCK_BYTES && disk.freeBytes() - block.length() < leastFreeBytes) {
            if (file != null) {
                LOG.warn("The disk has no room for {}, so its table will be copied again", path);
            }
            giveUp();
        } else if (block.length() >= BLOCK_BYTES) {
            file = file == null ? disk.open(path) : file;
            file.write(written, ByteBuffer.wrap(block.data(), 0, block.length()));
            blocks.add(new Block(written, block.length(), checksum(block.data(), block.length())));
            written += block.length();
            block.clear();
        }
    }

    /** A commit did something to the table that edits can't express. */
    synchronized void doubt(long committed) {
        lastDoubt = Math.max(lastDoubt, committed);
    }

    synchronized boolean isCompleteSince(long position) {
        return lastDoubt < position;
    }

    /**
     * Logs the edits that were committed after the position, but for the last few unless {@code wholly}.
     *
     * @return whether edits say all that has happened since a snapshot at that position
     */
    boolean drain(long tableId, long position, boolean wholly, LogWriter log) throws InterruptedException {
        RowBuilder edits = new RowBuilder();
        while (isCompleteSince(position)) {
            byte[] next = next(wholly);
            if (next == null) {
                break;
            }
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
        return isCompleteSince(position);
    }

    @Override
    public synchronized void close() {
        if (file != null) {
            file.close();
            disk.delete(path);
            file = null;
        }
    }

    /** The next edits. If the disk has spoiled them, all are given up, and only a later snapshot will do. */
    synchronized byte @Nullable [] next(boolean wholly) {
        if (file != null && !blocks.isEmpty()) {
            Block next = blocks.remove();
            byte[] edits = file.read(next.position(), next.length());
            if (edits.length == next.length() && checksum(edits, edits.length) == next.checksum()) {
                return edits;
            }
            LOG.warn("The disk has damaged {}, so its table will be copied again", path);
            giveUp();
        }
        byte[] rest = wholly && block.length() > 0 ? block.toBytes() : null;
        if (wholly) {
            block.clear();
        }
        return rest;
    }

    private void giveUp() {
        doubt(lastAdded);
        blocks.clear();
        block.clear();
        written = 0;
        close();
    }

    private static long checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return crc.getValue();
    }
}
