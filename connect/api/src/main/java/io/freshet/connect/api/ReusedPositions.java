package io.freshet.connect.api;

import org.jspecify.annotations.Nullable;

/** Positions that views may have reached, and that a failover or a restore gives to other commits. */
public record ReusedPositions(long after, long upto) {
    /** The first position that is sure to have a commit at this one, in whichever history. */
    public long past(long position) {
        return position > after && position <= upto ? upto + 1 : position;
    }

    /** These, the others, and all in between. */
    public ReusedPositions and(@Nullable ReusedPositions others) {
        return others == null ? this : new ReusedPositions(Math.min(after, others.after), Math.max(upto, others.upto));
    }
}
