package io.freshet.worker;

import io.freshet.controller.placement.Run;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.source.SourceChanges;
import io.freshet.store.publish.ForkStatus;
import io.freshet.store.publish.Publisher;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What range 0 does differently while its run is a shadow: its steps go to a fork of the views, they take a big transaction's
 * pieces before it commits, and the one with the seal switches the views over. No commit touches a row between its piece and the seal,
 * so from that step on the state is the real one.
 */
final class Shadow {
    private static final Logger LOG = LoggerFactory.getLogger(Shadow.class);

    /** Each step costs the shards' loops a little for every view, so while nobody waits there are few. */
    private static final Duration LEAP = Duration.ofMillis(200);

    private static final long LEVEL_MICROS = 300_000;

    /** A switch skips whatever the holder has yet to publish, so it waits this long for a moment that a reader was given. */
    private static final Duration READERS_PATIENCE = Duration.ofMillis(500);

    private final Env env;
    private final Run run;
    private final Publisher publisher;
    private final long beganNanos;
    private final Map<Milestone, Long> passed = new EnumMap<>(Milestone.class);
    private final NavigableSet<Long> awaited = new TreeSet<>();
    private long lastPieceAt = Long.MAX_VALUE;
    private long sealAt = Long.MAX_VALUE;
    private long lastBeforeSeal;
    private @Nullable Moment firstOfFrontier;
    private long sealReadNanos;
    private boolean hasBegun;
    private boolean isHurried;

    Shadow(Env env, Run run, Publisher publisher) {
        this.env = env;
        this.run = run;
        this.beganNanos = env.nanoTime();
        this.publisher = publisher;
        publisher.fork();
    }

    /** Whether a step from this version is to take pieces. The drafts must first have all that they were forked from. */
    boolean takesPieces(long from) {
        ForkStatus fork = publisher.forkStatus();
        return !hasReadSeal() && fork.phase() == ForkStatus.Phase.FORKED && from >= fork.forkedAt();
    }

    /** How long the next step has yet to wait, if the last was released so long ago. */
    Duration gapLeft(long sinceNanos) {
        return hasBegun && lastPieceAt == Long.MAX_VALUE && !isUrgent() ? LEAP.minusNanos(sinceNanos) : Duration.ZERO;
    }

    /** Takes each moment of the schedule in turn. A reader that was given one is content with any version that has its frontier. */
    void scheduled(Moment moment, boolean isAwaited) {
        if (firstOfFrontier == null || !firstOfFrontier.frontier().equals(moment.frontier())) {
            firstOfFrontier = moment;
        }
        if (isAwaited) {
            awaited.headSet(publisher.status().storeVersion()).clear();
            awaited.add(firstOfFrontier.seq());
        }
    }

    void piecesRead(Moment step, SourceChanges.Progress progress) {
        if (!hasBegun) {
            hasBegun = true;
            pass(Milestone.FORK);
        }
        if (progress.hasLastPiece() && lastPieceAt == Long.MAX_VALUE) {
            pass(Milestone.LAST_PIECE);
            lastPieceAt = step.seq();
            publisher.settleFork();
        }
        if (progress.isSealed() && !hasReadSeal()) {
            pass(Milestone.SEAL);
            sealAt = step.seq();
            sealReadNanos = env.nanoTime();
            publisher.switchAt(sealAt);
        }
        lastBeforeSeal = hasReadSeal() ? lastBeforeSeal : step.seq();
    }

    /** Whether this step has the seal, and is to wait for the holder to publish a moment before it. */
    boolean holdsBack(Moment step) {
        Long last = step.seq() == sealAt ? awaited.floor(lastBeforeSeal) : null;
        return last != null
                && publisher.status().storeVersion() < last
                && env.nanoTime() - sealReadNanos < READERS_PATIENCE.toNanos();
    }

    void hurry() {
        isHurried = true;
    }

    /** Whether the seal may come at any time, so that its steps must be as prompt as a holder's. */
    boolean isUrgent() {
        Moment stored = publisher.forkStatus().stored();
        return isHurried || hasReadSeal() || (stored != null && stored.seq() >= lastPieceAt);
    }

    /** Whether the drafts are close to the end of the schedule, or no further from it than the views themselves. */
    boolean isLevel(Moment scheduled) {
        Moment stored = publisher.forkStatus().stored();
        return stored != null
                && (scheduled.tickMicros() - stored.tickMicros() <= LEVEL_MICROS
                        || stored.seq() >= publisher.status().storeVersion());
    }

    long mirrored() {
        return publisher.forkStatus().mirrored();
    }

    /** Whether every range has delivered the seal once they have all delivered this version, and the stores have decided the switch. */
    boolean isOver(long computed) {
        ForkStatus.Phase phase = publisher.forkStatus().phase();
        return computed >= sealAt && phase != ForkStatus.Phase.SWITCHING && phase != ForkStatus.Phase.FORKED;
    }

    /** Why going on is useless, if it is. */
    @Nullable
    String endReason() {
        ForkStatus fork = publisher.forkStatus();
        return fork.phase() == ForkStatus.Phase.ENDED && !hasReadSeal()
                ? "its fork has ended: " + fork.endReason()
                : null;
    }

    /** The run goes on as any other. */
    void end() {
        if (publisher.status().leased() > 0) {
            pass(Milestone.SWITCH);
        }
        LOG.info("Run {} has computed {} ahead. Milliseconds from its start: {}", run.id(), run.prepares(), passed);
    }

    private void pass(Milestone milestone) {
        milestone.count(env);
        passed.put(milestone, (env.nanoTime() - beganNanos) / 1_000_000);
    }

    private boolean hasReadSeal() {
        return sealAt < Long.MAX_VALUE;
    }
}
