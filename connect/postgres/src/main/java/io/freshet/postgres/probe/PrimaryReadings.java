package io.freshet.postgres.probe;

import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.core.Check;
import io.freshet.core.codec.Codec;
import io.freshet.postgres.server.Timeline;
import io.freshet.postgres.server.Visibility;
import java.util.OptionalLong;

/**
 * A pair of readings of a primary, which has flushed its log as far as both. The first was real at the instant between the rounds if no
 * later commit had ended by the second or was within another source's first, and no promotion had happened: see {@code journal/postgres-moments.md}.
 */
public final class PrimaryReadings implements ProbeReadings {
    private static final Codec<Pair> CODEC = Codec.of(Pair.class);

    /**
     * What the probe sends.
     *
     * @param first the end of the primary's log in round one
     * @param othersFirst the furthest such reading of any other source of the same database, or 0
     * @param visibility what had ended in round two
     * @param second the end of its log after that
     */
    public record Pair(Timeline timeline, long first, long othersFirst, Visibility visibility, long second) {
        public byte[] encode() {
            return CODEC.encode(this);
        }
    }

    private final Pair pair;
    private final HistoryId history;

    public PrimaryReadings(byte[] encoded) {
        this.pair = CODEC.decode(encoded);
        this.history = pair.timeline.toId();
    }

    /** How far the stream must come. */
    public long second() {
        return pair.second;
    }

    @Override
    public boolean isOutdated(RecentLog log) {
        SourceStatus.Primary latest = log.status().primary();
        return isBefore(historyOf(log)) || (latest != null && isBefore(latest.historyId()));
    }

    @Override
    public Finding findIn(RecentLog log) {
        if (log.standing().head() < pair.second) {
            return new Finding.Pending();
        }
        if (!history.equals(historyOf(log))) {
            return new Finding.Nowhere();
        }
        boolean moved = log.anyCommit(
                pair.first,
                pair.second,
                (position, xid) -> position <= pair.othersFirst || pair.visibility.hadEnded(xid));
        return new Finding.Found(moved ? OptionalLong.empty() : OptionalLong.of(pair.first), pair.second);
    }

    /** This is asked of every open pair after every command, so the usual case decodes nothing. */
    private boolean isBefore(HistoryId other) {
        return !other.equals(history) && Timeline.of(other).isAfter(pair.timeline);
    }

    private static HistoryId historyOf(RecentLog log) {
        return Check.notNull(log.standing().origin(), "the origin").historyId();
    }
}
