package io.freshet.gateway.activity;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;
import io.freshet.gateway.async.Futures;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Calls between gateways, on one loop. */
final class Peers {
    static final Protocol<Request, Reply> PROTOCOL = Protocol.of("sessions", 1, Request.class, Reply.class);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final Env env;
    private final Map<String, CallClient<Request, Reply>> clients = new HashMap<>();

    sealed interface Request {}

    @Tag(1)
    record ListSessions() implements Request {}

    /** The start tells a session from an earlier one with the same number. */
    @Tag(2)
    record Signal(int pid, long startMicros, boolean terminate) implements Request {}

    /** A client's own request to cancel, which has come to another gateway than its session's. */
    @Tag(3)
    record CancelByKey(int pid, int secret) implements Request {}

    @Tag(4)
    record AskAboutLock(AdvisoryLocks.Claim claim) implements Request {}

    sealed interface Reply {}

    @Tag(1)
    record Sessions(List<Activity.Report> sessions, List<AdvisoryLocks.Claim> locks) implements Reply {}

    @Tag(2)
    record Signalled(boolean found) implements Reply {}

    @Tag(3)
    record LockStanding(AdvisoryLocks.Standing standing) implements Reply {}

    Peers(Env env) {
        this.env = env;
    }

    List<String> others() {
        return env.config().names(Role.GATEWAY).stream()
                .filter(name -> !name.equals(env.self().name()))
                .toList();
    }

    /** Gives nothing if the gateway doesn't answer. */
    CompletableFuture<Optional<Reply>> ask(String gateway, Request request) {
        CompletableFuture<Optional<Reply>> reply = new CompletableFuture<>();
        clients.computeIfAbsent(gateway, name -> new CallClient<>(env, name, PROTOCOL))
                .call(
                        request,
                        TIMEOUT,
                        outcome -> reply.complete(
                                outcome instanceof Outcome.Done<Reply>(Reply done)
                                        ? Optional.of(done)
                                        : Optional.empty()));
        return reply;
    }

    /** What each of the others has answered, by its name. */
    CompletableFuture<Map<String, Optional<Reply>>> askOthers(Request request) {
        Map<String, Optional<Reply>> replies = new TreeMap<>();
        return Futures.all(others().stream()
                        .map(gateway -> ask(gateway, request).thenApply(reply -> {
                            replies.put(gateway, reply);
                            return reply;
                        }))
                        .toList())
                .thenApply(_ -> replies);
    }

    static SqlException unreachable(String gateway, String consequence) {
        return new SqlException(SqlState.CANNOT_CONNECT_NOW, gateway + " can't be reached, so " + consequence);
    }
}
