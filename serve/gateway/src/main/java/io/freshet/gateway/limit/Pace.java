package io.freshet.gateway.limit;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.LongAdder;

/** Spaces one gateway's commits to one source, so that they change no more rows than its views are getting through. */
public final class Pace {
    /** Leaves the views time to work off what they are behind, and more of it if that is much. */
    private static final double SHARE_OF_CAPACITY = 0.8;

    private static final double SHARE_WHEN_FAR_BEHIND = 0.5;
    private static final long FAR_BEHIND_NANOS = Duration.ofSeconds(10).toNanos();

    private static final double RECOVERY_FACTOR = 1.1;
    private static final double BLIND_FACTOR = 0.8;
    private static final double LEAST_ROWS_PER_SECOND = 10;

    /** A view that was moved out, and gets through less than this share of what was written, is left behind. */
    private static final double LEAST_SHARE_WORTH_WAITING_FOR = 0.05;

    /** No commit waits longer. */
    private static final long MAX_WAIT_NANOS = Duration.ofSeconds(30).toNanos();

    private static final long MEASURE_NANOS = Duration.ofSeconds(5).toNanos();
    private static final long BLIND_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int KEPT_SAMPLES = 2000;
    private static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private record Sample(long nanos, long rows) {}

    private final LongAdder rows = new LongAdder();

    /** The rows committed by each tick, and while views are overrun, the rows that they had reflected by then. */
    private final Deque<Sample> committed = new ArrayDeque<>();

    private final Deque<Sample> reflected = new ArrayDeque<>();
    private volatile double rowsPerSecond = UNLIMITED;
    private long freeAtNanos;

    /** The writers' rate when they were last not slowed. */
    private double freeRowsPerSecond;

    /** Counts rows that have been committed. */
    public void committed(long count) {
        rows.add(count);
    }

    /** Books the next turn for a commit of so many rows, and says how many nanoseconds off it is. */
    public long book(long nowNanos, long count) {
        double rate = rowsPerSecond;
        if (rate == UNLIMITED) {
            return 0;
        }
        synchronized (this) {
            long wait = Math.max(0, freeAtNanos - nowNanos);
            freeAtNanos = nowNanos + (long) Math.min((double) MAX_WAIT_NANOS, wait + count * 1e9 / rate);
            return wait;
        }
    }

    public boolean isLimited() {
        return rowsPerSecond != UNLIMITED;
    }

    /** Called each tick while no view is overrun. The limit rises until writers no longer come near it. */
    synchronized void relax(long nowNanos) {
        Sample before = committed.peekLast();
        Sample now = sample(nowNanos);
        reflected.clear();
        boolean slack = before != null && rate(before, now) < rowsPerSecond / 2 && freeAtNanos - nowNanos <= 0;
        rowsPerSecond = slack ? UNLIMITED : rowsPerSecond * RECOVERY_FACTOR;
    }

    /** Called each tick while a view is overrun, with how far behind it is. */
    synchronized void tighten(long nowNanos, long lagNanos) {
        tighten(nowNanos, lagNanos, false);
    }

    /** The same while only views that were moved out are. One that has run away must not stop its neighbours' writes. */
    synchronized void tightenUnlessHopeless(long nowNanos, long lagNanos) {
        tighten(nowNanos, lagNanos, true);
    }

    private void tighten(long nowNanos, long lagNanos, boolean mayGiveUp) {
        Sample before = committed.peekLast();
        Sample now = sample(nowNanos);
        Sample reached = committed.reversed().stream()
                .filter(sample -> nowNanos - sample.nanos >= lagNanos)
                .findFirst()
                .orElse(committed.getFirst());
        if (!isLimited()) {
            freeRowsPerSecond = rate(reached, now);
        }
        if (!reflected.isEmpty() && reflected.getLast().rows == reached.rows) {
            // Views move a step at a time. If a while has brought none to measure them by, they are very slow.
            if (!mayGiveUp
                    && reflected.size() == 1
                    && before != null
                    && nowNanos - reflected.getFirst().nanos > BLIND_NANOS) {
                limit(nowNanos, BLIND_FACTOR * Math.min(rowsPerSecond, rate(before, now)));
            }
            return;
        }
        reflected.add(new Sample(nowNanos, reached.rows));
        if (reflected.size() > 1) {
            double share = lagNanos > FAR_BEHIND_NANOS ? SHARE_WHEN_FAR_BEHIND : SHARE_OF_CAPACITY;
            double capacity = rate(reflected.getFirst(), reflected.getLast());
            if (mayGiveUp && capacity < LEAST_SHARE_WORTH_WAITING_FOR * freeRowsPerSecond) {
                rowsPerSecond = UNLIMITED;
            } else {
                limit(nowNanos, share * capacity);
            }
        }
        while (reflected.size() > 2 && nowNanos - reflected.getFirst().nanos > MEASURE_NANOS) {
            reflected.removeFirst();
        }
    }

    private void limit(long nowNanos, double rate) {
        freeAtNanos = isLimited() ? freeAtNanos : nowNanos;
        rowsPerSecond = Math.max(LEAST_ROWS_PER_SECOND, rate);
    }

    private Sample sample(long nowNanos) {
        if (committed.size() == KEPT_SAMPLES) {
            committed.removeFirst();
        }
        committed.add(new Sample(nowNanos, rows.sum()));
        return committed.getLast();
    }

    private static double rate(Sample from, Sample to) {
        return (to.rows - from.rows) * 1e9 / Math.max(1, to.nanos - from.nanos);
    }
}
