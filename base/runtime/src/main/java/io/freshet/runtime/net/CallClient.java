package io.freshet.runtime.net;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls one node that answers with {@link Calls#serve}. It connects when it needs to, and sends nothing twice. */
public final class CallClient<Q, R> {
    private final Env env;
    private final String node;
    private final Protocol<Q, R> protocol;
    private final Map<Long, Pending<R>> pending = new LinkedHashMap<>();
    private @Nullable Link<Calls.Request> link;
    private long nextId;

    private record Pending<R>(Consumer<Outcome<R>> callback, Timer deadline) {}

    /** A client of this node. */
    public CallClient(Env env, String node, Protocol<Q, R> protocol) {
        this.env = env;
        this.node = node;
        this.protocol = protocol;
    }

    /** Sends the request. The callback runs exactly once, within the timeout, unless the client is closed first. */
    public void call(Q request, Duration timeout, Consumer<Outcome<R>> callback) {
        if (link == null) {
            link = env.network().connect(node, Calls.envelope(protocol), new Responses());
        }
        long id = nextId++;
        if (link.isOpen() && !link.isWritable()) {
            pending.put(id, new Pending<>(callback, failAfter(Duration.ZERO, id, backlogged())));
            return;
        }
        pending.put(id, new Pending<>(callback, failAfter(timeout, id, new Outcome.Unknown<>(node + " is silent"))));
        link.send(new Calls.Request(id, protocol.requests().encode(request)));
    }

    /** Ends the calls in flight now, with unknown outcomes. */
    public void giveUp(String reason) {
        List.copyOf(pending.keySet()).forEach(id -> finish(id, new Outcome.Unknown<>(reason)));
    }

    /** Drops the link and forgets the calls in flight. */
    public void close() {
        if (link != null) {
            link.close();
            link = null;
        }
        pending.values().forEach(call -> call.deadline().cancel());
        pending.clear();
    }

    private Outcome<R> backlogged() {
        return new Outcome.NotExecuted<>(node + " is not taking requests as fast as they are sent");
    }

    private Timer failAfter(Duration delay, long id, Outcome<R> outcome) {
        return env.schedule(delay, () -> finish(id, outcome));
    }

    private void finish(long id, Outcome<R> outcome) {
        Pending<R> call = pending.remove(id);
        if (call != null) {
            call.deadline().cancel();
            call.callback().accept(outcome);
        }
    }

    private final class Responses implements Link.Listener<Calls.Response> {
        @Override
        public void onMessage(Calls.Response response) {
            finish(
                    response.id(),
                    switch (response) {
                        case Calls.Reply reply ->
                            new Outcome.Done<>(protocol.replies().decode(reply.body()));
                        case Calls.Refusal refusal -> new Outcome.NotExecuted<>(refusal.reason());
                    });
        }

        @Override
        public void onClosed() {
            link = null;
            for (long id : List.copyOf(pending.keySet())) {
                finish(id, new Outcome.Unknown<>("the link to " + node + " closed"));
            }
        }
    }
}
