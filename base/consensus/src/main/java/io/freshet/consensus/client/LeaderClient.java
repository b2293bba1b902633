package io.freshet.consensus.client;

import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Calls whichever member leads a group. Calls are sent in order. While no leader is responsive they wait here, where
 * their outcome is still certain. Each callback runs exactly once, within its timeout, unless the client is closed.
 */
public final class LeaderClient<Q, R> {
    private final Env env;
    private final Protocol<Q, R> protocol;
    private final List<String> members;
    private final LeaderLink<Calls.Request, Calls.Response> link;
    private final TreeMap<Long, Call<R>> unsent = new TreeMap<>();
    private final Map<Long, Call<R>> inFlight = new LinkedHashMap<>();
    private long nextId;

    private static final class Call<R> {
        final Calls.Request request;
        final boolean idempotent;
        final Consumer<Outcome<R>> callback;
        final Timer deadline;
        boolean mayHaveRun;

        Call(Calls.Request request, boolean idempotent, Consumer<Outcome<R>> callback, Timer deadline) {
            this.request = request;
            this.idempotent = idempotent;
            this.callback = callback;
            this.deadline = deadline;
        }
    }

    /** A client of these voters, which call {@code ReplicatedGroup.serveCalls}. It connects at once. */
    public LeaderClient(Env env, List<String> members, Protocol<Q, R> protocol) {
        this.env = env;
        this.protocol = protocol;
        this.members = List.copyOf(members);
        this.link = new LeaderLink<>(
                env, members, Calls.envelope(protocol), new Session(), LeaderLink.slownessOfGateways(env));
    }

    /**
     * Sends a request at most once. The outcome is {@code NotExecuted} if no leader could be found in time or the
     * handler refused it, and {@code Unknown} if it was sent and then the leader changed or the time ran out.
     */
    public void call(Q request, Duration timeout, Consumer<Outcome<R>> callback) {
        enqueue(request, false, timeout, callback);
    }

    /** Like {@link #call}, for a request that is safe to execute twice: it is sent again to each new leader. */
    public void callIdempotent(Q request, Duration timeout, Consumer<Outcome<R>> callback) {
        enqueue(request, true, timeout, callback);
    }

    /** The member that is believed to lead, or null if there is none or it has fallen silent. */
    public @Nullable String leader() {
        return link.isResponsive() ? link.leader() : null;
    }

    /** Disconnects for good, and forgets the calls that have no outcome yet. */
    public void close() {
        link.close();
        unsent.values().forEach(call -> call.deadline.cancel());
        inFlight.values().forEach(call -> call.deadline.cancel());
        unsent.clear();
        inFlight.clear();
    }

    private void enqueue(Q request, boolean idempotent, Duration timeout, Consumer<Outcome<R>> callback) {
        long id = nextId++;
        Calls.Request encoded = new Calls.Request(id, protocol.requests().encode(request));
        unsent.put(id, new Call<>(encoded, idempotent, callback, env.schedule(timeout, () -> expire(id))));
        sendWaiting();
    }

    private void sendWaiting() {
        while (!unsent.isEmpty() && link.isWritable()) {
            Call<R> call = unsent.pollFirstEntry().getValue();
            inFlight.put(call.request.id(), call);
            link.send(call.request);
        }
    }

    private void expire(long id) {
        Call<R> sent = inFlight.remove(id);
        if (sent != null) {
            finish(sent, new Outcome.Unknown<>(link.leader() + " did not answer in time"));
        }
        Call<R> waiting = unsent.remove(id);
        if (waiting != null) {
            finish(waiting, failure(waiting, "no leader among " + members + " took the request in time"));
        }
    }

    private Outcome<R> failure(Call<R> call, String reason) {
        return call.mayHaveRun ? new Outcome.Unknown<>(reason) : new Outcome.NotExecuted<>(reason);
    }

    private void finish(Call<R> call, Outcome<R> outcome) {
        call.deadline.cancel();
        call.callback.accept(outcome);
    }

    private final class Session implements LeaderLink.Listener<Calls.Response> {
        @Override
        public void onConnected(String leader) {
            sendWaiting();
        }

        @Override
        public void onWritable() {
            sendWaiting();
        }

        @Override
        public void onMessage(Calls.Response response) {
            Call<R> call = inFlight.remove(response.id());
            if (call != null) {
                finish(
                        call,
                        switch (response) {
                            case Calls.Reply reply ->
                                new Outcome.Done<>(protocol.replies().decode(reply.body()));
                            case Calls.Refusal refusal -> failure(call, refusal.reason());
                        });
            }
        }

        @Override
        public void onDisconnected() {
            for (long id : List.copyOf(inFlight.keySet())) {
                Call<R> call = inFlight.remove(id);
                if (call == null) {
                    return; // A callback closed the client.
                }
                call.mayHaveRun = true;
                if (call.idempotent) {
                    unsent.put(id, call);
                } else {
                    finish(call, failure(call, "the leader was lost before it answered"));
                }
            }
        }
    }
}
