package io.freshet.source.voter;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.consensus.client.WriterLink;
import io.freshet.core.ClusterVersion;
import io.freshet.core.FreshPositions;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Link;
import io.freshet.source.Lives;
import io.freshet.source.log.Doubt;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.state.Database;
import io.freshet.source.wire.ProbeProtocol;
import io.freshet.source.wire.WitnessProtocol;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a source that may have forgotten commits from answering, and from using their positions again. Voters can't tell
 * that most of their folders are old, so after they have restarted the controller's bookmark decides. The doubt is logged,
 * since the group's own {@link ReplicatedGroup#memory} ends with its next command.
 *
 * <p>It also waits for every gateway. One that has seen more overrules the controller, and then only an operator lets the source go on.
 *
 * <p>If the controller is away, it takes requests once all replicas and all gateways vouch for the log, since then nothing is lost
 * that anybody has seen. A moment may still name more, so the new commits reach no replica until the controller has made its check.
 */
final class Continuity {
    private static final Logger LOG = LoggerFactory.getLogger(Continuity.class);

    /** As long as a writer waits for a leader. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** How long the controller has before the witnesses' word is taken. */
    private static final Duration HEAD_START = Duration.ofSeconds(1);

    /** How long an operator who accepts a loss waits for the gateways. One that tells of another later stops the source again. */
    private static final Duration LAST_CALL = Duration.ofSeconds(2);

    private static final Duration SETTLING_PERIOD = Duration.ofMillis(500);

    private final Env env;
    private final ReplicatedGroup<LogPoint> group;
    private final Database database;
    private final Proposer proposer;
    private final Feeds feeds;
    private final Testimonies gateways;
    private final long startNanos;

    /** Whether an earlier primary has ended a doubt. Its commits may be missing from a log that has none. */
    private final boolean hasServed;

    private final Timer settling;
    private final Set<Runnable> waiting = new LinkedHashSet<>();
    private Doubt doubt;

    /** As last proposed. Gateways are told only those that are committed. */
    private Lives lives;

    private @Nullable SqlError refusal;
    private Verdict controller = Verdict.AWAITED;
    private boolean tookWitnesses;
    private Timer lastCall = () -> {};

    /** How often the grounds for going on have changed, so that an entry which was proposed on earlier ones ends no doubt. */
    private long turns;

    private enum Verdict {
        AWAITED,
        CONTINUES,
        LACKS_A_MOMENT
    }

    /** Make it before anything else is proposed. */
    Continuity(Env env, ReplicatedGroup<LogPoint> group, Database database, Proposer proposer, Feeds feeds) {
        this.env = env;
        this.group = group;
        this.database = database;
        this.lives = database.lives();
        this.proposer = proposer;
        this.feeds = feeds;
        this.gateways = new Testimonies(env, group);
        this.startNanos = env.nanoTime();
        this.doubt = database.doubt();
        this.hasServed = doubt == Doubt.NONE && database.point().sequence() > 0;
        Doubt own = ownDoubt();
        if (own.compareTo(doubt) > 0) {
            doubt = own;
            proposer.propose(new LogEntry.Doubting(own));
        }
        if (isSure()) {
            feeds.endDoubt();
        } else if (database.hasUncheckedCommits()) {
            feeds.withhold();
        }
        if (doubt == Doubt.CONTRADICTED) {
            explain();
        }
        this.settling = env.every(SETTLING_PERIOD, () -> {
            gateways.review();
            askWitnesses();
            settle();
            losePatience();
        });
    }

    private Doubt ownDoubt() {
        if (group.memory().isSure()) {
            return Doubt.NONE;
        }
        return group.memory() == ReplicatedGroup.Memory.LOST && !isNew() ? Doubt.LOST : Doubt.UNPROVEN;
    }

    private boolean isNew() {
        return proposer.head() == LogPoint.origin(env.config()).head();
    }

    boolean isSure() {
        return doubt == Doubt.NONE;
    }

    boolean takesRequests() {
        return isSure() || doubt == Doubt.WITNESSED;
    }

    /** Why requests fail, once waiting for the doubt to end is no use. */
    @Nullable
    SqlError refusal() {
        return refusal;
    }

