package io.freshet.mirror.delivery;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Past;
import io.freshet.mirror.follow.Request;
import io.freshet.mirror.follow.ShardFeed;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One subscription. The methods of {@link Subscription} are for the reader's thread, and the rest for the loop. */
public final class Subscriber implements Subscription, Request {
    /** A stream whose frontier stands still repeats it, so that its reader can tell it from a dead gateway's. */
    private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

    /** Checks are put off to multiples of up to this, about 17 ms, so that one wake-up serves many subscribers. */
    private static final long CHECK_GRID_NANOS = 1 << 24;

    private static final String AMBIGUOUS =
            "an earlier view of that name may have published it, or the view's rows were corrected since";

    private final Env env;
    private final SubscriptionRequest request;
    private final Function<ViewRef, ShardFeed> feeds;
    private final Mailbox mailbox;
    private final FanOut fanOut;
    private final long intervalNanos;

    /** The one that it follows now, which changes when the view is replaced. */
    private ViewDef definition;

    private @Nullable Handover handover;
    private @Nullable Filter filter;
    private volatile @Nullable FollowedView view;
    private @Nullable Audience audience;
    private @Nullable Topic topic;

    /** Its audience, while it has been offered every step that that has published. */
    private volatile @Nullable Audience inStepWith;

    /** How far the slow lane has served it, if it is there. */
    private volatile @Nullable Moment slowedAt;

    private @Nullable Replay replay;
    private @Nullable Moment sent;
    private long sentNanos;
    private @Nullable Timer timer;
    /** Whether it comes from another mirror, and has yet to join an audience here. */
    private boolean isArriving;

    private volatile boolean canMove = true;
    private boolean wasParked;
    private boolean due;
    private boolean ended;
    private volatile boolean closed;

    /**
     * A subscription that has yet to {@link #start}. {@code feeds} is asked on the loop.
     *
     * @param had how far another mirror has served it, or null
     */
    public Subscriber(
            Env env,
            SubscriptionRequest request,
            @Nullable Moment had,
            Function<ViewRef, ShardFeed> feeds,
            Backlog backlog,
            FanOut fanOut,
            Runnable onReady) {
        this.env = env;
        this.request = request;
        this.feeds = feeds;
        this.fanOut = fanOut;
        this.definition = request.view();
        this.sent = had;
        this.isArriving = had != null;
        this.mailbox = new Mailbox(backlog, !needsEveryStep(), onReady, () -> env.execute(this::start));
        this.intervalNanos = request.progressInterval().toNanos();
    }

    /** Whether another mirror could carry it on from the updates so far. Any thread may ask. */
    public boolean canMove() {
        return canMove;
    }

    /** Asks to join the view's audience, at first or after falling behind. */
    public void start() {
        try {
            if (!ended && (replay == null || replay.sendSome())) {
                replay = null;
                ViewRef ref = ViewRef.of(definition);
                view = feeds.apply(ref).submit(ref, filter().keyColumns(), this);
            }
        } catch (SqlException e) {
            fail(e.error());
        }
    }

    @Override
    public @Nullable Update poll() {
        return mailbox.poll();
    }

    @Override
    public @Nullable Moment latest() {
        FollowedView followed = view;
        Moment slowed = slowedAt;
        return slowed != null || followed == null ? slowed : followed.moment();
    }

    @Override
    public @Nullable Moment reached() {
        // In this order, whatever a step up to that moment did has been seen.
        Audience joined = inStepWith;
        Moment published = joined == null || takesMergedSteps() ? null : joined.published();
        return joined != null && joined.equals(inStepWith) && mailbox.isEmpty() ? published : null;
    }

    @Override
    public boolean isSlowed() {
        return slowedAt != null;
    }

    @Override
    public void close() {
        closed = true;
        env.execute(() -> {
            stop();
            mailbox.discard();
        });
    }

    @Override
    public boolean attempt(FollowedView followed, Moment moment) {
        if (followed.isClosed()) {
            return handOver(followed, moment);
        }
        if (!definition.isShownAt(moment)) {
            return false;
        }
        Frontier after = frontier();
        if (handover == null && after != null && !mayResume(followed, moment, after)) {
            return true;
        }
        if (!moment.frontier().covers(request.atLeast())) {
            return false;
        }
        if (handover != null && needsEveryStep()) {
            refuse(after, "the view has been replaced, so there are no single steps from there");
            return true;
        }
        if (after == null || handover != null) {
            return begin(followed, moment);
        }
        if (needsEveryStep()) {
            return resume(followed, after, _ -> replay(followed, moment, after));
        }
        return resume(followed, after, changes -> {
            Query first = new Query(filter(), changes.plus(followed.contents().errors()), Changes.NONE);
            // Only once, since one who needs older steps fetched again may never come back between two passes.
            wasParked = !wasParked && audienceOf(followed).parksResuming(this, first);
            if (!wasParked) {
                join(followed, moment, definition.id(), () -> first);
            }
        });
    }

