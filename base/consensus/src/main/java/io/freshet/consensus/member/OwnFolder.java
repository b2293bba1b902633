package io.freshet.consensus.member;

import io.freshet.consensus.member.HistoryAgreement.Verdict;
import io.freshet.consensus.storage.CheckpointLog;
import io.freshet.consensus.storage.Origin;
import io.freshet.consensus.storage.RaftLog;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Conversion;
import io.freshet.runtime.disk.DiskException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a member knows of its own folder: whose history it holds, and whether it is known to have lost some of it. */
final class OwnFolder {
    private static final Logger LOG = LoggerFactory.getLogger(OwnFolder.class);

    /** This file exists from when the folder is found empty or damaged until the member has caught up. */
    private static final String INCOMPLETE = "raft/incomplete";

    private final Env env;
    private final RaftLog ledger;
    private final CheckpointLog checkpoints;
    private final Seats seats;
    private final Roster roster;
    private Origin origin;
    private boolean incomplete;
    private boolean emptying;
    private boolean restarted = true;

    OwnFolder(Env env, RaftLog ledger, CheckpointLog checkpoints, Roster roster) {
        this.roster = roster;
        this.env = env;
        this.ledger = ledger;
        this.checkpoints = checkpoints;
        this.seats = new Seats(env);
        Origin found = Origin.load(env);
        this.origin = Conversion.undecided(env.disk())
                .map(format -> found.readAs(format, env.disk()))
                .orElse(found);
        this.incomplete = env.disk().exists(INCOMPLETE);
        roster.load(origin);
    }

    Seats seats() {
        return seats;
    }

    Origin origin() {
        return origin;
    }

    PeerMessage.Hello hello() {
        return new PeerMessage.Hello(origin, isEmpty(), restarted, seats.all(), roster.isGrown() ? true : null);
    }

    /** Whether it may be an old copy, since the member has yet to catch up with a group at work. */
    boolean isRestarted() {
        return restarted;
    }

    void noteAtWork() {
        restarted = false;
    }

    /** Whether it may lack commits that it once acknowledged, for all that it can tell. */
    boolean isIncomplete() {
        return incomplete || (origin.isBlank() && isEmpty());
    }

    boolean isBeingEmptied() {
        return emptying;
    }

    /** Call it once the contents are known to be of the group's history, and before they are read. */
    void confirmConversion() {
        Conversion.confirm(env.disk(), env.current().version());
    }

    void noteLoss() {
        env.disk().open(INCOMPLETE).close();
        incomplete = true;
    }

    void noteCaughtUp() {
        if (incomplete) {
            incomplete = false;
            ledger.whenDurable(() -> env.offload(() -> env.disk().delete(INCOMPLETE), () -> {}));
        }
    }

    /**
     * Acts on a verdict, and calls back if the folder then holds another history.
     *
     * @param isInUse whether the member has begun to read the folder
     */
    void obey(Verdict verdict, boolean isInUse, Runnable onJoined) {
        if (emptying) {
            return;
        }
        switch (verdict) {
            case Verdict.Stay _ -> {}
            case Verdict.Join(List<Long> history) -> join(history, onJoined);
            case Verdict.Outvoted(List<Long> history) -> {
                // Any other folder may have the only copy of some other cluster's data.
                boolean isOwnPast = origin.isBlank()
                        || env.self().role() == Role.STORE
                        || Conversion.undecided(env.disk())
                                .filter(format -> origin.isReadingOf(history, format))
                                .isPresent();
                if (isInUse || !isOwnPast) {
                    throw strangeness();
                }
                LOG.warn("This folder is from before a restore or an upgrade. Its contents will be fetched afresh.");
                emptying = true;
                checkpoints.erase(() -> ledger.erase(() -> {
                    emptying = false;
                    join(history, onJoined);
                }));
            }
        }
    }

    /** Stops the node, whose commits have parted from the other members'. A store's next start fetches theirs. */
    void disown() {
        if (env.self().role() == Role.STORE) {
            Origin.erase(env.disk());
        }
        throw strangeness();
    }

    private DiskException strangeness() {
        return new DiskException(
                "this folder holds another history than the other voters of "
                        + env.self().group()
                        + ", as that of another cluster or of a copy does: put the right one in its place, or an empty one",
                null);
    }

    private void join(List<Long> history, Runnable onJoined) {
        if (isEmpty()) {
            noteLoss();
            Conversion.abandon(env.disk());
        } else {
            // Or a restart would take the history that it joins for one of the earlier release.
            confirmConversion();
        }
        origin = origin.join(history, env.disk());
        roster.load(origin);
        onJoined.run();
    }

    private boolean isEmpty() {
        return ledger.isEmpty() && checkpoints.isEmpty();
    }
}
