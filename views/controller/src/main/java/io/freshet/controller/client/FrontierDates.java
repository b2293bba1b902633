package io.freshet.controller.client;

import io.freshet.consensus.client.LeaderClient;
import io.freshet.controller.protocol.ControllerCalls;
import io.freshet.controller.protocol.ControllerCalls.Reply;
import io.freshet.controller.protocol.ControllerCalls.Request;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.runtime.Env;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/** Asks the controller when frontiers held. A lost gateway's subscribers may all ask at once, so it asks one question at a time. */
final class FrontierDates {
    private final Env env;
    private final LeaderClient<Request, Reply> calls;
    private final Duration timeout;
    private final SequencedMap<Frontier, CompletableFuture<Optional<Moment>>> undated = new LinkedHashMap<>();

    FrontierDates(Env env, LeaderClient<Request, Reply> calls, Duration timeout) {
        this.env = env;
        this.calls = calls;
        this.timeout = timeout;
    }

    CompletableFuture<Optional<Moment>> momentAt(Frontier frontier) {
        return CompletableFuture.completedFuture(frontier)
                .thenComposeAsync(
                        _ -> {
                            if (undated.isEmpty()) {
                                env.execute(this::dateNext);
                            }
                            return undated.computeIfAbsent(frontier, _ -> new CompletableFuture<>());
                        },
                        env);
    }

    private void dateNext() {
        calls.callIdempotent(new ControllerCalls.FindMoment(undated.firstEntry().getKey()), timeout, outcome -> {
            CompletableFuture<Optional<Moment>> asked = undated.pollFirstEntry().getValue();
            if (!undated.isEmpty()) {
                env.execute(this::dateNext);
            }
            asked.complete(
                    outcome instanceof Outcome.Done<Reply>(ControllerCalls.FoundMoment found)
                            ? Optional.ofNullable(found.moment())
                            : Optional.empty());
        });
    }
}