    @Override
    public boolean leaves(Catalog catalog) {
        ViewDef present = catalog.successor(definition).orElse(definition);
        Frontier after = frontier();
        if (!present.columns().equals(definition.columns())) {
            fail(new SqlError(
                    after == null ? SqlState.UNDEFINED_TABLE : SqlState.SNAPSHOT_TOO_OLD,
                    "view \"" + definition.name()
                            + "\" has been replaced by one with other columns: subscribe afresh"));
            return true;
        }
        ViewDef next = present;
        if (after != null && handover == null) {
            next = sent == null ? Handover.publisherOf(after, present, catalog) : definition;
        }
        if (isArriving && sent != null && handover == null) {
            next = catalog.definitionAt(present, sent.seq());
            if (!next.isShownAt(sent)) {
                refuse(after, "it belongs to an earlier definition, which is no longer kept");
                return true;
            }
        }
        if (next.id() == definition.id()) {
            return false;
        }
        definition = next;
        rejoin();
        return true;
    }

    @Override
    public SqlState whenOutlived() {
        return frontier() == null ? SqlState.UNDEFINED_TABLE : SqlState.SNAPSHOT_TOO_OLD;
    }

    /** Leaves the audience, if it is in one, and asks to join again. */
    void rejoin() {
        leave();
        env.execute(this::start);
    }

    /** The frontier of the rows that the client has, if it has any. */
    private @Nullable Frontier frontier() {
        return sent == null ? request.after() : sent.frontier();
    }

    /** Notes what the client has of a closed definition, and goes on to the successor if that is known yet. */
    private boolean handOver(FollowedView closed, Moment moment) {
        Frontier after = frontier();
        if (handover == null && after != null && isOwn(after, closed.catalog()) && mayResume(closed, moment, after)) {
            var _ = resume(closed, after, later -> handover = Handover.of(closed, filter(), later));
        }
        return ended || leaves(closed.catalog());
    }

    /** Until the catalog says where the switch was, a client's frontier may be either definition's. */
    private boolean isOwn(Frontier after, Catalog catalog) {
        return sent != null
                || catalog.successor(definition)
                        .filter(present ->
                                Handover.publisherOf(after, present, catalog).id() == definition.id())
                        .isPresent();
    }

    @Override
    public boolean isAbandoned() {
        return ended;
    }

    @Override
    public void fail(SqlError error) {
        stop();
        mailbox.end(error);
    }

    /** Whether its reader has gone. Any thread may ask. */
    boolean isClosed() {
        return closed;
    }

    Filter filter() {
        if (filter == null) {
            filter = Filter.compile(request.view(), request.filter());
        }
        return filter;
    }

    boolean hasReached(Moment moment) {
        return sent != null && sent.seq() >= moment.seq();
    }

    void setTopic(Topic joined) {
        topic = joined;
    }

    void slowDown() {
        inStepWith = null;
        slowedAt = sent;
    }

    /** Takes what a round of the slow lane has found, which may be nothing. */
    void catchUp(Mailbox.@Nullable Entry update, Moment moment) {
        if (needsEveryStep()) {
            rejoin();
            return;
        }
        slowedAt = moment;
        if (update != null || request.steps() == SubscriptionRequest.Steps.TRACKED) {
            send(update != null ? update : Mailbox.Entry.of(new Update(moment, List.of())), moment, env.nanoTime());
        }
    }

    /** The view has jumped to a snapshot. */
    void onStepsLost() {
        if (needsEveryStep()) {
            refuse(frontier(), "the steps since then are no longer kept");
        }
    }

    /** No step up to this moment has changed its rows. */
    void skipTo(Moment moment) {
        sent = moment;
    }

    boolean takesMergedSteps() {
        return request.steps() == SubscriptionRequest.Steps.MERGED;
    }

    private boolean needsEveryStep() {
        return request.steps() == SubscriptionRequest.Steps.EVERY;
    }

    private void replay(FollowedView followed, Moment moment, Frontier after) {
        List<Past.Step> steps = followed.stepsSince(after);
        if (steps == null) {
            refuse(after, "there is no room for all the steps since then");
            return;
        }
        replay = new Replay(env, this, steps);
        if (replay.sendSome()) {
            replay = null;
            skipTo(moment);
            join(
                    followed,
                    moment,
                    definition.id(),
                    () -> new Query(filter(), followed.contents().errors(), Changes.NONE));
        }
    }

    /** Returns false if its mailbox is full. It has then left its audience, and starts again once that has been emptied. */
    boolean send(Mailbox.Entry update, Moment moment, long nowNanos) {
        if (!mailbox.offer(update)) {
            leave();
            return false;
        }
        handover = null;
        sent = moment;
        sentNanos = nowNanos;
        if (due && intervalNanos > 0 && audience != null) {
            due = false;
            audience.setDue(this, false);
            checkAfter(intervalNanos);
        }
        return true;
    }

    boolean sendWhenComputed(Mailbox.Entry update, Moment moment) {
        boolean isTaken = send(update, moment, env.nanoTime());
        var _ = update.update().whenComplete((_, _) -> mailbox.signal());
        return isTaken;
    }

