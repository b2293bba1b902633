package io.freshet.store.publish;

import io.freshet.core.Check;
import io.freshet.core.Moment;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.Result;
import io.freshet.store.publish.ForkStatus.Phase;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A run's fork at one shard. From when it is wanted until the version of the switch, the run's steps may not be the real ones, so they
 * must never be sent under an ordinary lease. The link's tenure is the fork's, and becomes an ordinary one if the switch wins.
 */
final class ShardFork {
    private static final Logger LOG = LoggerFactory.getLogger(ShardFork.class);

    /** How many ticks the shard may take to come to a version that the run can go on from. */
    private static final int MOST_PENDING_TICKS = 200;

    private final long run;
    private final int shard;
    private final ShardLink link;
    private final Backlog backlog;
    private final Standings standings;
    private final TakeoverPolicy policy;
    private final long wantedAt;
    private Phase phase = Phase.PENDING;
    private long[] versions = {};
    private long mirrored;

    /** The first version at which the run's state is the real one again, or 0 if that isn't known. */
    private long switchVersion;

    private boolean settling;
    private @Nullable Moment stored;
    private @Nullable String endReason;

    ShardFork(long run, int shard, ShardLink link, Backlog backlog, Standings standings, TakeoverPolicy policy) {
        this.run = run;
        this.shard = shard;
        this.link = link;
        this.backlog = backlog;
        this.standings = standings;
        this.policy = policy;
        this.wantedAt = policy.now();
    }

    /** Whether the run is still kept from ordinary leases. */
    boolean isUnderWay() {
        return phase != Phase.SWITCHED;
    }

    /** Whether the run's steps may differ from the real ones by now. */
    boolean hasDiverged() {
        return isUnderWay() && phase != Phase.PENDING;
    }

    ForkStatus status() {
        long forkedAt = versions.length == 0 ? 0 : versions[versions.length - 1];
        return new ForkStatus(phase, forkedAt, stored, mirrored, phase == Phase.ENDED ? endReason : null);
    }

    /** The next version at which a view was forked, once it has been granted. */
    long leapLimit(long from) {
        return Arrays.stream(versions)
                .filter(version -> version > from)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    void settle() {
        if (!settling) {
            settling = true;
            showLife();
        }
    }

    void switchAt(long version) {
        switchVersion = version;
    }

    void showLife() {
        Tenure tenure = link.tenure();
        if (isUnderWay() && tenure != null) {
            link.tell(new Publishing.Forking(tenure.token(), settling));
        }
    }

    /** A new leader sends the mirrors everything again. */
    void onConnected() {
        mirrored = 0;
    }

    void onReport(Publishing.@Nullable ForkStanding seen) {
        Tenure tenure = link.tenure();
        if (tenure != null && seen != null && seen.token().equals(tenure.token())) {
            mirrored = seen.mirrored();
        } else if (phase == Phase.FORKED && seen == null && !standings.views().isEmpty()) {
            end("shard " + shard + " has ended it");
        }
    }

    /** Returns whether it has dealt with the result. A grant, and a sign that the run's rows are wrong, concern the run too. */
    boolean onResult(Result result) {
        switch (result) {
            case Result.Granted grant -> {
                phase = Phase.FORKED;
                versions = Arrays.stream(grant.versions()).distinct().sorted().toArray();
                return false;
            }
            case Result.NegativeCount _, Result.OffSchedule _ -> {
                return false;
            }
            case Result.Applied _, Result.AlreadyApplied _ -> onApplied();
            case Result.Contested _ when phase == Phase.PENDING -> link.awaitReport();
            case Result.Contested _ -> end("the holder in shard " + shard + " has got there first");
            case Result.Fenced _, Result.OutOfOrder _ -> end("shard " + shard + " has ended it");
            case Result.NoRoom _ -> end("shard " + shard + " has no room for it");
            case Result.Unfit unfit -> end(unfit.reason());
        }
        return true;
    }

    /** Does whatever the latest event allows. */
    void advance() {
        Tenure tenure = link.tenure();
        if (switchVersion > 0 && backlog.head() >= switchVersion && phase != Phase.SWITCHING) {
            if (tenure != null && tenure.queued() == switchVersion) {
                tenure.queueSwitch(policy.rank());
                phase = Phase.SWITCHING;
            } else {
                end("it came too late");
                rejoin();
            }
        } else if (phase == Phase.PENDING) {
            ask();
        } else {
            backlog.forgetUpTo(tenure == null ? Long.MAX_VALUE : tenure.applied());
        }
    }

    /** Ends it, unless it is past the point of its switch. */
    void drop(String reason) {
        if (phase == Phase.PENDING || phase == Phase.FORKED) {
            end(reason);
        }
    }

    void end(String reason) {
        if (phase != Phase.ENDED) {
            LOG.info("The fork of run {} ends in shard {}: {}", run, shard, reason);
            phase = Phase.ENDED;
            endReason = reason;
            link.release();
        }
    }

    private void ask() {
        if (policy.now() - wantedAt > MOST_PENDING_TICKS) {
            end("shard " + shard + " has not come to a version that it can go on from");
        } else if (link.isInformed()
                && backlog.head() > 0
                && standings.isComplete()
                && !standings.views().isEmpty()) {
            backlog.trim(standings.oldestVersion());
            if (link.isWritable() && standings.cohorts().stream().allMatch(policy::canGoOnFrom)) {
                link.ask(new Command.Fork(run, standings.views().toLongArray()));
            }
        }
    }

    private void onApplied() {
        Tenure tenure = Check.notNull(link.tenure(), "the fork whose command was applied");
        if (tenure.acknowledge() instanceof Command.Switch) {
            LOG.info("Run {} has switched its fork in shard {} at version {}", run, shard, switchVersion);
            link.awaitReport();
            rejoin();
        }
        stored = tenure.appliedMoment();
    }

    /** Makes it an ordinary run again, which has only the steps after the switch. */
    private void rejoin() {
        backlog.forgetUpTo(switchVersion);
        policy.onSwitched();
        phase = Phase.SWITCHED;
    }
}
