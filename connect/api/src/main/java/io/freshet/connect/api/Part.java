package io.freshet.connect.api;

import io.freshet.core.codec.Replaces;
import java.util.List;

/**
 * Those rows of a table whose {@link Keys} have one tag, such as a partition. It is the least that can be copied again or deleted.
 *
 * @param content changes whenever the stream may not account for its rows
 * @param counted whether its rows have no key, so that equal ones are counted
 */
public record Part(long tag, long content, boolean counted, List<Segment> segments) {
    /**
     * Where the upstream stores rows. Each has an address from 0 up or a key, which changes only when the stream has a change to the row.
     *
     * @param layout changes when rows may have got other addresses all the same, or two may have had one key for a time. A copy that is
     *     under way then starts again.
     * @param byKey whether its chunks are {@link Chunk.KeyRange}s rather than {@link Chunk.Range}s
     */
    @Replaces(value = Version6.Segment.class, since = 7)
    public record Segment(long id, long layout, boolean byKey) {
        public Segment(long id, long layout) {
            this(id, layout, false);
        }
    }

    /** This part, once it has left its table. */
    public Part emptied() {
        return new Part(tag, content, counted, List.of());
    }
}
