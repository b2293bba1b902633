package io.freshet.mysql.feed;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.core.codec.Codec;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Two readings of a primary. Each has every transaction whose commit has begun, and so all that anybody can have seen, or another source
 * of the same server can have counted. The first was real between the rounds if none that the second adds changed a followed table.
 */
final class Readings implements ProbeReadings {
    private static final Codec<Pair> CODEC = Codec.of(Pair.class);

    /** What the probe sends. The sets are in MySQL's notation. */
    record Pair(PrimaryId primary, String first, String second) {
        byte[] encode() {
            return CODEC.encode(this);
        }
    }

    private final HistoryId server;
    private final Gtids first;
    private final Gtids second;
    private final Supplier<@Nullable Outbox> outbox;

    /** The log's, when it was last found to lack the second reading. */
    private @Nullable Cursor lacking;

    /** @param outbox gives that of the connection which feeds the log */
    Readings(byte[] encoded, Supplier<@Nullable Outbox> outbox) {
        Pair pair = CODEC.decode(encoded);
        this.server = pair.primary.toHistoryId();
        this.first = Gtids.parse(pair.first);
        this.second = Gtids.parse(pair.second).union(first);
        this.outbox = outbox;
    }

    Gtids second() {
        return second;
    }

    @Override
    public boolean isOutdated(RecentLog log) {
        SourceStatus.Primary primary = log.status().primary();
        return primary == null || !primary.historyId().equals(server);
    }

    @Override
    public Finding findIn(RecentLog log) {
        Cursor cursor = log.standing().cursor();
        if (cursor == null
                || cursor.equals(lacking)
                || !Place.of(cursor).taken().covers(second)) {
            lacking = cursor;
            return new Finding.Pending();
        }
        OptionalLong before = positionOf(first, log);
        OptionalLong after = positionOf(second, log);
        return after.isEmpty()
                ? new Finding.Nowhere()
                : new Finding.Found(before.equals(after) ? before : OptionalLong.empty(), after.getAsLong());
    }

    private OptionalLong positionOf(Gtids set, RecentLog log) {
        Outbox stream = outbox.get();
        OptionalLong last = stream == null ? OptionalLong.empty() : stream.lastWith(set);
        return last.isEmpty()
                ? last
                : OptionalLong.of(Math.min(last.getAsLong(), log.standing().head()));
    }
}
