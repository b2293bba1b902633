package io.freshet.postgres.feed;

import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.postgres.decode.BlockFile;
import io.freshet.source.log.Changes;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The edits that are decoded for a table while it is being copied. They wait in a file, and those that the copy's snapshot
 * did not see are then made to the copy. One thread adds and another may drain.
 */
final class Backlog implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Backlog.class);
    private static final int BLOCK_BYTES = 128 << 10;

    private final BlockFile file;
    private final Queue<BlockFile.Block> blocks = new ArrayDeque<>();
    private final RowBuilder block = new RowBuilder();
    private long lastAdded = -1;
    private long lastDoubt = -1;

    /** If the file has no room for its edits, it gives them up. */
    Backlog(BlockFile file) {
        this.file = file;
    }

    /** @param committed any position within the commit's record, from its first byte to its last */
    synchronized void add(long committed, Changes edit) {
        lastAdded = committed;
        Changes.append(block, committed, edit.key(), edit.oldRow(), edit.newRow());
        if (block.length() < BLOCK_BYTES) {
            return;
        }
        BlockFile.Block written = file.append(block.data(), block.length());
        if (written != null) {
            blocks.add(written);
            block.clear();
        } else {
            if (file.size() > 0) {
                LOG.warn("The disk has no room for {}, so its table will be copied again", file);
            }
            giveUp();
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
        blocks.clear();
        file.close();
    }

    /** The next edits. If the disk has spoiled them, all are given up, and only a later snapshot will do. */
    synchronized byte @Nullable [] next(boolean wholly) {
        if (!blocks.isEmpty()) {
            byte[] edits = file.read(blocks.remove());
            if (edits != null) {
                return edits;
            }
            LOG.warn("The disk has damaged {}, so its table will be copied again", file);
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
        block.clear();
        close();
    }
}
