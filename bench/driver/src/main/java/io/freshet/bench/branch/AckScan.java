package io.freshet.bench.branch;

import io.freshet.bench.measure.Acks;
import io.freshet.bench.measure.Clock;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Finds each acknowledgement of one source once, though they come out of order. */
final class AckScan {
    private final Acks acks;
    private final LongArrayList open = new LongArrayList();
    private long scanned;

    AckScan(Acks acks) {
        this.acks = acks;
        this.scanned = acks.loaded();
    }

    /** The positions that are new since the last call, each before its time. */
    long[] next() {
        for (long highest = acks.highest(); scanned < highest; ) {
            open.add(++scanned);
        }
        LongArrayList found = new LongArrayList();
        open.removeIf((long position) -> {
            long time = acks.timeOf(position);
            return time != Clock.NEVER && found.add(position) && found.add(time);
        });
        return found.toLongArray();
    }
}
