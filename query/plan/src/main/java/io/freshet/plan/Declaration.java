package io.freshet.plan;

import io.freshet.expr.Datum;
import java.util.Map;

/**
 * What makes a followed table one that a user has declared, over a stream which has no tables of its own. The catalog then decides that
 * it exists, and capture only from when it can be read.
 *
 * @param options those after WITH. Only its connector knows what they mean.
 * @param start where the stream stood when it was declared, in its connector's own bytes
 * @param partner the relation that keeps the records which it can't hold, or for that one this table's. They come and go together.
 * @param holdsErrors which of the two it is
 */
public record Declaration(Map<String, String> options, Datum start, long partner, boolean holdsErrors) {
    public Declaration startingAt(Datum place) {
        return new Declaration(options, place, partner, holdsErrors);
    }
}