    /** Calls back once, when the doubt has lessened or there is a new {@link #refusal}. */
    void await(Runnable retry) {
        waiting.add(retry);
    }

    /**
     * Answers whether the log leads through the controller's bookmark. If it does, or the controller no longer needs it to,
     * the source goes on. A deposed primary gives no verdict against its log, since it can't commit one.
     */
    void check(@Nullable Bookmark bookmark, Consumer<Boolean> continues) {
        turns++;
        if (bookmark == null || group.continues(bookmark)) {
            controller = Verdict.CONTINUES;
            if (bookmark == null && isNew() && !hasServed && doubt == Doubt.UNPROVEN) {
                // It has never served, and a new cluster's gateways start last. A bookmark that was given up leaves a
                // worse doubt.
                gateways.waive();
            }
            continues.accept(true);
            if (doubt == Doubt.CONTRADICTED && refusal != null) {
                explain();
            }
            endDoubt();
        } else {
            controller = Verdict.LACKS_A_MOMENT;
            halt(doubt == Doubt.CONTRADICTED ? doubt : Doubt.LOST, () -> continues.accept(false));
        }
    }

    /** A deposed primary's bookmark could be older than what the gateway's last run saw. */
    Link.Listener<WitnessProtocol.Testimony> acceptWitness(Link<WitnessProtocol.Accepted> link) {
        return testimony -> {
            gateways.hear(link.peer(), testimony);
            if (doubt != Doubt.CONTRADICTED && gateways.showALoss(link.peer())) {
                halt(
                        Doubt.CONTRADICTED,
                        () -> LOG.error(
                                "This source lacks commits that {} has seen, and refuses requests.", link.peer()));
            }
            gateways.review();
            group.readBarrier(leads -> {
                if (leads && (isSure() || (takesRequests() && !gateways.showALoss()))) {
                    link.send(new WitnessProtocol.Accepted(
                            testimony.all(), group.bookmark(), database.lives().orNull(), testimony.round()));
                }
            });
        };
    }

    /** An operator gives up the commits that only gateways know of, silent ones too. Those that views have read are the controller's to give up. */
    void acceptLoss(Consumer<ProbeProtocol.LossAccepted> answer) {
        lastCall.cancel();
        lastCall = env.schedule(LAST_CALL, gateways::waive);
        gateways.await(() -> {
            if (doubt == Doubt.CONTRADICTED) {
                gateways.giveUp();
                halt(Doubt.LOST, () -> {
                    endDoubt();
                    answer.accept(new ProbeProtocol.LossAccepted(true, refusal));
                });
            } else {
                proposer.whenAcknowledged(() -> answer.accept(new ProbeProtocol.LossAccepted(false, refusal)));
            }
        });
    }

    /** Takes no more requests, and says why once that is committed. */
    private void halt(Doubt known, Runnable then) {
        turns++;
        doubt = known;
        proposer.proposeLast(new LogEntry.Doubting(known), () -> {
            if (!isSure()) {
                explain();
            }
            then.run();
        });
    }

    /** Goes on once the gateways have had their say, if nobody objects by then. */
    private void endDoubt() {
        if (isSure() || doubt == Doubt.CONTRADICTED || controller != Verdict.CONTINUES) {
            return;
        }
        refusal = null;
        long turn = ++turns;
        gateways.await(() -> {
            if (turn != turns) {
                return;
            }
            refusal = null;
            if (mayHaveBeenPutBack()) {
                changeLives(lives.renewedAt(proposer.head(), env.random()));
            }
            if (doubt == Doubt.LOST) {
                skipUsedPositions();
            }
            proposer.proposeLast(new LogEntry.Doubting(Doubt.NONE), () -> {
                if (turn == turns) {
                    feeds.endDoubt();
                    goOn(Doubt.NONE);
                }
            });
        });
    }

    /** Comes before each reply to a writer. A refusal rests on nothing. */
    void tellReached(WriterLink<?> writer) {
        if (takesRequests()) {
            Bookmark reached = group.bookmark();
            writer.tellReached(
                    reached.reign(), reached.index(), database.lives().present());
        }
    }

