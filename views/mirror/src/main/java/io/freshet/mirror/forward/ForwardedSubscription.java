package io.freshet.mirror.forward;

import io.freshet.core.Moment;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.delivery.Mailbox;
import io.freshet.mirror.forward.ForwardedStream.Place;
import io.freshet.runtime.Env;
import org.jspecify.annotations.Nullable;

/** A subscription that an owner serves, until one declines it. The methods of {@link Subscription} are for the reader's thread. */
final class ForwardedSubscription implements Subscription {
    private final Env env;
    private final Forwarder forwarder;
    private final OwnMirror own;
    private final ForwardedStream.Leaders leaders;
    private final SubscriptionRequest request;
    private final Runnable onReady;
    private final Mailbox mailbox;
    private final long intervalNanos;

    /** The reader's rows are those of this place, once it has emptied the mailbox. */
    private @Nullable Place had;

    private long offeredNanos;
    private boolean closed;
    private volatile @Nullable ForwardedStream stream;
    private volatile @Nullable Subscription local;

    ForwardedSubscription(
            Forwarder forwarder,
            OwnMirror own,
            ForwardedStream.Leaders leaders,
            SubscriptionRequest request,
            Runnable onReady) {
        this.env = forwarder.env();
        this.forwarder = forwarder;
        this.own = own;
        this.leaders = leaders;
        this.request = request;
        this.onReady = onReady;
        this.mailbox = new Mailbox(own.mirror().backlog(), true, onReady, () -> env.execute(this::start));
        this.intervalNanos = request.progressInterval().toNanos();
    }

    /** Asks an owner, at first or after falling behind. */
    void start() {
        if (!closed) {
            ForwardedStream asked = new ForwardedStream(forwarder, own, leaders, request, had, this);
            stream = asked;
            forwarder.open(asked);
        }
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
        ForwardedStream asked = stream;
        return here != null || asked == null ? here : asked.latest();
    }

    @Override
    public @Nullable Moment reached() {
        Subscription sequel = local;
        if (sequel != null) {
            return mailbox.isEmpty() ? sequel.reached() : null;
        }
        // In this order, whatever a step up to that moment did has been seen.
        ForwardedStream asked = stream;
        Progress progress = asked == null ? null : asked.progress();
        Moment moment = progress == null ? null : progress.moment();
        return asked != null && progress != null && progress.equals(asked.progress()) && mailbox.isEmpty()
                ? moment
                : null;
    }

    @Override
    public boolean isSlowed() {
        Subscription sequel = local;
        return sequel != null && sequel.isSlowed();
    }

    @Override
    public void close() {
        env.execute(() -> {
            closed = true;
            ForwardedStream asked = stream;
            if (asked != null) {
                asked.remove(this);
            }
            mailbox.discard();
            Subscription sequel = local;
            if (sequel != null) {
                sequel.close();
            }
        });
    }

    /** Returns false if it has no room. It then leaves its stream, and asks again when its reader has caught up. */
    boolean take(Update update, Mailbox.Entry entry, Place reached) {
        if (!isEarlyFrontier(update)) {
            offeredNanos = env.nanoTime();
            if (!mailbox.offer(entry)) {
                return false;
            }
        }
        had = reached;
        return true;
    }

    void moveTo(ForwardedStream leader) {
        stream = leader;
    }

    /** Its reader may be waiting for {@link #reached}. */
    void onProgress() {
        onReady.run();
    }

    void onEnd(Forwarding.Ending ending) {
        if (ending instanceof Forwarding.Failed failed) {
            mailbox.end(failed.error());
        } else {
            own.whenCatalogReaches(had == null ? 0 : had.catalogVersion(), () -> env.execute(this::goOnHere));
        }
    }

    private boolean isEarlyFrontier(Update update) {
        ForwardedStream asked = stream;
        return asked != null
                && intervalNanos > asked.intervalNanos()
                && had != null
                && update.changes().isEmpty()
                && env.nanoTime() - offeredNanos < intervalNanos - asked.intervalNanos() / 2;
    }

    private void goOnHere() {
        if (!closed) {
            local = own.mirror()
                    .subscribe(
                            new SubscriptionRequest(
                                    ForwardedStream.definitionOf(request, had, own.catalog()),
                                    request.filter(),
                                    request.after(),
                                    request.atLeast(),
                                    request.progressInterval(),
                                    request.steps()),
                            had == null ? null : had.moment(),
                            onReady);
            // The reader may have been woken, and have looked, before it could find the sequel.
            onReady.run();
        }
    }
}
