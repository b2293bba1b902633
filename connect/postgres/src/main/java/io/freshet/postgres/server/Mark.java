package io.freshet.postgres.server;

import io.freshet.connect.api.Change;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Standing;
import io.freshet.core.codec.Codec;
import org.jspecify.annotations.Nullable;

/**
 * A commit, as no other history of the server would have it. A copy that is restored keeps its timeline, and goes on to
 * use the same positions and transaction ids again, but not at the same microsecond.
 *
 * @param start where its commit record begins
 * @param end where that ends
 */
public record Mark(long start, long end, int xid, long micros) {
    private static final Codec<Mark> CODEC = Codec.of(Mark.class);

    /** The last commit that was decoded since the snapshot, whether or not it changed a table here. */
    public static @Nullable Mark of(Standing log) {
        return log.cursor() == null ? null : CODEC.decode(log.cursor().bytes());
    }

    /** Where the last commit that was taken ends, or else the snapshot. */
    public static long lastDecoded(Standing log) {
        Mark mark = of(log);
        return Math.max(log.lastCommit(), mark == null ? 0 : mark.end);
    }

    public Cursor toCursor() {
        return new Cursor(CODEC.encode(this));
    }

    public Change.Seal toSeal() {
        return new Change.Seal(end, xid, toCursor());
    }
}