    void stop() {
        lastCall.cancel();
        settling.cancel();
        gateways.stop();
        waiting.clear();
    }

    private void skipUsedPositions() {
        long fresh = FreshPositions.after(proposer.head(), env.wallMicros());
        LOG.warn("This source may have lost commits after position {}. It goes on from {}.", proposer.head(), fresh);
        changeLives(lives.skipping(proposer.head(), fresh));
        proposer.skipTo(fresh);
    }

    /** Whether clients may know of commits that neither the log nor any gateway does. A log that skips uses no position again. */
    private boolean mayHaveBeenPutBack() {
        return doubt == Doubt.UNPROVEN && (hasServed || !isNew()) && !gateways.vouch();
    }

    private void changeLives(Lives changed) {
        if (ClusterVersion.spoken() >= Lives.SINCE) {
            lives = changed;
            proposer.proposeLast(new LogEntry.Doubting(doubt, changed), () -> {});
        }
    }

    /** On an idle source, voters that came back one after another would otherwise count as having come back together. */
    private void settle() {
        if (mayRepeatItself() && group.memory() == ReplicatedGroup.Memory.UNBROKEN) {
            proposer.proposeLast(new LogEntry.Doubting(doubt), () -> {});
        }
    }

    /** While the controller's check is on its way, what is logged behind it must not take it back. */
    private boolean mayRepeatItself() {
        return isSure() || (doubt == Doubt.WITNESSED && controller == Verdict.AWAITED);
    }

    private void askWitnesses() {
        if (doubt != Doubt.UNPROVEN
                || controller != Verdict.AWAITED
                || tookWitnesses
                || env.nanoTime() - startNanos < HEAD_START.toNanos()
                || !gateways.vouch()
                || !feeds.isWitnessed()) {
            return;
        }
        LOG.info("The controller is away, and the witnesses know of no lost commit. This source takes requests again.");
        tookWitnesses = true;
        feeds.withhold();
        long turn = turns;
        proposer.proposeLast(new LogEntry.Doubting(Doubt.WITNESSED), () -> {
            if (turn == turns) {
                goOn(Doubt.WITNESSED);
            }
        });
    }

    private void goOn(Doubt left) {
        doubt = left;
        refusal = null;
        release();
    }

    private void losePatience() {
        boolean awaitsGateways = controller == Verdict.CONTINUES && doubt != Doubt.CONTRADICTED;
        if (!takesRequests()
                && (refusal == null || awaitsGateways)
                && env.nanoTime() - startNanos >= PATIENCE.toNanos()) {
            explain();
        }
    }

    private void explain() {
        if (controller == Verdict.LACKS_A_MOMENT) {
            refuse(
                    "has lost commits that views have read",
                    "Put back its voters' folders, restore a backup, or DROP MATERIALIZED VIEW each view that reads it. Its tables can't be dropped before that.");
        } else if (doubt == Doubt.CONTRADICTED) {
            refuse(
                    "has lost commits that a gateway has seen",
                    "Put back its voters' folders, restore a backup, or go on without those commits: freshet accept-loss "
                            + env.self().source());
        } else if (controller == Verdict.AWAITED) {
            refuse(
                    "waits for the controller",
                    "Most of its voters have restarted, and its replicas and the gateways can't vouch that their disks forgot nothing.");
        } else if (!gateways.silent().isEmpty()) {
            String silent = String.join(", ", gateways.silent());
            if (refusal == null) {
                LOG.warn("This source takes no requests until it has heard from {}.", silent);
            }
            refuse(
                    "waits for " + silent,
                    "Most of its voters have restarted, and a gateway may know of commits that their disks forgot. Bring it back, drain it"
                            + " with --stopped, or do without its word: freshet accept-loss "
                            + env.self().source());
        }
    }

    private void refuse(String trouble, String detail) {
        refusal = new SqlError(
                SqlState.CANNOT_CONNECT_NOW, "source \"" + env.self().source() + "\" " + trouble, detail);
        release();
    }

    private void release() {
        List<Runnable> due = List.copyOf(waiting);
        waiting.clear();
        due.forEach(Runnable::run);
    }
}
