package io.freshet.gateway.cluster;

import io.freshet.consensus.write.Fate;
import io.freshet.consensus.write.TransactionId;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.codec.Tag;
import io.freshet.gateway.async.Job;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives out this gateway's transaction ids, and tells any gateway what it knows of them. It never decides a commit: the
 * logs do. Any thread may call it.
 */
public final class TransactionIds {
    private static final Protocol<TransactionId, Standing> PROTOCOL =
            Protocol.of("gateway/transactions", 1, TransactionId.class, Standing.class);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);
    private static final int MAX_ENDED = 1 << 15;

    /** What a gateway knows of a transaction. */
    public sealed interface Standing {
        @Tag(1)
        record Known(Fate fate) implements Standing {}

        /** Its commit was sent to this source, and not answered. */
        @Tag(2)
        record AtSource(String source) implements Standing {}

        /** Its commit was sent to the controller. */
        @Tag(3)
        record AtController() implements Standing {}

        /** It is another gateway's, or too old to be remembered. */
        @Tag(4)
        record Unheard() implements Standing {}
    }

    private final Env env;
    private final ControllerClient controller;
    private final Map<String, CallClient<TransactionId, Standing>> peers = new HashMap<>();
    private final Set<TransactionId> open = new HashSet<>();
    private final LinkedHashMap<TransactionId, Standing> ended = new LinkedHashMap<>();
    private @Nullable TransactionId next;

    /** Starts to serve, on the calling loop. It gets its series now, since the controller may be out of reach later. */
    public TransactionIds(Env env, ControllerClient controller) {
        this.env = env;
        this.controller = controller;
        Calls.serve(env.network(), PROTOCOL, (id, reply) -> reply.accept(standing(id)));
        getFirstSeries();
    }

    /** Gives an id, which counts as in progress until {@link #end}. */
    public CompletableFuture<TransactionId> begin(Job job) {
        TransactionId id = take();
        return id != null
                ? CompletableFuture.completedFuture(id)
                : job.await(controller.newSeries().thenAccept(this::adopt)).thenCompose(_ -> begin(job));
    }

    public synchronized void end(TransactionId id, Standing standing) {
        open.remove(id);
        ended.put(id, standing);
        if (ended.size() > MAX_ENDED) {
            ended.pollFirstEntry();
        }
    }

    /** What the transaction's own gateway knows, or {@code Unheard} if no gateway that knows anything answers in time. */
    public CompletableFuture<Standing> ask(TransactionId id) {
        Standing own = standing(id);
        if (!(own instanceof Standing.Unheard)) {
            return CompletableFuture.completedFuture(own);
        }
        CompletableFuture<Standing> answer = new CompletableFuture<>();
        env.execute(() -> askEveryGateway(id, answer));
        return answer;
    }

    private void askEveryGateway(TransactionId id, CompletableFuture<Standing> answer) {
        List<String> gateways = env.config().names(Role.GATEWAY);
        int[] left = {gateways.size()};
        for (String name : gateways) {
            peers.computeIfAbsent(name, _ -> new CallClient<>(env, name, PROTOCOL))
                    .call(id, ASK_TIMEOUT, outcome -> {
                        Standing told = outcome instanceof Outcome.Done<Standing>(Standing standing)
                                ? standing
                                : new Standing.Unheard();
                        if (--left[0] == 0 || !(told instanceof Standing.Unheard)) {
                            answer.complete(told);
                        }
                    });
        }
    }

    private synchronized Standing standing(TransactionId id) {
        if (open.contains(id)) {
            return new Standing.Known(Fate.UNDECIDED);
        }
        if (next != null && id.series() == next.series() && id.count() >= next.count()) {
            return new Standing.Known(Fate.UNISSUED);
        }
        return ended.getOrDefault(id, new Standing.Unheard());
    }

    private synchronized @Nullable TransactionId take() {
        TransactionId id = next;
        if (id != null) {
            open.add(id);
            next = id.count() + 1 < TransactionId.SERIES_LENGTH ? new TransactionId(id.value() + 1) : null;
        }
        return id;
    }

    private synchronized void adopt(long series) {
        if (next == null) {
            next = TransactionId.of(series, 0);
        }
    }

    private void getFirstSeries() {
        var _ = controller.newSeries().whenComplete((series, failure) -> {
            if (failure == null) {
                adopt(series);
            } else {
                env.schedule(RETRY_DELAY, this::getFirstSeries);
            }
        });
    }
}
