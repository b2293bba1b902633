package io.freshet.store.serve;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Link;
import io.freshet.runtime.net.Outcome;
import io.freshet.store.RestoreMarks;
import io.freshet.store.ViewStatus;
import io.freshet.store.protocol.Administration;
import io.freshet.store.protocol.Command;
import io.freshet.store.protocol.Feed;
import io.freshet.store.protocol.FencingToken;
import io.freshet.store.protocol.LogEntry;
import io.freshet.store.protocol.Publishing;
import io.freshet.store.protocol.Result;
import io.freshet.store.shard.AppliedStep;
import io.freshet.store.shard.DifferenceKeeper;
import io.freshet.store.shard.Lease;
import io.freshet.store.shard.Shard;
import io.freshet.store.shard.ShardListener;
import io.freshet.store.shard.StoredView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One term in which this voter leads its shard: its sessions, and the timers that only a leader runs. */
public final class Leadership implements ShardListener {
    private static final Duration TICK = Duration.ofMillis(100);

    /** A standby knows of its holder only by the reports. */
    private static final Duration REPORT_PERIOD = Duration.ofMillis(50);

    private final Env env;
    private final ReplicatedGroup<Result> group;
    private final Shard shard;
    private final Audit audit;
    private final Room room;

    private final LeaseExpiry expiry;
    private final ForkWatch forks;
    private final PieceGate gate = new PieceGate();
    private final StoppedViews stoppedViews;
    private final Set<PublisherSession> publishers = new LinkedHashSet<>();
    private final Set<FeedSession> feeds = new LinkedHashSet<>();
    private final Set<ControlSession> controllers = new LinkedHashSet<>();
    private final List<String> restoreMarks;
    private final List<Link<?>> awaitingReopen = new ArrayList<>();
    private final Map<FencingToken, Publishing.LongStep> longSteps = new HashMap<>();
    private final Timer ticker;
    private final Timer reporter;

    /** The doubt that this term begins with, until it has been applied. */
    private Command.@Nullable Doubt proposedDoubt;

    private boolean regroupPending;

    /** Serves publishers and mirrors once the shard has been reopened after the restores that left these marks. */
    public Leadership(
            Env env, ReplicatedGroup<Result> group, Shard shard, DifferenceKeeper keeper, List<String> restoreMarks) {
        this.restoreMarks = new ArrayList<>(restoreMarks);
        this.env = env;
        this.group = group;
        this.shard = shard;
        this.audit = new Audit(env.metrics());

        this.room = new Room(env, group, shard);
        this.expiry = new LeaseExpiry(env, shard, command -> propose(command, _ -> {}));
        this.forks = new ForkWatch(env, shard.forks(), keeper, feeds, this::report);
        this.stoppedViews = new StoppedViews(group, shard, this::propose);
        this.ticker = env.every(TICK, this::tick);
        this.reporter = env.every(REPORT_PERIOD, this::report);
        if (!group.memory().isSure()) {
            // It is the term's first command, since any command makes the voters forget that they have restarted.
            proposedDoubt =
                    new Command.Doubt(group.bookmark(), shard.directory().catalogVersion());
            propose(proposedDoubt, _ -> {
                proposedDoubt = null;
                controllers.forEach(ControlSession::tellOfDoubt);
            });
        }
        if (group.memory() == ReplicatedGroup.Memory.LOST) {
            // The controller's bookmark may be a few steps behind what readers have seen.
            this.restoreMarks.add(RestoreMarks.ofLoss(group.bookmark()));
        }
    }

    /** The term is over. The group closes the sessions. */
    public void end() {
        ticker.cancel();
        reporter.cancel();
        forks.close();
    }

    public Link.Listener<Publishing.Request> acceptPublisher(Link<Publishing.Reply> link) {
        if (isSealed()) {
            return parkUntilReopened(link);
        }
        PublisherSession session = new PublisherSession(this, link, audit, room, publishers::remove);
        publishers.add(session);
        confirm(link, session::begin);
        return session;
    }

    public Link.Listener<Feed.Request> acceptMirror(Link<Feed.Event> link) {
        if (isSealed()) {
            return parkUntilReopened(link);
        }
        FeedSession session = new FeedSession(env, this, link, feeds::remove);
        feeds.add(session);
        confirm(link, session::begin);
        return session;
    }

    public Link.Listener<Administration.Order> acceptController(Link<Administration.Notice> link) {
        ControlSession session = new ControlSession(this, link);
        controllers.add(session);
        return session;
    }

    public Administration.Description describe() {
        return new Administration.Description(shard.directory().all().stream()
                .filter(view -> !shard.directory().isArriving(view))
                .map(this::status)
                .toList());
    }

    @Override
    public void onStep(AppliedStep step) {
        feeds.forEach(feed -> feed.onStep(step));
    }

    @Override
    public void onFork(ForkEvent event, Collection<StoredView> views) {
        audit.noteFork(event);
        views.forEach(view -> onForkGrown(view.id()));
    }

