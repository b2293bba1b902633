package io.freshet.postgres.server;

import io.freshet.connect.api.Change;
import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Standing;
import io.freshet.core.codec.Codec;
import java.sql.SQLException;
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

    /** Whether a server has this commit's time as that of the last which it replayed, or of its transaction. */
    public boolean isRememberedBy(Session server) throws SQLException {
        return server.one("""
            SELECT %d IN (SELECT (extract(epoch FROM time) - extract(epoch FROM timestamptz '2000-01-01Z')) * 1000000 FROM (VALUES
              (pg_last_xact_replay_timestamp()),
              (CASE WHEN current_setting('track_commit_timestamp')::boolean THEN pg_xact_commit_timestamp('%d'::xid) END)) times(time))""".formatted(micros, Integer.toUnsignedLong(xid)), row -> row.getBoolean(1));
    }

    public Cursor toCursor() {
        return new Cursor(CODEC.encode(this));
    }

    public Change.Seal toSeal() {
        return new Change.Seal(end, xid, toCursor());
    }
}
