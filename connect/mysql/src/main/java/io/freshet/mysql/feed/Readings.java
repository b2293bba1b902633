package io.freshet.mysql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.HistoryId;
import io.freshet.connect.api.ProbeReadings;
import io.freshet.connect.api.RecentLog;
import io.freshet.connect.api.SourceStatus;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.mysql.log.Outbox;
import io.freshet.mysql.log.Place;
import io.freshet.mysql.server.Gtids;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Two readings of what a primary has executed. A transaction joins that set after it was sent and before it is acknowledged. So the first was
 * real between the rounds if the second adds none that changed a followed table.
 */
final class Readings implements ProbeReadings {
    private static final Codec<Pair> CODEC = Codec.of(Pair.class);

    /** What the probe sends. The sets are in MySQL's notation. */
    @Since(7)
    record Pair(String uuid, String first, String second) {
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
        this.server = idOf(pair.uuid);
        this.first = Gtids.parse(pair.first);
        this.second = Gtids.parse(pair.second);
        this.outbox = outbox;
    }

    static HistoryId idOf(String uuid) {
        return new HistoryId(uuid.getBytes(UTF_8));
    }

    static String uuidIn(HistoryId id) {
        return new String(id.bytes(), UTF_8);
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
