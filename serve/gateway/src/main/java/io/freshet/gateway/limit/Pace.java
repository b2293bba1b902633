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

    /** For a tick in which no view was overrun and nothing was committed, so that writers waited for nothing. */
    private static final double IDLE_RECOVERY_FACTOR = 3;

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

    /** Running counts: the rows that have a turn, and those whose turn had passed at {@link #passedAtNanos}. */
    private double bookedRows;

    private double passedRows;
    private long passedAtNanos;

    /** The writers' rate when they were last not slowed. */
    private double freeRowsPerSecond;

    private long limitedAtNanos;

    /** The least lag since the views came to commits that were slowed. */
    private long leastLagNanos = Long.MAX_VALUE;

    /** Whether they have lost ground even on those. */
    private boolean isInVain;

    /** A commit's place in the queue. It comes sooner if the limit rises meanwhile. */
    public final class Turn {
        private final double rowsBefore;
        private final long latestNanos;

        private Turn(double rowsBefore, long latestNanos) {
            this.rowsBefore = rowsBefore;
            this.latestNanos = latestNanos;
        }

        /** How many nanoseconds off it is, at the present limit. */
        public long nanosOff(long nowNanos) {
            synchronized (Pace.this) {
                pass(nowNanos);
                return (long) Math.max(
                        0,
                        Math.min((double) (latestNanos - nowNanos), (rowsBefore - passedRows) * 1e9 / rowsPerSecond));
            }
        }
    }

    /** Counts rows that have been committed. */
    public void committed(long table, long count) {
        committed.add(table, count);
    }

    /** Whether a commit must {@link #book} its rows of this table. */
    public boolean slows(long table) {
        return isLimited() && committed.isSampled(table);
    }

    /** Books the next turn for a commit of so many rows. */
    public synchronized Turn book(long nowNanos, long count) {
        pass(nowNanos);
        Turn turn = new Turn(bookedRows, nowNanos + MAX_WAIT_NANOS);
        bookedRows = Math.min(bookedRows + count, passedRows + rowsPerSecond * MAX_WAIT_NANOS / 1e9);
        return turn;
    }

    public boolean isLimited() {
        return rowsPerSecond != UNLIMITED;
    }

    /** Called each tick while no view is overrun. The limit rises until writers no longer come near it. */
    synchronized void relax(long nowNanos) {
        List<Sample> samples = committed.tick(nowNanos);
        forgetMeasures();
        pass(nowNanos);
        double rate = samples.size() > 1 ? samples.getLast().rateSince(samples.get(samples.size() - 2)) : UNLIMITED;
        if (rate < rowsPerSecond / 2 && passedRows >= bookedRows) {
            rowsPerSecond = UNLIMITED;
        } else {
            rowsPerSecond *= rate == 0 ? IDLE_RECOVERY_FACTOR : RECOVERY_FACTOR;
        }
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
        Sample reached = latestAt(samples, nowNanos - lagNanos);
        if (!isLimited()) {
            freeRowsPerSecond = samples.getLast().rateSince(reached);
            limitedAtNanos = nowNanos;
        }
        if (!reflected.isEmpty() && reflected.getLast().rows() == reached.rows()) {
            // Views move a step at a time. If a while has brought none to measure them by, they are very slow.
            if (!mayGiveUp
                    && reflected.size() == 1
                    && nowNanos - reflected.getFirst().nanos() > BLIND_NANOS) {
                // One tick says nothing of writers whose commits are few and wide.
                double lately = samples.getLast().rateSince(latestAt(samples, nowNanos - MEASURE_NANOS));
                limit(nowNanos, BLIND_FACTOR * Math.min(rowsPerSecond, lately));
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
        pass(nowNanos);
        rowsPerSecond = Math.max(LEAST_ROWS_PER_SECOND, rate);
    }

    private void pass(long nowNanos) {
        // Another thread may have read the clock later, and come first.
        long nanos = Math.max(0, nowNanos - passedAtNanos);
        passedRows = isLimited() ? Math.min(bookedRows, passedRows + rowsPerSecond * nanos / 1e9) : bookedRows;
        passedAtNanos = isLimited() ? passedAtNanos + nanos : nowNanos;
    }

    /** Or the first, if none is so old. */
    private static Sample latestAt(List<Sample> samples, long nanos) {
        return samples.reversed().stream()
                .filter(sample -> nanos - sample.nanos() >= 0)
                .findFirst()
                .orElse(samples.getFirst());
    }
}