    /** The difference of the view's fork has new parts. */
    public void onForkGrown(long view) {
        feeds.forEach(feed -> feed.onForkChanged(view));
    }

    @Override
    public void onStaged(Collection<StoredView> views) {
        feeds.forEach(feed -> feed.onStaged(views));
    }

    @Override
    public void onRegrouped(Collection<StoredView> views) {
        feeds.forEach(feed -> feed.onRegrouped(views));
        publishers.forEach(PublisherSession::onRegrouped);
        if (!regroupPending) {
            regroupPending = true;
            env.execute(() -> {
                regroupPending = false;
                publishers.forEach(PublisherSession::report);
            });
        }
    }

    public PieceGate gate() {
        return gate;
    }

    boolean isForked(Command.Leased command) {
        return shard.forks().find(command.token()) != null;
    }

    /** A big step or a fork waits for its drafts to spill, before the voter would stop applying anything for that. */
    boolean hasMemoryForPieces() {
        return group.storage().hasRoomToSpare();
    }

    ForkWatch forks() {
        return forks;
    }

    private void report() {
        List.copyOf(publishers).forEach(PublisherSession::report);
    }

    void announce(Publishing.Announce step) {
        longSteps.compute(
                step.token(),
                (_, last) -> new Publishing.LongStep(
                        step.from(), step.to(), step.late(), last == null ? 1 : last.announcements() + 1));
    }

    Publishing.Standing standing(StoredView view) {
        Lease lease = view.lease();
        Publishing.LongStep step = lease == null ? null : longSteps.get(lease.token());
        return new Publishing.Standing(
                view.version(),
                lease == null ? null : lease.holder(),
                step != null && step.from() == view.version() ? step : null);
    }

    Shard shard() {
        return shard;
    }

    /** Runs {@code applied} if the command is applied in this term. Otherwise the term, and every session, is ending. */
    void propose(Command command, Consumer<Result> applied) {
        group.propose(LogEntry.encode(command), outcome -> {
            if (outcome instanceof Outcome.Done<Result>(Result result)) {
                applied.accept(result);
            }
        });
    }

    /** Runs {@code confirmed} once a quorum has confirmed this leader, if the session is still open. */
    void confirm(Link<?> link, Runnable confirmed) {
        group.readBarrier(leading -> {
            if (!link.isOpen()) {
                return;
            }
            if (leading) {
                confirmed.run();
            } else {
                link.close();
            }
        });
    }

    /** A shard that has forgotten part of its log is like one that was restored, whatever its folders say. */
    void recall(@Nullable Bookmark known, Link<Administration.Notice> controller) {
        if (known != null && !group.continues(known)) {
            restoreMarks.add(RestoreMarks.ofLoss(known));
        }
        if (!shard.isOpenAfter(restoreMarks)) {
            List.copyOf(publishers).forEach(PublisherSession::close);
            List.copyOf(feeds).forEach(FeedSession::close);
            controller.send(new Administration.AwaitingReopen(List.copyOf(restoreMarks)));
        }
    }

    void releaseThoseAwaitingReopen() {
        awaitingReopen.forEach(Link::close);
        awaitingReopen.clear();
    }

    boolean isSealed() {
        return proposedDoubt != null || shard.doubt() != null || !shard.isOpenAfter(restoreMarks);
    }

    Command.@Nullable Doubt doubtToAnswer() {
        return proposedDoubt == null && shard.isOpenAfter(restoreMarks) ? shard.doubt() : null;
    }

    StoppedViews stoppedViews() {
        return stoppedViews;
    }

    /** Ignores the peer, whose session is closed when the shard opens, so that it starts afresh. */
    private <T> Link.Listener<T> parkUntilReopened(Link<?> link) {
        awaitingReopen.removeIf(held -> !held.isOpen());
        awaitingReopen.add(link);
        return _ -> {};
    }

    private void tick() {
        publishers.removeIf(session -> !session.isOpen());
        feeds.removeIf(session -> !session.isOpen());
        longSteps.keySet().removeIf(token -> !shard.leases().isCurrent(token));
        gate.wake();
        forks.forgetEnded();
        // Parts that were too many to be added up, and those of a holder's big step, come unannounced.
        shard.forks().all().forEach(fork -> fork.views().forEach(view -> onForkGrown(view.id())));
        List.copyOf(feeds).forEach(FeedSession::retryStalled);
        controllers.removeIf(session -> !session.isOpen());
        if (!isSealed()) {
            expiry.check();
            stoppedViews.park();
            controllers.forEach(session -> session.tellOf(group.bookmark()));
        }
    }

    private ViewStatus status(StoredView view) {
        Lease lease = view.lease();
        Moment published = isSealed() ? null : shard.published(view);
        return new ViewStatus(
                view.id(),
                published,
                lease == null ? null : lease.holder().run(),
                shard.directory().isClosed(view.id()),
                shard.directory().isFrozen(view.id()),
                view.digest().errors() > 0,
                published != null && shard.directory().hasOnlyRowsAt(view, published.frontier()) ? view.digest() : null,
                view.size());
    }
}
