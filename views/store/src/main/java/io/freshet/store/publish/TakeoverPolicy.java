package io.freshet.store.publish;

import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.Publishing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a run asks one shard for leases. Time is counted in ticks of the run's own loop, so that a run that was
 * itself paused doesn't blame the holder.
 */
final class TakeoverPolicy {
    static final Duration TICK = Duration.ofMillis(50);

    /** How long a run must be ahead of a holder that does nothing. Reports come at every tick. */
    private static final int PATIENCE = 6;

    /** How long the holder must have done nothing, if it has had the input of its next step for that long too. */
    private static final int OVERDUE_PATIENCE = 4;
    /** How long a run must be ahead of a holder that moves, but too slowly. */
    private static final int LAG_TOLERANCE = 16;
    /** After losing a lease, how long a run leaves a holder alone as long as it moves at all. */
    private static final int TRUCE = 60;

    /** By how many moments a healthy holder may have got ahead. After a long turn of the run's loop, its reports are seconds old. */
    private static final int LEVEL = 16;

    /** How long a run that has lost its switch waits for a holder that doesn't get on toward that version. */
    private static final int AHEAD_PATIENCE = 1200;

    private static final int MAX_DOUBLINGS = 7;
    private static final int FORGIVEN_AFTER = 1200;

    private final long run;
    private final Backlog backlog;
    private long rank;
    private long now;
    private long watchingSince;
    private long lostAt = -TRUCE;
    private long mayBeAheadUntil;
    private int doublings;
    private boolean holderIsOverdue;

    /** For each lease that the run outranks, the version at which it first found a step being staged. */
    private final Map<FencingToken, Long> foundStaging = new HashMap<>();

    TakeoverPolicy(long run, Backlog backlog) {
        this.run = run;
        this.backlog = backlog;
    }

    long now() {
        return now;
    }

    long rank() {
        return rank;
    }

    void setRank(long newRank) {
        rank = newRank;
        foundStaging.clear();
    }

    void setHolderOverdue(boolean isOverdue) {
        holderIsOverdue = isOverdue;
    }

    /** Counts a tick. While the shard is silent no holder can make progress, so none is blamed for that time. */
    void tick(boolean hearingShard) {
        now++;
        if (!hearingShard) {
            watchingSince = now;
        }
        if (now - lostAt > FORGIVEN_AFTER) {
            doublings = 0;
        }
    }

    void onConnected() {
        watchingSince = now;
    }

    /** A run that is pre-empted before it finishes one step doubles its patience, so that some run's long step ends. */
    void onLost(boolean hadCommitted) {
        lostAt = now;
        doublings = hadCommitted ? 0 : Math.min(doublings + 1, MAX_DOUBLINGS);
    }

    /** The run has seen that its lease is gone, before any refusal. If it is slow, it must not take the lease back. */
    void onDisplaced() {
        lostAt = now;
    }

    /** The run has forgotten the steps before its switch, which were not the real ones. */
    void onSwitched() {
        mayBeAheadUntil = now + AHEAD_PATIENCE;
    }

    /** Whether the shard may still be older than the steps that the run has kept since its switch. */
    boolean mayBeAhead() {
        return now < mayBeAheadUntil;
    }

    /** The shard has come to a later version. */
    void onShardMoved() {
        mayBeAheadUntil = mayBeAhead() ? now + AHEAD_PATIENCE : 0;
    }

    void onLevel() {
        mayBeAheadUntil = 0;
    }

    /** What to claim now, beside what the run holds. */
    List<Command.Claim> claims(List<Cohort> cohorts, @Nullable Tenure tenure) {
        List<Command.Claim> rescues = new ArrayList<>();
        List<Command.Claim> handovers = new ArrayList<>();
        for (Cohort cohort : cohorts) {
            if (cohort.version() > backlog.head() || (tenure != null && cohort.isUnder(tenure.token()))) {
                continue;
            }
            Publishing.Holder holder = cohort.holder();
            long ahead = now - Math.max(watchingSince, aheadSince(cohort));
            long patience = (long) PATIENCE << doublings;
            if (holder == null) {
                if (rank > 0 || ahead > patience || (cohort.isDeserted() && canGoOnFrom(cohort))) {
                    rescues.add(new Command.Claim(cohort.views(), null, null));
                }
            } else if (holder.run() == run) {
                // The run's own lease, whose grant or sequel it lost track of.
                rescues.add(new Command.Claim(cohort.views(), holder.token(), null));
            } else if (Math.min(ahead, now - cohort.stillSince()) > patienceFor(cohort, patience)
                    || isOverdue(cohort)) {
                rescues.add(new Command.Claim(cohort.views(), holder.token(), holder.progress()));
            } else if (mayDisplace(cohort, holder, ahead)) {
                handovers.add(new Command.Claim(
                        cohort.views(), holder.token(), null, backlog.head() + LEVEL * backlog.stride()));
            }
        }
        // A lease starts from its oldest view, so views that are being served stay where they are until it is current.
        return rescues.isEmpty() ? handovers : rescues;
    }

    /** A holder that is at work on a long step is overtaken only by finishing that step first. */
    private long aheadSince(Cohort cohort) {
        Publishing.LongStep step = cohort.stepUnderWay(now);
        return backlog.aheadSince(step == null ? cohort.version() : step.to() - 1, step != null, now);
    }

    private boolean isOverdue(Cohort cohort) {
        return holderIsOverdue
                && cohort.next() == null
                && backlog.head() > cohort.version()
                && now - Math.max(watchingSince, cohort.stillSince()) > (long) OVERDUE_PATIENCE << doublings
                && canGoOnFrom(cohort);
    }

    boolean canGoOnFrom(Cohort cohort) {
        return !backlog.needsFill(cohort.version()) && !backlog.leapsOver(cohort.version());
    }

    /** A run that has leapt over the holder's version can't go on from it. Its claim only gets it rebuilt, so it is a last resort. */
    private long patienceFor(Cohort cohort, long usual) {
        return backlog.leapsOver(cohort.version()) ? Math.max(usual, TRUCE) : usual;
    }

    private boolean mayDisplace(Cohort cohort, Publishing.Holder holder, long ahead) {
        if (now - lostAt < TRUCE || backlog.leapsOver(cohort.version())) {
            return false;
        }
        // A holder that keeps up will soon pass the fill, and then the handover needs no replacement.
        boolean outranks = rank > holder.rank() && !backlog.needsFill(cohort.version());
        boolean isTooSlow = ahead > (long) LAG_TOLERANCE << doublings;
        if (!holder.staging()) {
            return outranks || isTooSlow;
        }
        // Streamed steps may follow each other with no gap, so a successor waits out only one.
        Publishing.LongStep step = cohort.stepUnderWay(now);
        return (outranks && foundStaging.computeIfAbsent(holder.token(), _ -> cohort.version()) < cohort.version())
                || (isTooSlow && step != null && step.late());
    }
}
