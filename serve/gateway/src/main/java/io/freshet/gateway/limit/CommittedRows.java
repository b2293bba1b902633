package io.freshet.gateway.limit;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/** How many rows of each of a source's tables one gateway has lately changed, tick by tick. */
final class CommittedRows {
    private static final int KEPT_TICKS = 2000;

    /** A running count of rows. */
    record Sample(long nanos, long rows) {
        double rateSince(Sample earlier) {
            return (rows - earlier.rows) * 1e9 / Math.max(1, nanos - earlier.nanos);
        }
    }

    /** The tables that were written since the last. */
    private record Tick(long nanos, long[] tables, long[] rows) {
        long rowsOf(Set<Long> some) {
            long sum = 0;
            for (int i = 0; i < tables.length; i++) {
                sum += some.contains(tables[i]) ? rows[i] : 0;
            }
            return sum;
        }
    }

    private final Map<Long, LongAdder> sinceTick = new ConcurrentHashMap<>();
    private final Deque<Tick> ticks = new ArrayDeque<>();
    private final List<Sample> samples = new ArrayList<>();
    private volatile Set<Long> sampled = Set.of();

    /** Any thread may call it. */
    void add(long table, long rows) {
        sinceTick.computeIfAbsent(table, _ -> new LongAdder()).add(rows);
    }

    /** Any thread may call it. */
    boolean isSampled(long table) {
        return sampled.contains(table);
    }

    /** Has all samples count just these tables, and says whether that changes them. */
    boolean sampleOnly(Set<Long> tables) {
        if (tables.equals(sampled)) {
            return false;
        }
        sampled = Set.copyOf(tables);
        samples.clear();
        ticks.forEach(this::sample);
        return true;
    }

    /** Ends a tick, and gives the samples of all that are kept, the latest last. */
    List<Sample> tick(long nowNanos) {
        LongArrayList tables = new LongArrayList();
        LongArrayList rows = new LongArrayList();
        // A count that races with this may be lost, which no pace notices.
        sinceTick.values().removeIf(count -> count.sum() == 0);
        sinceTick.forEach((table, count) -> {
            tables.add(table.longValue());
            rows.add(count.sumThenReset());
        });
        if (ticks.size() == KEPT_TICKS) {
            ticks.removeFirst();
            samples.removeFirst();
        }
        ticks.add(new Tick(nowNanos, tables.toLongArray(), rows.toLongArray()));
        sample(ticks.getLast());
        return samples;
    }

    private void sample(Tick tick) {
        samples.add(new Sample(tick.nanos, (samples.isEmpty() ? 0 : samples.getLast().rows) + tick.rowsOf(sampled)));
    }
}
