package io.freshet.mirror.forward;

import io.freshet.core.Moment;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.delivery.Mailbox;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.store.ViewRef;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A subscription that an owner serves, until one declines it. The methods of {@link Subscription} are for the reader's thread. */
final class ForwardedSubscription implements Subscription, Call {
    /** An owner sends frontiers at least this often, so that there is always a kept one to go on from. */
    private static final long LONGEST_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

    private final Env env;
    private final Forwarder forwarder;
    private final OwnMirror own;
    private final LocalViews localViews;
    private final SubscriptionRequest request;
    private final Runnable onReady;
    private final Mailbox mailbox;
    private final long askedIntervalNanos;

    /** The reader's rows are those of this moment, once it has emptied the mailbox. */
    private @Nullable Moment had;

    /** From this version on, the catalog tells which definition that moment belongs to. */
    private long hadCatalogVersion;

    private long offeredNanos;
    private boolean closed;
    private volatile @Nullable Moment latest;
    private volatile @Nullable Subscription local;

    ForwardedSubscription(
            Forwarder forwarder, OwnMirror own, LocalViews localViews, SubscriptionRequest request, Runnable onReady) {
        this.env = forwarder.env();
        this.forwarder = forwarder;
        this.own = own;
        this.localViews = localViews;
        this.request = request;
        this.onReady = onReady;
        this.mailbox = new Mailbox(own.mirror().backlog(), true, onReady, () -> env.execute(this::ask));
        long interval = request.progressInterval().toNanos();
        this.askedIntervalNanos = interval / Math.max(1, Math.ceilDiv(interval, LONGEST_INTERVAL_NANOS));
    }

    void start() {
        localViews.countSubscribers(request.view(), request.filter(), 1);
        ask();
    }

    @Override
    public @Nullable Update poll() {
        // In this order, the mailbox already has all that it will ever get.
        Subscription sequel = local;
        Update update = mailbox.poll();
        return update != null || sequel == null ? update : sequel.poll();
    }

    @Override
    public @Nullable Moment latest() {
        Subscription sequel = local;
        Moment here = sequel == null ? null : sequel.latest();
        return here == null ? latest : here;
    }

    @Override
    public boolean isSlowed() {
        Subscription sequel = local;
        return sequel != null && sequel.isSlowed();
    }

    @Override
    public void close() {
        env.execute(() -> {
            if (!closed) {
                closed = true;
                localViews.countSubscribers(request.view(), request.filter(), -1);
                forwarder.close(this);
                mailbox.discard();
                Subscription sequel = local;
                if (sequel != null) {
                    sequel.close();
                }
            }
        });
    }

    @Override
    public ViewRef view() {
        return ViewRef.of(definition());
    }

    @Override
    public long catalogVersion() {
        return hadCatalogVersion;
    }

    @Override
    public Forwarding.Wish wish() {
        return new Forwarding.Subscribe(
                definition().id(), request.filter(), request.after(), request.atLeast(), askedIntervalNanos, had);
    }

    @Override
    public void onDelivery(Moment moment, @Nullable Update update, long ownersCatalogVersion) {
        Moment known = latest;
        if (known == null || moment.seq() > known.seq()) {
            latest = moment;
        }
        if (update == null) {
            return;
        }
        if (isEarlyFrontier(update) || offer(update)) {
            had = moment;
            hadCatalogVersion = ownersCatalogVersion;
        } else {
            forwarder.close(this);
        }
    }

    @Override
    public void onEnd(Forwarding.Ending ending) {
        if (ending instanceof Forwarding.Failed failed) {
            mailbox.end(failed.error());
        } else {
            own.whenCatalogReaches(hadCatalogVersion, () -> env.execute(this::goOnHere));
        }
    }

    private void ask() {
        if (!closed) {
            forwarder.open(this);
        }
    }

    private boolean offer(Update update) {
        offeredNanos = env.nanoTime();
        return mailbox.offer(Mailbox.Entry.of(update));
    }

    private boolean isEarlyFrontier(Update update) {
        long interval = request.progressInterval().toNanos();
        return interval > askedIntervalNanos
                && had != null
                && update.changes().isEmpty()
                && env.nanoTime() - offeredNanos < interval - askedIntervalNanos / 2;
    }

    /** The definition that it began with may have been replaced, and forgotten. */
    private ViewDef definition() {
        ViewDef first = request.view();
        return had == null
                ? first
                : own.catalog()
                        .successor(first)
                        .filter(next -> next.columns().equals(first.columns()))
                        .orElse(first);
    }

    private void goOnHere() {
        if (!closed) {
            local = own.mirror()
                    .subscribe(
                            new SubscriptionRequest(
                                    definition(),
                                    request.filter(),
                                    request.after(),
                                    request.atLeast(),
                                    request.progressInterval()),
                            had,
                            onReady);
            // The reader may have been woken, and have looked, before it could find the sequel.
            onReady.run();
        }
    }
}