    private boolean begin(FollowedView followed, Moment moment) {
        if (!followed.prepare(filter())) {
            return false;
        }
        Handover had = handover;
        if (had == null && filter().keyColumns().isEmpty() && filter().hasResidual()) {
            Query first = followed.contents().query(request.filter(), filter());
            if (first != null && !audienceOf(followed).parks(this, first)) {
                join(followed, moment, definition.id(), () -> first);
            }
            return first != null;
        } else if (had == null) {
            join(
                    followed,
                    moment,
                    definition.id(),
                    () -> new Query(filter(), followed.contents().candidates(filter()), Changes.NONE));
        } else {
            join(followed, moment, had.definition(), () -> had.differenceTo(followed, filter()));
        }
        return true;
    }

    /** Passes on the changes since the frontier, or refuses. Returns false if they are still to be fetched. */
    private boolean resume(FollowedView followed, Frontier after, Consumer<Changes> then) {
        switch (followed.since(after)) {
            case Past.Recalling _ -> {
                return false;
            }
            case Past.Known(Changes changes) -> then.accept(changes);
            case Past.Unknown _ ->
                refuse(
                        after,
                        sent == null
                                ? "the view never published it, or its changes since then are no longer kept"
                                : "the subscriber has fallen behind the changes that are kept");
        }
        return true;
    }

    /** Whether the client's own frontier will do. If not, the subscription has been refused. */
    private boolean mayResume(FollowedView followed, Moment moment, Frontier after) {
        String refusal = sent == null
                ? whyNotResumable(followed, moment, after)
                : isArriving && followed.isAmbiguous(after) ? AMBIGUOUS : null;
        if (refusal != null) {
            refuse(after, refusal);
        }
        return refusal == null;
    }

    private @Nullable String whyNotResumable(FollowedView followed, Moment moment, Frontier after) {
        ViewDef.Switch since = definition.since();
        if (since != null && since.mayHaveEarlierRows(after)) {
            return Handover.isPublishedTwice(after, definition)
                    ? "it was published under two definitions of the view"
                    : "it belongs to an earlier definition, which had other columns or is no longer kept";
        }
        // An earlier release showed it, and this build may compute the same plan otherwise.
        if (followed.isAmbiguous(after) || (!definition.isOfThisDialect() && followed.wasRefilledAt(after))) {
            return AMBIGUOUS;
        }
        if (!after.sources().equals(moment.frontier().sources())) {
            return "the view's frontiers name the sources " + moment.frontier().sources();
        }
        // The view is confirmed to be as new as anything shown through any gateway.
        return moment.frontier().covers(after) ? null : "the view has not published it";
    }

    private void refuse(@Nullable Frontier after, String reason) {
        fail(new SqlError(
                SqlState.SNAPSHOT_TOO_OLD,
                "cannot resume view \"" + request.view().name() + "\" after \"" + after + "\": " + reason));
    }

    private Audience audienceOf(FollowedView followed) {
        return followed.watcher(Audience.class, of -> new Audience(env, of, fanOut));
    }

    private void join(FollowedView followed, Moment moment, long had, Supplier<Query> first) {
        Audience joined = audienceOf(followed);
        audience = joined;
        isArriving = false;
        canMove = !followed.isAmbiguous(moment.frontier());
        due = intervalNanos == 0;
        joined.setDue(this, due);
        checkAfter(due ? REPEAT_NANOS : intervalNanos);
        joined.join(this, new Audience.Start(filter(), had, frontier()), first, followed.shownNow(moment));
        inStepWith = audience;
    }

    /** Runs when the last line may have grown old. Sending a line doesn't touch the timer, so that it stays cheap. */
    private void checkProgress() {
        Moment moment = latest();
        if (audience == null || sent == null || moment == null) {
            return;
        }
        long now = env.nanoTime();
        long age = now - sentNanos;
        if (age < intervalNanos) {
            checkAfter(intervalNanos - age);
        } else if (topic != null && topic.isHolding()) {
            // A frontier now would lack rows, and they will come soon.
            checkAfter(REPEAT_NANOS / 4);
        } else if (!moment.frontier().equals(sent.frontier())
                || (age >= REPEAT_NANOS && audience.view().isCurrent())) {
            checkAfter(intervalNanos == 0 ? REPEAT_NANOS : intervalNanos);
            send(
                    isSlowed() ? Mailbox.Entry.of(new Update(moment, List.of())) : audience.quietUpdate(moment),
                    moment,
                    now);
        } else {
            due = true;
            audience.setDue(this, true);
            checkAfter(age < REPEAT_NANOS ? REPEAT_NANOS - age : REPEAT_NANOS / 4);
        }
    }

    private void checkAfter(long nanos) {
        cancelTimer();
        long grid = Math.clamp(Math.max(nanos, intervalNanos) / 32, 1, CHECK_GRID_NANOS);
        long wait = nanos + Math.floorMod(-(env.nanoTime() + nanos), Long.highestOneBit(grid));
        timer = env.schedule(Duration.ofNanos(wait), this::checkProgress);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void leave() {
        cancelTimer();
        inStepWith = null;
        slowedAt = null;
        if (audience != null && topic != null) {
            audience.leave(this, topic);
        }
        audience = null;
        topic = null;
    }

    private void stop() {
        ended = true;
        leave();
    }
}
