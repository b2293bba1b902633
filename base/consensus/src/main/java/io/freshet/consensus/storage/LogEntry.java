package io.freshet.consensus.storage;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The commands that a leader proposed together. Only the first entry of each term has none.
 *
 * @param reign in that first entry, a random id of the leadership; null before format 4
 */
public record LogEntry(
        int term,
        long index,
        List<byte[]> commands,
        @Nullable Long reign) {
    private static final int OVERHEAD_BYTES = 128;

    /** Where the entry is. */
    public LogPosition position() {
        return new LogPosition(term, index);
    }

    /** About how much it costs to keep, send or replay the entry. */
    public long sizeBytes() {
        long size = OVERHEAD_BYTES;
        for (byte[] command : commands) {
            size += command.length;
        }
        return size;
    }
}
