package io.freshet.capture.log;

import io.freshet.connect.api.KeyBound;
import io.freshet.connect.api.Part;
import io.freshet.core.codec.Replaces;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The copying of one part of a table, beside the stream. The stream's changes are made as they come, and a chunk adds only the
 * rows that they have not touched. So every row that it has is right at the head, whichever chunks have come.
 *
 * @param id random. A copy that starts again has another.
 * @param beside whether the table is being read, so that the rows gather apart from it and are then merged in one transaction
 * @param inTable whether the table has earlier rows of the part. Unless it is {@code beside}, they must go before it can start.
 * @param since it takes no change up to this position, and no chunk that doesn't see all those
 * @param done by segment, the addresses that have been read
 * @param read how many of those there are below the segments' ends
 * @param bounds for the segments that are read by key, the last key that has been. Their addresses only count rows.
 */
@Replaces(value = EarlierPartCopy.class, since = 7)
public record PartCopy(
        long id,
        long tableId,
        Part part,
        boolean beside,
        boolean inTable,
        long since,
        Map<Long, Spans> done,
        long read,
        long rows,
        Map<Long, KeyBound> bounds) {
    /** No key has its tag. A copy of it only keeps its table from being whole before a position. */
    public static final Part FENCE = new Part(-1, 0, false, List.of());

    public static PartCopy start(
            RandomGenerator random, long tableId, Part part, boolean beside, boolean inTable, long since) {
        return new PartCopy(
                random.nextLong(1, 1L << 60), tableId, part, beside, inTable, since, Map.of(), 0, 0, Map.of());
    }

    public boolean isPurging() {
        return inTable && !beside;
    }

    public Spans doneIn(long segment) {
        return done.getOrDefault(segment, Spans.NONE);
    }

    public boolean hasReadAll() {
        return part.segments().stream().allMatch(segment -> doneIn(segment.id()).gapStart() == Spans.END);
    }

    public PartCopy after(Command.Copied chunk) {
        Map<Long, Spans> more = new TreeMap<>(done);
        more.put(
                chunk.segment(),
                doneIn(chunk.segment()).with(chunk.from(), chunk.to()).with(chunk.end(), Spans.END));
        long addresses = Math.max(0, Math.min(chunk.to(), chunk.end()) - chunk.from());
        return new PartCopy(
                id, tableId, part, beside, inTable, since, more, read + addresses, rows + chunk.rows(), bounds);
    }

    public PartCopy after(Command.CopiedUpto chunk) {
        Map<Long, Spans> more = new TreeMap<>(done);
        Map<Long, KeyBound> further = new TreeMap<>(bounds);
        long counted = doneIn(chunk.segment()).gapStart() + chunk.rows();
        long end = chunk.upto() == null ? counted : counted + Math.max(1, chunk.rowsLeft());
        more.put(chunk.segment(), Spans.NONE.with(0, counted).with(end, Spans.END));
        further.compute(chunk.segment(), (_, _) -> chunk.upto());
        return new PartCopy(
                id, tableId, part, beside, inTable, since, more, read + chunk.rows(), rows + chunk.rows(), further);
    }

    /** The table that takes its rows. Like the next two, one of its own has a negative id and no definition. */
    public long target() {
        return beside ? -4 * id : tableId;
    }

    /** Has the rows that were updated before they were copied, and lack the values that the stream left out. */
    public long partial() {
        return -4 * id - 1;
    }

    /** Has each key that the stream has deleted, with the head before that; or the counted rows that were deleted before they came. */
    public long gone() {
        return -4 * id - 2;
    }
}
