package io.freshet.capture.follow;

import io.freshet.capture.log.Command;
import io.freshet.capture.log.Intake;
import io.freshet.connect.api.Standing;
import io.freshet.core.storage.RowMapView;

/** Cuts a table's keys into stretches, each few enough for one command. */
final class Stretches {
    /** What such a command counts for among the bytes in flight. */
    static final int WEIGHT = 256 << 10;

    private static final long MOST_ROWS = 16_384;

    /** Sixteen commands are in flight, and each may delete all that it finds. */
    private static final int MOST_BYTES = 1 << 20;

    interface Maker {
        Command of(long from, long to);
    }

    private final long count;
    private long next;

    /**
     * It goes by the rows that have been applied. Those on their way add a few megabytes at most.
     *
     * @param moreRows those of other tables that each command also reads
     */
    Stretches(Intake log, long tableId, long moreRows) {
        long each = Math.clamp(
                Math.min(
                        Standing.MOST_CHANGE_BYTES / (log.standing().widestRow(tableId) + 1),
                        MOST_BYTES / (log.meanRowBytesOf(tableId) + 1)),
                1,
                MOST_ROWS);
        this.count = 1 + (log.rowsOf(tableId) + log.stagedRowsOf(tableId) + moreRows) / each;
    }

    boolean hasNext() {
        return next < count;
    }

    Command next(Maker maker) {
        next++;
        return maker.of(RowMapView.END * (next - 1) / count, RowMapView.END * next / count);
    }
}
