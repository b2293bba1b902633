package io.freshet.mirror.forward;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.expr.Expr;
import io.freshet.expr.function.HostedCalls;
import io.freshet.mirror.LoopMirror;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.ViewRows;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.follow.Owners;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.store.ViewRef;
import io.freshet.store.ViewStatus;
import io.freshet.store.rows.Batches;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the views that this gateway owns from its own mirror, and the others through their owners. */
public final class ForwardingMirror implements Mirror {
    private final Env env;
    private final LoopMirror local;
    private final OwnMirror own;
    private final Forwarder forwarder;
    private final LocalViews localViews;
    private final ForwardedStream.Leaders leaders = new ForwardedStream.Leaders();

    private ForwardingMirror(Env node) {
        this.local = new LoopMirror(node);
        this.env = node.fork("forwarder");
        this.own = new OwnMirror(local);
        this.forwarder = new Forwarder(env, own);
        this.localViews = new LocalViews(env, local);
        Env answering = node.fork("owner");
        answering.execute(() -> {
            OwnerService.start(answering, own);
            env.execute(forwarder::start);
        });
    }

    /** Starts a mirror on loops of its own. Only a gateway's forwards. */
    public static Mirror start(Env env) {
        return env.self().role() == Role.GATEWAY ? new ForwardingMirror(env) : new LoopMirror(env);
    }

    @Override
    public CompletableFuture<ViewRows> read(
            ViewDef view, Expr filter, Wanted wanted, Frontier atLeast, @Nullable Env reader) {
        return isLocal(view, filter)
                ? local.read(view, filter, wanted, atLeast, reader)
                : forward(view, filter, wanted, atLeast, null, () -> local.read(view, filter, wanted, atLeast, reader));
    }

    @Override
    public CompletableFuture<ViewContents.Outlook> explain(ViewDef view, Expr filter, Wanted wanted) {
        if (isLocal(view, filter)) {
            return local.explain(view, filter, wanted);
        }
        return Question.ask(
                forwarder,
                view,
                () -> new Forwarding.Explain(view.id(), filter, wanted),
                ending -> ending instanceof Forwarding.Explained explained
                        ? CompletableFuture.completedFuture(explained.outlook())
                        : local.explain(view, filter, wanted));
    }

    @Override
    public Pin pin(Moment moment) {
        return forwarder.owners().areAll() ? local.pin(moment) : new SpreadPin(moment);
    }

    @Override
    public Subscription subscribe(SubscriptionRequest request, Runnable onReady) {
        if (request.steps() == SubscriptionRequest.Steps.EVERY || isLocal(request.view(), request.filter())) {
            return local.subscribe(request, onReady);
        }
        ForwardedSubscription subscription = new ForwardedSubscription(forwarder, own, leaders, request, onReady);
        env.execute(subscription::start);
        return subscription;
    }

    @Override
    public void afterTurn(Runnable task) {
        if (env.inLoop()) {
            env.execute(task);
        } else {
            local.afterTurn(task);
        }
    }

    @Override
    public void adopt(Catalog catalog) {

        own.adopt(catalog);
    }

    @Override
    public CompletableFuture<Map<Long, ViewStatus>> statuses() {
        return local.statuses();
    }

    @Override
    public boolean missedAShard() {
        return local.missedAShard();
    }

    @Override
    public CompletableFuture<?> warmUp() {
        return own.warmUp();
    }

    /** An owner is told only a view's id, so a definition that is not the catalog's can't be forwarded. Nor can a filter that asks this gateway's session. */
    private boolean isLocal(ViewDef view, Expr filter) {
        Owners owners = forwarder.owners();
        return owners.areAll()
                || localViews.contains(view)
                || owners.include(env.self().name(), ViewRef.of(view))
                || own.catalog().view(view.id()).filter(view::equals).isEmpty()
                || HostedCalls.occurIn(filter);
    }

    private CompletableFuture<ViewRows> forward(
            ViewDef view,
            Expr filter,
            Wanted wanted,
            Frontier atLeast,
            @Nullable Moment pinned,
            Supplier<CompletableFuture<ViewRows>> here) {
        return Question.ask(
                forwarder,
                view,
                () -> {
                    localViews.countRead(view, filter);
                    return new Forwarding.Read(view.id(), filter, wanted, atLeast, pinned);
                },
                ending -> ending instanceof Forwarding.Rows rows
                        ? CompletableFuture.completedFuture(
                                new ViewRows(rows.moment(), rows.rows(), Batches.byteSize(rows.rows())))
                        : here.get());
    }

    /** Holds its moment here, and at the owner of each view that is read through it. */
    private final class SpreadPin implements Pin {
        private final Moment moment;
        private final Pin here;
        private final Map<Owners.Ranking, Call> elsewhere = new LinkedHashMap<>();
        private volatile boolean closed;
        private volatile boolean hasSpread;

        SpreadPin(Moment moment) {
            this.moment = moment;
            this.here = local.pin(moment);
        }

        @Override
        public CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Wanted wanted) {
            if (isLocal(view, filter)) {
                return here.read(view, filter, wanted);
            }
            hasSpread = true;
            env.execute(() -> followAtOwner(ViewRef.of(view)));
            return forward(view, filter, wanted, Frontier.EMPTY, moment, () -> here.read(view, filter, wanted));
        }

        @Override
        public void close() {
            here.close();
            closed = true;
            if (hasSpread) {
                env.execute(() -> elsewhere.values().forEach(forwarder::close));
            }
        }

        private void followAtOwner(ViewRef view) {
            Call call = new Call() {
                @Override
                public ViewRef view() {
                    return view;
                }

                @Override
                public Forwarding.Wish wish() {
                    return new Forwarding.Pin(moment);
                }
            };
            if (!closed && elsewhere.putIfAbsent(forwarder.owners().of(view), call) == null) {
                forwarder.open(call);
            }
        }
    }
}
