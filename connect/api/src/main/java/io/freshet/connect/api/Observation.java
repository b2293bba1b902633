package io.freshet.connect.api;

import io.freshet.source.log.RowBlock;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Connection} tells capture. */
public sealed interface Observation {
    /**
     * The upstream may continue the log.
     *
     * @param mended null unless a table had stopped the log. That one then has a new id.
     */
    record Opened(@Nullable Described mended) implements Observation {}

    /** The log can't be continued, and a new snapshot would hide no loss of commits. */
    record Lost(String reason) implements Observation {}

    /** A new stream has the commits after this position. */
    record Restarted(long position, Origin origin) implements Observation {}

    /**
     * The next changes. They are of the log's history, and no DDL up to the last of them has gone unnoticed.
     *
     * @param origin null if it is as before. It takes effect before the changes, as {@code described} does.
     * @param described null unless the tables have been described again
     * @param ticket the upstream had not been deposed at some instant after this {@linkplain Connector.Link#probe probe}
     */
    record Batch(@Nullable Origin origin, @Nullable Described described, List<Change> changes, long ticket)
            implements Observation {}

    /**
     * The tables as they are now, which may be well ahead of the stream.
     *
     * @param altered the ids of those that may have been anything since they were last described
     * @param decodedAfter changes up to this position may have been decoded for the description before
     */
    record Described(Origin origin, Set<Long> altered, long decodedAfter) {}

    /** What becomes of a request for a chunk, a pin or a wait. */
    sealed interface Answer extends Observation {
        long request();
    }

    /**
     * Where a {@link Chunk.KeyRange} ends. It comes before the rows, and the sooner the better, since the next can then be read beside it.
     *
     * @param upto the last key that it may have, or null if it has the rest of the segment
     * @param rowsLeft a guess at how many are beyond that, for the copy's progress
     */
    record Bounded(long request, @Nullable KeyBound upto, long rowsLeft) implements Answer {}

    /**
     * A chunk's rows.
     *
     * @param blocks from {@link ChunkRows}
     * @param upto every commit that the read has seen, DDL included, is at or before this position
     * @param end no row of a {@link Chunk.Range}'s segment had this address or a higher one
     */
    record Read(long request, List<RowBlock> blocks, long upto, long end) implements Answer {
        public long rows() {
            return blocks.stream().mapToLong(RowBlock::rows).sum();
        }
    }

    record Pinned(long request, Cut cut) implements Answer {}

    /** The transactions that were {@linkplain Connection#outlastWriters waited for} had all ended by a position. */
    record Outlasted(long request, long position) implements Answer {}

    record Refused(long request, Cause cause, String reason) implements Answer {
        public enum Cause {
            TOO_BIG,
            /** It would have had to wait for one of the upstream's transactions. */
            BUSY,
            FAILED
        }
    }

    record Ended(Stall stall) implements Observation {}
}
