package io.freshet.connect.api;

import java.util.List;

/**
 * Some rows of one part of a table, to be read in one short transaction.
 *
 * @param request comes back with the answer
 * @param after the snapshot must see every change to the part up to here
 * @param pin the request that {@linkplain Connection#pin pinned} the snapshot, or 0 for a new one. One chunk has it at a time.
 * @param mostBytes the read is refused if it has several rows, and they take more
 */
public record Chunk(long request, long tableId, Part part, Rows rows, long after, long pin, int mostBytes) {
    public sealed interface Rows {}

    /** The rows whose addresses in a segment are in {@code [from, to)}. */
    public record Range(long segment, long from, long to) implements Rows {}

    /** Those that have these {@link Keys}. */
    public record Named(List<byte[]> keys) implements Rows {}
}
