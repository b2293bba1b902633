package io.freshet.source.voter;

import io.freshet.source.execute.Workspace;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import org.jspecify.annotations.Nullable;

/**
 * What a job needs for itself while it is in the lane. Jobs on different tables can't affect each other, so they need no more
 * checks to run side by side.
 *
 * @param returnsRows whether it needs the room for returned rows, which is enough for one long job only
 */
record Footprint(LongSet tables, boolean returnsRows) {
    /** @param kept the workspace that the request goes on in, if it has one */
    static Footprint of(Submission submission, @Nullable Workspace kept) {
        LongSet tables = new LongOpenHashSet(2);
        submission.calls().forEach(call -> tables.add(call.statement().tableId()));
        if (kept != null) {
            kept.forEachTableId(tables::add);
        }
        return new Footprint(tables, submission.returnsRows());
    }

    boolean overlaps(Footprint other) {
        return (returnsRows && other.returnsRows) || tables.longStream().anyMatch(other.tables::contains);
    }
}
