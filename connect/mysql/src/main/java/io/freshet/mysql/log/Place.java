package io.freshet.mysql.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Standing;
import io.freshet.core.ClusterVersion;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Since;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a stream stands. It is the same on every server.
 *
 * @param last the transaction that was taken last, if one is known
 * @param run the primary's at the time, if that is known
 */
public record Place(
        Gtids taken,
        @Nullable Stamp last,
        Ledger ledger,
        @Nullable Run run) {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    /**
     * A transaction, as no other history would have it. A server that is restored gives out the same GTIDs again, but not at the same microsecond.
     *
     * @param micros when it was first committed, which replicas keep
     */
    public record Stamp(Gtid gtid, long micros) {}

    /**
     * A server, from one start to the next.
     *
     * @param startedAt in seconds, by its own clock. It is only compared for equality.
     * @param isDurable whether its tables keep through a crash all that its log does
     */
    public record Run(String uuid, long startedAt, boolean isDurable) {}

    private record Stored(
            String taken,
            @Nullable Stamp last,
            @Since(8) @Nullable Ledger ledger,
            @Since(8) @Nullable Run run) {}

    public static Place of(Cursor cursor) {
        Stored stored = CODEC.decode(cursor.bytes());
        return new Place(
                Gtids.parse(stored.taken),
                stored.last,
                Objects.requireNonNullElse(stored.ledger, Ledger.EMPTY),
                stored.run);
    }

    /** Until its first batch a log stands where its snapshot began, which the origin keeps. Null before the first snapshot. */
    public static @Nullable Place of(Standing log) {
        if (log.cursor() != null) {
            return of(log.cursor());
        }
        return log.origin() == null ? null : of(new Cursor(log.origin().history()));
    }

    public Cursor toCursor() {
        boolean keepsAll = ClusterVersion.spoken() >= 8;
        return new Cursor(
                CODEC.encode(new Stored(taken.toString(), last, keepsAll ? ledger : null, keepsAll ? run : null)));
    }
}
