package io.freshet.mirror.delivery;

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
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Past;
import io.freshet.mirror.follow.Request;
import io.freshet.mirror.follow.ShardFeed;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One subscription. The methods of {@link Subscription} are for the reader's thread, and the rest for the loop. */
public final class Subscriber implements Subscription, Request {
    /** A stream whose frontier stands still repeats it, so that its reader can tell it from a dead gateway's. */
    private static final long REPEAT_NANOS = Duration.ofSeconds(1).toNanos();

    private final Env env;
    private final SubscriptionRequest request;
    private final Supplier<ShardFeed> feed;
    private final Mailbox mailbox;
    private final long intervalNanos;
    private @Nullable Filter filter;
    private volatile @Nullable FollowedView view;
    private @Nullable Audience audience;
    private @Nullable Moment sent;
    private long sentNanos;
    private @Nullable Timer timer;
    private boolean due;
    private boolean ended;

    /** A subscription that has yet to {@link #start}. {@code feed} is asked on the loop. */
    public Subscriber(
            Env env, SubscriptionRequest request, Supplier<ShardFeed> feed, Backlog backlog, Runnable onReady) {
        this.env = env;
        this.request = request;
        this.feed = feed;
        this.mailbox = new Mailbox(backlog, onReady, () -> env.execute(this::start));
        this.intervalNanos = request.progressInterval().toNanos();
    }

    /** Asks to join the view's audience, at first or after falling behind. */
    public void start() {
        try {
            if (!ended) {
                view = feed.get().submit(ViewRef.of(request.view()), filter().keyColumns(), this);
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
        return followed == null ? null : followed.moment();
    }

    @Override
    public void close() {
        env.execute(() -> {
            stop();
            mailbox.discard();
        });
    }

    @Override
    public boolean attempt(FollowedView followed, Moment moment) {
        Frontier after = sent == null ? request.after() : sent.frontier();
        String refusal = after == null || sent != null ? null : whyNotResumable(followed, moment, after);
        if (refusal != null) {
            refuse(after, refusal);
            return true;
        }
        if (!moment.frontier().covers(request.atLeast())) {
            return false;
        }
        return after == null ? begin(followed, moment) : resume(followed, moment, after);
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

    Filter filter() {
        if (filter == null) {
            filter = Filter.compile(request.view(), request.filter());
        }
        return filter;
    }

    boolean hasReached(Moment moment) {
        return sent != null && sent.seq() >= moment.seq();
    }

    void send(Mailbox.Entry update, Moment moment, long nowNanos) {
        if (!mailbox.offer(update)) {
            leave();
            return;
        }
        sent = moment;
        sentNanos = nowNanos;
        if (due && intervalNanos > 0 && audience != null) {
            due = false;
            audience.setDue(this, false);
            checkAfter(intervalNanos);
        }
    }

    void sendWhenComputed(Mailbox.Entry update, Moment moment) {
        send(update, moment, env.nanoTime());
        var _ = update.update().whenComplete((_, _) -> mailbox.signal());
    }

    private boolean begin(FollowedView followed, Moment moment) {
        if (!followed.prepare(filter())) {
            return false;
        }
        join(followed, moment, null, () -> followed.contents().candidates(filter()));
        return true;
    }

    private boolean resume(FollowedView followed, Moment moment, Frontier after) {
        switch (followed.since(after)) {
            case Past.Recalling _ -> {
                return false;
            }
            case Past.Known(Changes changes) ->
                join(
                        followed,
                        moment,
                        after,
                        () -> changes.plus(followed.contents().errors()));
            case Past.Unknown _ ->
                refuse(
                        after,
                        sent == null
                                ? "the view never published it, or its changes since then are no longer kept"
                                : "the subscriber has fallen behind the changes that are kept");
        }
        return true;
    }

    private static @Nullable String whyNotResumable(FollowedView followed, Moment moment, Frontier after) {
        if (followed.isAmbiguous(after)) {
            return "an earlier view of that name may have published it";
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

    private void join(FollowedView followed, Moment moment, @Nullable Frontier after, Supplier<Changes> changes) {
        Audience joined = followed.watcher(Audience.class, of -> new Audience(env, of));
        audience = joined;
        due = intervalNanos == 0;
        joined.setDue(this, due);
        checkAfter(due ? REPEAT_NANOS : intervalNanos);
        joined.join(this, after, changes, moment);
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
        } else if (!moment.frontier().equals(sent.frontier())
                || (age >= REPEAT_NANOS && audience.view().isCurrent())) {
            checkAfter(intervalNanos == 0 ? REPEAT_NANOS : intervalNanos);
            send(audience.quietUpdate(moment), moment, now);
        } else {
            due = true;
            audience.setDue(this, true);
            checkAfter(age < REPEAT_NANOS ? REPEAT_NANOS - age : REPEAT_NANOS / 4);
        }
    }

    private void checkAfter(long nanos) {
        cancelTimer();
        timer = env.schedule(Duration.ofNanos(nanos), this::checkProgress);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
    }

    private void leave() {
        cancelTimer();
        if (audience != null) {
            audience.leave(this);
            audience = null;
        }
    }

    private void stop() {
        ended = true;
        leave();
    }
}
