package io.freshet.gateway.subscribe;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.live.LiveQueries;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.Update;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/** The subscriptions of one loop. One timer watches the lag and the privileges of them all. */
public final class Feeds {
    private static final Duration LAG_CHECK_PERIOD = Duration.ofMillis(250);

    /** How long a new subscription waits for its first update, or its error, before the client is told it is running. */
    private static final Duration FIRST_UPDATE_GRACE = Duration.ofSeconds(1);

    private static final long MIN_SLICE_NANOS = 200_000;
    private static final long MAX_SLICE_NANOS = 10_000_000;
    /** Feeds that have waited for less than this give way to other work. */
    private static final long PATIENCE_NANOS = 80_000_000;

    private static final int PATIENT_SHARE = 4;

    private record Woken(Feed feed, long nanos) {}

    private final Cluster cluster;
    private final LiveQueries live;
    private final Queue<Woken> woken = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean delivering = new AtomicBoolean();
    private final Set<Feed> open = new LinkedHashSet<>();

    /** When the last slice ended with feeds still waiting, or 0 if it left none. */
    private long yieldedAt;

    public Feeds(Cluster cluster, LiveQueries live) {
        this.live = live;
        this.cluster = cluster;
        Env env = cluster.env();
        env.execute(() -> env.every(LAG_CHECK_PERIOD, () -> List.copyOf(open).forEach(Feed::review)));
    }

    /**
     * Subscribes. A view that is gone, or a frontier that can't be resumed, nearly always fails the future, which lets
     * the caller refresh a stale catalog or choose an HTTP status. Otherwise the feed itself reports it.
     *
     * @param login throws if the catalog no longer lets the client in
     * @param onLag told once a second while the view is stalled and the client is waiting for it
     */
    public CompletableFuture<Feed> open(
            Job job, User user, Consumer<Catalog> login, FeedRequest request, Consumer<Lag> onLag) {
        Consumer<Catalog> permission = catalog -> {
            request.terms().check(catalog, user);
            login.accept(catalog);
        };
        Function<Runnable, Subscription> subscribe = onReady -> switch (request.source()) {
            case FeedRequest.Steps steps -> cluster.mirror().subscribe(steps.request(), onReady);
            case FeedRequest.Live queries -> live.open(queries.request(), onReady);
        };
        Feed feed = new Feed(cluster, user, permission, request, subscribe, onLag, this::wake, this::forget);
        open.add(feed);
        cluster.meters().subscriptions().incrementAndGet();
        CompletableFuture<Feed> opened = Futures.attempt(() -> feed.awaitFirst(job, FIRST_UPDATE_GRACE))
                .thenApply(_ -> {
                    SqlException failure = feed.failure();
                    if (failure != null) {
                        throw failure;
                    }
                    return feed;
                });
        return cluster.failingRows().name(job, user, request.views(), Futures.andFinally(opened, () -> {
            if (opened.isCompletedExceptionally()) {
                feed.close();
            }
        }));
    }

    /** Gives the first update of a subscription, however long that takes, and ends it. */
    public CompletableFuture<Update> first(Job job, User user, FeedRequest request) {
        return open(job, user, _ -> {}, request, _ -> {})
                .thenCompose(feed -> Futures.andFinally(Futures.attempt(() -> next(job, feed)), feed::close));
    }

    private static CompletableFuture<Update> next(Job job, Feed feed) {
        Update update = feed.poll();
        return update != null
                ? CompletableFuture.completedFuture(update)
                : feed.await(job).thenCompose(_ -> next(job, feed));
    }

    /** Has the loop attend to a feed soon. Any thread may call it. */
    private void wake(Feed feed) {
        woken.add(new Woken(feed, cluster.env().nanoTime()));
        if (!delivering.get() && delivering.compareAndSet(false, true)) {
            // The loop is woken once for a whole step, and not whenever it has caught up with the mirror.
            cluster.mirror().afterTurn(() -> cluster.env().execute(this::deliver));
        }
    }

    /**
     * A moment wakes thousands of feeds at once, and each costs a write to a socket. They wait in a queue of their own
     * and are served in short slices, so that commits and reads on the same loop don't wait behind them all.
     */
    private void deliver() {
        Env env = cluster.env();
        long start = env.nanoTime();
        long slice = sliceNanos(start);
        yieldedAt = 0;
        do {
            for (Woken next = woken.poll(); next != null; next = woken.poll()) {
                next.feed().wakeReader();
                if (env.nanoTime() - start > slice) {
                    yieldedAt = env.nanoTime();
                    env.schedule(Duration.ZERO, this::deliver);
                    return;
                }
            }
            delivering.set(false);
        } while (!woken.isEmpty() && delivering.compareAndSet(false, true));
    }

    /**
     * A busy loop gives the feeds a fifth of its time, since one that waits sends several moments in one write. Once
     * they have waited for long they get half, so that commits can't starve them.
     */
    private long sliceNanos(long now) {
        long otherWork = yieldedAt == 0 ? 0 : now - yieldedAt;
        Woken oldest = woken.peek();
        boolean overdue = oldest != null && now - oldest.nanos() > PATIENCE_NANOS;
        return Math.clamp(overdue ? otherWork : otherWork / PATIENT_SHARE, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
    }

    private void forget(Feed feed) {
        if (open.remove(feed)) {
            cluster.meters().subscriptions().decrementAndGet();
        }
    }
}
