package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.controller.client.ControllerClient;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Mirror;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.ViewDef;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A gateway without its wire protocols, and the clients that use it: writers, readers, subscribers and DDL. */
final class Clients implements Node {
    private final Env env;
    private final Scenario scenario;
    private final History history;
    private final ControllerClient controller;
    private final Mirror mirror;
    private final Map<String, SourceWriter> writers = new TreeMap<>();

    Clients(Env env, Scenario scenario) {
        this.env = env;
        this.scenario = scenario;
        this.history = scenario.history;
        this.controller = new ControllerClient(env, _ -> {});
        this.mirror = Mirror.start(env);
        env.config().sources().forEach(source -> writers.put(source, SourceWriter.connect(env, source)));
        soon(40, this::write);
        soon(40, this::write);
        env.every(Duration.ofMillis(130), () -> whileLoaded(this::read));
        env.every(Duration.ofMillis(470), () -> whileLoaded(this::readAtOneMoment));
        env.every(Duration.ofMillis(1900), () -> whileLoaded(this::changeViews));
        env.every(Duration.ofMillis(310), () -> whileLoaded(this::takeOverASubscriber));
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(true, false, 0, "");
    }

    ControllerClient controller() {
        return controller;
    }

    CompletableFuture<ViewRows> read(ViewDef view, Frontier atLeast) {
        Frontier floor = history.furthestShown(view.id()).join(atLeast);
        return mirror.read(view, Exprs.TRUE, atLeast).thenApplyAsync(rows -> show(view, floor, rows), env);
    }

    private void whileLoaded(Runnable action) {
        if (scenario.loaded) {
            action.run();
        }
    }

    private void soon(int longestMillis, Runnable action) {
        env.schedule(Duration.ofNanos(env.random().nextLong(longestMillis * 1_000_000L)), action);
    }

    /** Half the commits follow the last at once, which is what exposes a frontier that was never real. */
    private void write() {
        if (!scenario.loaded) {
            soon(100, this::write);
            return;
        }
        String source = env.random().nextBoolean() ? "a" : "b";
        Commit commit = history.send(source);
        writers.get(source).begin().commit(commit.operations(scenario), result -> {
            switch (result) {
                case TransactionResult.Done done -> history.acknowledge(commit, done.position());
                case TransactionResult.Failed failed -> {
                    SqlState state = failed.error().state();
                    assertThat(state)
                            .as(failed.error().message())
                            .isIn(
                                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                    SqlState.CANNOT_CONNECT_NOW,
                                    SqlState.DISK_FULL);
                    commit.refused = state != SqlState.STATEMENT_COMPLETION_UNKNOWN;
                }
            }
            if (env.random().nextBoolean()) {
                write();
            } else {
                soon(120, this::write);
            }
        });
    }

    private void read() {
        ViewDef view = anyView();
        if (view != null) {
            Frontier atLeast = env.random().nextBoolean() ? history.acknowledged() : Frontier.EMPTY;
            expect(read(view, atLeast), view, (_, _) -> {});
        }
    }

    private void readAtOneMoment() {
        List<ViewDef> views = List.copyOf(controller.catalog().views());
        Frontier floor = views.stream()
                .map(view -> history.furthestShown(view.id()))
                .reduce(history.acknowledged(), Frontier::join);
        expect(controller.takeMoment(), null, (moment, _) -> {
            if (moment == null) {
                return;
            }
            Pin pin = mirror.pin(moment);
            List<CompletableFuture<?>> reads = new ArrayList<>();
            for (ViewDef view : views) {
                reads.add(pin.read(view, Exprs.TRUE)
                        .handleAsync(
                                (rows, failure) -> {
                                    env.execute(() -> {
                                        if (rows != null) {
                                            assertThat(show(view, floor, rows)
                                                            .moment()
                                                            .frontier())
                                                    .isEqualTo(moment.frontier().restrict(view.sources()));
                                        }
                                    });
                                    return failure;
                                },
                                env));
            }
            expect(CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new)), null, (_, _) -> pin.close());
        });
    }

    private void changeViews() {
        ViewDef view = anyView();
        List<ViewKind> kinds = List.of(ViewKind.values());
        List<CatalogChange> changes = view != null && !scenario.isPermanent(view)
                ? List.of(new CatalogChange.DropView(view.id()))
                : scenario.createView(kinds.get(env.random().nextInt(kinds.size())));
        expect(controller.changeCatalog(changes), null, (_, _) -> {});
    }

    /** Moves a subscriber here, as a client does when it reconnects with the last frontier that it has. */
    private void takeOverASubscriber() {
        Scenario.Subscriber subscriber = scenario.subscribers.get(env.random().nextInt(scenario.subscribers.size()));
        new Following(subscriber);
    }

    private @Nullable ViewDef anyView() {
        List<ViewDef> views = List.copyOf(controller.catalog().views());
        return views.isEmpty() ? null : views.get(env.random().nextInt(views.size()));
    }

    private ViewRows show(ViewDef view, Frontier floor, ViewRows rows) {
        Map<List<Long>, Long> contents = History.accumulate(new HashMap<>(), rows.rows());
        history.show(view.id(), scenario.kindOf(view), floor, rows.moment().frontier(), contents);
        return rows;
    }

    /** A future would swallow a failed check, so any failure but an honest refusal is thrown again on the loop. */
    private <T> void expect(CompletableFuture<T> future, @Nullable ViewDef view, BiConsumer<T, Throwable> then) {
        var _ = future.whenComplete((value, failure) -> env.execute(() -> {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            boolean mayBeRefused = view == null || !scenario.isPermanent(view);
            if (cause != null && !(cause instanceof SqlException && mayBeRefused)) {
                throw new AssertionError("a request failed", cause);
            }
            then.accept(value, cause);
        }));
    }

    private final class Following {
        private final Scenario.Subscriber subscriber;
        private final Subscription subscription;
        private Frontier floor;

        Following(Scenario.Subscriber subscriber) {
            this.subscriber = subscriber;
            subscriber.connection = this;
            Frontier after = subscriber.frontier;
            floor = after == null ? history.furthestShown(subscriber.view.id()) : after;
            subscription = mirror.subscribe(
                    new SubscriptionRequest(subscriber.view, Exprs.TRUE, after, Frontier.EMPTY, Duration.ZERO),
                    () -> env.execute(this::drain));
        }

        private void drain() {
            if (!equals(subscriber.connection)) {
                subscription.close();
                return;
            }
            for (Update update = subscription.poll(); update != null; update = subscription.poll()) {
                History.accumulate(subscriber.rows, update.changes());
                subscriber.frontier = update.moment().frontier();
                history.show(
                        subscriber.view.id(),
                        scenario.kindOf(subscriber.view),
                        floor,
                        subscriber.frontier,
                        subscriber.rows);
                floor = subscriber.frontier;
            }
        }
    }
}
