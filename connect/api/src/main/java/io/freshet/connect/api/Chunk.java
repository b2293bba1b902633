package io.freshet.connect.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some rows of one part of a table, to be read in one short transaction.
 *
 * @param request comes back with the answer
 * @param after the snapshot must see every change to the part up to here
 * @param pin the request that {@linkplain Connection#pin pinned} the snapshot, or 0 for a new one. One chunk has it at a time.
 * @param mostBytes the read is refused if it has several rows, and they take more
 */
public record Chunk(long request, long tableId, Part part, Rows rows, long after, long pin, int mostBytes) {
    public sealed interface Rows {
        /** How many addresses or keys it asks for. */
        long size();
    }

    /** The rows whose addresses in a segment are in {@code [from, to)}. */
    public record Range(long segment, long from, long to) implements Rows {
        @Override
        public long size() {
            return to - from;
        }
    }

    /**
     * The rows of a segment whose keys come next. The connector chooses where they end, and says so with an {@link Observation.Bounded}.
     *
     * @param after null at the segment's start
     * @param size about how many
     */
    public record KeyRange(long segment, @Nullable KeyBound after, long size) implements Rows {}

    /** Those that have these {@link Keys}. */
    public record Named(List<byte[]> keys) implements Rows {
        @Override
        public long size() {
            return keys.size();
        }
    }
}
