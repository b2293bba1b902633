package io.freshet.plan;

import io.freshet.core.codec.Tag;
import io.freshet.expr.Datum;
import java.util.Map;

/**
 * What makes a followed table one that a user has declared, over a stream which has no tables of its own. The catalog then decides that
 * it exists, and capture only from when it can be read.
 *
 * @param options those after WITH. Only its connector knows what they mean.
 * @param start where the stream stood when it was declared, in its connector's own bytes
 * @param partner the relation that keeps the records which it can't hold, or for that one this table's. They come and go together.
 * @param kind which of the two it is
 * @param mayExpire whether rows may ever have expired. It stays so, since a view may be behind.
 */
public record Declaration(Map<String, String> options, Datum start, long partner, Kind kind, boolean mayExpire) {
    /** Where its rows come from. */
    public enum Kind {
        @Tag(1)
        RECORDS,
        @Tag(2)
        ERRORS,
        /** Those that expire from its partner, as totals. That table doesn't need it. */
        @Tag(3)
        ROLLUP
    }

    public Declaration expiring() {
        return new Declaration(options, start, partner, kind, true);
    }

    public Declaration startingAt(Datum place) {
        return new Declaration(options, place, partner, kind, mayExpire);
    }
}
