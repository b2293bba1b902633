package io.freshet.mysql.log;

import io.freshet.connect.api.Cursor;
import io.freshet.connect.api.Standing;
import io.freshet.core.codec.Codec;
import io.freshet.mysql.server.Gtid;
import io.freshet.mysql.server.Gtids;
import org.jspecify.annotations.Nullable;

/**
 * Where a stream stands. It is the same on every server.
 *
 * @param last the transaction that was taken last, if one is known
 */
public record Place(Gtids taken, @Nullable Stamp last) {
    private static final Codec<Stored> CODEC = Codec.of(Stored.class);

    /**
     * A transaction, as no other history would have it. A server that is restored gives out the same GTIDs again, but not at the same microsecond.
     *
     * @param micros when it was first committed, which replicas keep
     */
    public record Stamp(Gtid gtid, long micros) {}

    private record Stored(String taken, @Nullable Stamp last) {}

    public static Place of(Cursor cursor) {
        Stored stored = CODEC.decode(cursor.bytes());
        return new Place(Gtids.parse(stored.taken), stored.last);
    }

    /** Until its first batch a log stands where its snapshot began, which the origin keeps. Null before the first snapshot. */
    public static @Nullable Place of(Standing log) {
        if (log.cursor() != null) {
            return of(log.cursor());
        }
        return log.origin() == null ? null : of(new Cursor(log.origin().history()));
    }

    public Cursor toCursor() {
        return new Cursor(CODEC.encode(new Stored(taken.toString(), last)));
    }

    Place after(Stamp next) {
        return new Place(taken.union(Gtids.of(next.gtid)), next);
    }
}
