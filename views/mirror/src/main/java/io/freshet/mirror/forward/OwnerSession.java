package io.freshet.mirror.forward;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.mirror.Pin;
import io.freshet.mirror.ViewRows;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Link;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Answers one gateway's calls from this gateway's mirror. */
final class OwnerSession implements Link.Listener<Forwarding.Request> {
    /** The asker holds a whole answer in memory, where its own mirror would compute it as it is read. */
    private static final long MAX_ANSWER_BYTES = 1 << 20;

    private final Env env;
    private final OwnMirror own;
    private final Link<Forwarding.Reply> link;
    private final UpdateSender updates;
    /** For each open call, what gives it up. */
    private final Long2ObjectMap<Runnable> open = new Long2ObjectLinkedOpenHashMap<>();

    OwnerSession(Env env, OwnMirror own, Link<Forwarding.Reply> link, Executor beforeNextSend) {
        this.env = env;
        this.own = own;
        this.link = link;
        this.updates = new UpdateSender(env, own, link, beforeNextSend, this::end);
    }

    boolean isClosed() {
        return !link.isOpen();
    }

    void pulse() {
        updates.pulse();
    }

    @Override
    public void onMessage(Forwarding.Request request) {
        if (request.wish() instanceof Forwarding.Cancel) {
            var _ = giveUp(request.id());
            return;
        }
        open.put(request.id(), () -> {});
        if (own.catalog().version() >= request.catalogVersion()) {
            begin(request.id(), request.wish());
        } else {
            own.whenCatalogReaches(
                    request.catalogVersion(),
                    () -> env.execute(() -> {
                        if (open.containsKey(request.id())) {
                            begin(request.id(), request.wish());
                        }
                    }));
        }
    }

    @Override
    public void onWritable() {
        updates.send();
    }

    @Override
    public void onClosed() {

        open.values().forEach(Runnable::run);
        open.clear();
    }

    private void begin(long id, Forwarding.Wish wish) {
        switch (wish) {
            case Forwarding.Read read -> withView(id, read.view(), view -> read(id, read, view));
            case Forwarding.Explain explain ->
                withView(
                        id,
                        explain.view(),
                        view -> await(
                                id,
                                own.mirror().explain(view, explain.filter(), explain.wanted()),
                                outlook -> end(id, new Forwarding.Explained(outlook))));
            case Forwarding.Subscribe subscribe ->
                withView(id, subscribe.view(), view -> open.put(id, updates.subscribe(id, subscribe, view, false)));
            case Forwarding.Track(Forwarding.Subscribe subscribe) ->
                withView(id, subscribe.view(), view -> open.put(id, updates.subscribe(id, subscribe, view, true)));
            case Forwarding.Pin pin -> open.put(id, own.mirror().pin(pin.moment())::close);
            case Forwarding.Cancel _ -> {}
        }
    }

    /** Of a view that has been dropped, the asker's own mirror knows best what to say. */
    private void withView(long id, long view, Consumer<ViewDef> call) {
        try {
            own.catalog().view(view).ifPresentOrElse(call, () -> end(id, new Forwarding.Declined()));
        } catch (SqlException e) {
            end(id, new Forwarding.Failed(e.error()));
        }
    }

    private void read(long id, Forwarding.Read read, ViewDef view) {
        CompletableFuture<ViewRows> answer;
        if (read.pinned() == null) {
            answer = own.mirror().read(view, read.filter(), read.wanted(), read.atLeast());
        } else {
            Pin pin = own.mirror().pin(read.pinned());
            answer = pin.read(view, read.filter(), read.wanted());
            var _ = answer.whenComplete((_, _) -> pin.close());
        }
        await(id, answer, found -> {
            Gathering gathering = new Gathering(env, link, MAX_ANSWER_BYTES);
            open.put(id, gathering::abandon);
            gathering.gather(
                    found.rows(),
                    rows -> end(
                            id, rows == null ? new Forwarding.Declined() : new Forwarding.Rows(found.moment(), rows)));
        });
    }

    private <T> void await(long id, CompletableFuture<T> answer, Consumer<T> then) {
        open.put(id, () -> answer.cancel(false));
        var _ = answer.whenComplete((value, failure) -> own.mirror()
                .afterTurn(() -> env.execute(() -> {
                    if (failure != null) {
                        end(
                                id,
                                failure instanceof SqlException refusal
                                        ? new Forwarding.Failed(refusal.error())
                                        : new Forwarding.Declined());
                    } else if (open.containsKey(id)) {
                        then.accept(value);
                    }
                })));
    }

    private void end(long id, Forwarding.Ending ending) {
        if (giveUp(id)) {
            link.send(new Forwarding.Ended(id, ending));
        }
    }

    private boolean giveUp(long id) {
        Runnable closer = open.remove(id);
        if (closer != null) {
            closer.run();
        }
        return closer != null;
    }
}
