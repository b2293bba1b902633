package io.freshet.e2e.scale;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.runtime.Env;
import io.freshet.source.Operation;
import io.freshet.source.SourceWriter;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** A gateway that serves one copy of Lumen: it commits often enough to fill every step, and follows the copy's views. */
final class Desk {
    private static final Duration COMMIT_PERIOD = Duration.ofMillis(30);
    private static final int CHANGING_ROWS = 50;

    final ControllerClient controller;

    private final Env env;
    private final Mirror mirror;
    private long worstLagMillis;

    Desk(Env env) {
        this.env = env;
        this.mirror = ForwardingMirror.start(env);
        this.controller = new ControllerClient(env, mirror::adopt);
    }

    void start(Miniature lumen, int copy) {
        env.execute(() -> serve(lumen, copy));
    }

    private void serve(Miniature lumen, int copy) {
        for (Miniature.Source source : Miniature.Source.values()) {
            SourceWriter writer = SourceWriter.connect(env, source.of(copy));
            List<Operation> updates = IntStream.range(0, CHANGING_ROWS)
                    .mapToObj(id -> lumen.update(source, copy, id))
                    .toList();
            env.every(
                    COMMIT_PERIOD,
                    () -> writer.begin().commit(List.of(updates.get(env.random().nextInt(CHANGING_ROWS))), _ -> {}));
        }
        List<String> own = List.of(Miniature.Source.values()).stream()
                .map(source -> source.of(copy))
                .toList();
        controller.catalog().views().stream()
                .filter(view -> own.containsAll(view.sources()))
                .forEach(Subscriber::new);
    }

    /** The oldest that a frontier was when it came, since the last call. */
    long takeWorstLagMillis() {
        long worst = worstLagMillis;
        worstLagMillis = 0;
        return worst;
    }

    private final class Subscriber {
        private final Subscription subscription;

        Subscriber(ViewDef view) {
            subscription = mirror.subscribe(
                    new SubscriptionRequest(view, Exprs.TRUE, null, Frontier.EMPTY, Duration.ofSeconds(1)),
                    () -> env.execute(this::drain));
        }

        private void drain() {
            for (Update update = subscription.poll(); update != null; update = subscription.poll()) {
                worstLagMillis = Math.max(worstLagMillis, controller.lagMillis(update.moment()));
            }
        }
    }
}
