package io.freshet.gateway.limit;

import io.freshet.gateway.limit.CommittedRows.Sample;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Spaces one gateway's commits to one source, so that they change no more rows of an overrun view's tables than that is getting through. */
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
    private static final double UNLIMITED = Double.POSITIVE_INFINITY;

    private final CommittedRows committed = new CommittedRows();

    /** While views are overrun, the rows that they had reflected by each step. */
    private final Deque<Sample> reflected = new ArrayDeque<>();

    private volatile double rowsPerSecond = UNLIMITED;
    private long freeAtNanos;

    /** The writers' rate when they were last not slowed. */
    private double freeRowsPerSecond;

    private long limitedAtNanos;

    /** The least lag since the views came to commits that were slowed. */
    private long leastLagNanos = Long.MAX_VALUE;

    /** Whether they have lost ground even on those. */
    private boolean isInVain;

    /** Counts rows that have been committed. */
    public void committed(long table, long count) {
        committed.add(table, count);
    }

    /** Whether a commit must {@link #book} its rows of this table. */
    public boolean slows(long table) {
        return isLimited() && committed.isSampled(table);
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
        List<Sample> samples = committed.tick(nowNanos);
        forgetMeasures();
        boolean slack = samples.size() > 1 && lastRate(samples) < rowsPerSecond / 2 && freeAtNanos - nowNanos <= 0;
        rowsPerSecond = slack ? UNLIMITED : rowsPerSecond * RECOVERY_FACTOR;
    }

    /** Called each tick while views over these tables are overrun, with how far behind they are. */
    synchronized void tighten(long nowNanos, long lagNanos, Set<Long> tables) {
        tighten(nowNanos, lagNanos, tables, false);
    }

    /** The same while only views that were moved out are. One that has run away must not stop its neighbours' writes. */
    synchronized void tightenUnlessHopeless(long nowNanos, long lagNanos, Set<Long> tables) {
        tighten(nowNanos, lagNanos, tables, true);
    }

    private void tighten(long nowNanos, long lagNanos, Set<Long> tables, boolean mayGiveUp) {
        if (committed.sampleOnly(tables)) {
            forgetMeasures();
        }
        List<Sample> samples = committed.tick(nowNanos);
        Sample reached = samples.reversed().stream()
                .filter(sample -> nowNanos - sample.nanos() >= lagNanos)
                .findFirst()
                .orElse(samples.getFirst());
        if (!isLimited()) {
            freeRowsPerSecond = samples.getLast().rateSince(reached);
            limitedAtNanos = nowNanos;
        }
        if (!reflected.isEmpty() && reflected.getLast().rows() == reached.rows()) {
            // Views move a step at a time. If a while has brought none to measure them by, they are very slow.
            if (!mayGiveUp
                    && reflected.size() == 1
                    && nowNanos - reflected.getFirst().nanos() > BLIND_NANOS) {
                limit(nowNanos, BLIND_FACTOR * Math.min(rowsPerSecond, lastRate(samples)));
            }
            return;
        }
        reflected.add(new Sample(nowNanos, reached.rows()));
        if (reached.nanos() - limitedAtNanos > 0) {
            leastLagNanos = Math.min(leastLagNanos, lagNanos);
            isInVain |= lagNanos - leastLagNanos > FAR_BEHIND_NANOS;
        }
        if (reflected.size() > 1) {
            double share = lagNanos > FAR_BEHIND_NANOS ? SHARE_WHEN_FAR_BEHIND : SHARE_OF_CAPACITY;
            double capacity = reflected.getLast().rateSince(reflected.getFirst());
            double least = Math.max(LEAST_ROWS_PER_SECOND, LEAST_SHARE_WORTH_WAITING_FOR * freeRowsPerSecond);
            if (mayGiveUp && (isInVain || capacity < least)) {
                rowsPerSecond = UNLIMITED;
            } else {
                limit(nowNanos, share * capacity);
            }
        }
        while (reflected.size() > 2 && nowNanos - reflected.getFirst().nanos() > MEASURE_NANOS) {
            reflected.removeFirst();
        }
    }

    private void forgetMeasures() {
        reflected.clear();
        leastLagNanos = Long.MAX_VALUE;
        isInVain = false;
    }

    private void limit(long nowNanos, double rate) {
        freeAtNanos = isLimited() ? freeAtNanos : nowNanos;
        rowsPerSecond = Math.max(LEAST_ROWS_PER_SECOND, rate);
    }

    private static double lastRate(List<Sample> samples) {
        return samples.getLast().rateSince(samples.get(samples.size() - 2));
    }
}
