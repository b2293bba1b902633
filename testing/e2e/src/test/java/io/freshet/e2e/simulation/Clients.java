package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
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
import io.freshet.mirror.forward.ForwardingMirror;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Role;
import io.freshet.source.SourceWitnesses;
import io.freshet.source.SourceWriter;
import io.freshet.source.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A gateway without its wire protocols, and the clients that use it: writers, readers, subscribers and DDL. */
final class Clients implements Node {
    final Env env;
    private final Scenario scenario;
    private final History history;
    private final ControllerClient controller;
    final Mirror mirror;
    /** Null on a tool, for which no source waits. */
    final @Nullable SourceWitnesses witnesses;

    private final Map<String, SourceWriter> writers = new TreeMap<>();
    private final List<String> unanswered = new ArrayList<>();

    Clients(Env env, Scenario scenario) {
        this.env = env;
        this.scenario = scenario;
        this.history = scenario.history;
        this.mirror = ForwardingMirror.start(env);
        this.controller = new ControllerClient(env, mirror::adopt);
        mirror.adopt(controller.catalog());
        this.witnesses = env.self().role() == Role.GATEWAY ? SourceWitnesses.start(env) : null;
        for (String source : env.config().sources()) {
            writers.put(source, witnesses == null ? SourceWriter.connect(env, source) : witnesses.writer(env, source));
        }
        soon(40, this::write);
        soon(40, this::write);
        env.every(Duration.ofMillis(130), () -> whileLoaded(this::read));
        env.every(Duration.ofMillis(470), () -> whileLoaded(this::readAtOneMoment));
        env.every(Duration.ofMillis(1900), () -> whileLoaded(this::changeViews));
        env.every(Duration.ofMillis(310), () -> whileLoaded(this::takeOverASubscriber));
        scenario.moreClients.accept(this);
    }

    @Override
    public NodeStatus status() {
        return new NodeStatus(true, false, 0, "");
    }

    ControllerClient controller() {
        return controller;
    }

    /** The requests that have had neither an answer nor a refusal. */
    List<String> unanswered() {
        return List.copyOf(unanswered);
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
        String request = "commit " + commit.id;
        unanswered.add(request);
        writers.get(source).begin().commit(commit.operations(scenario), result -> {
            unanswered.remove(request);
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
            expect("a read of " + view.name(), read(view, atLeast), refusalsOf(view), _ -> {});
        }
    }

    private void readAtOneMoment() {
        List<ViewDef> views = views();
        Frontier floor = views.stream()
                .map(view -> history.furthestShown(view.id()))
                .reduce(history.acknowledged(), Frontier::join);
        expect("a moment", controller.takeMoment(), EnumSet.of(SqlState.CANNOT_CONNECT_NOW), moment -> {
            Pin pin = mirror.pin(moment);
            List<CompletableFuture<?>> reads = new ArrayList<>();
            for (ViewDef view : views) {
                CompletableFuture<ViewRows> read = pin.read(view, Exprs.TRUE);
                Set<SqlState> refusals = refusalsOf(view);
                refusals.add(SqlState.SERIALIZATION_FAILURE);
                expect("a read of " + view.name() + " at " + moment, read, refusals, rows -> {
                    Frontier shown = show(view, floor, rows).moment().frontier();
                    assertThat(shown).isEqualTo(moment.frontier().restrict(view.sources()));
                });
                reads.add(read);
            }
            var _ = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                    .whenComplete((_, _) -> env.execute(pin::close));
        });
    }

    private void changeViews() {
        if (!scenario.changesViews) {
            return;
        }
        ViewDef view = anyView();
        List<ViewKind> kinds = List.of(ViewKind.values());
        List<CatalogChange> changes = view != null && !scenario.isPermanent(view)
                ? List.of(new CatalogChange.DropView(view.id()))
                : scenario.createView(kinds.get(env.random().nextInt(kinds.size())));
        Set<SqlState> refusals = EnumSet.of(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, SqlState.CANNOT_CONNECT_NOW, SqlState.UNDEFINED_TABLE);
        expect("a change of views", controller.changeCatalog(changes), refusals, _ -> {});
    }

    private void takeOverASubscriber() {
        takeOver(scenario.subscribers.get(env.random().nextInt(scenario.subscribers.size())));
    }

    /** Moves a subscriber here, as a client does when it reconnects with the last frontier that it has. */
    void takeOver(Scenario.Subscriber subscriber) {
        new Following(subscriber);
    }

    private List<ViewDef> views() {
        return controller.catalog().views().stream()
                .filter(view -> scenario.kindOf(view) != null)
                .toList();
    }

    private @Nullable ViewDef anyView() {
        List<ViewDef> views = views();
        return views.isEmpty() ? null : views.get(env.random().nextInt(views.size()));
    }

    private ViewRows show(ViewDef view, Frontier floor, ViewRows rows) {
        Map<List<Long>, Long> contents = History.accumulate(new HashMap<>(), rows.rows());
        history.show(view.id(), scenario.kindOf(view), floor, rows.moment().frontier(), contents);
        return rows;
    }

    /** A read waits through any fault. It is refused only if its view has been dropped. */
    private Set<SqlState> refusalsOf(ViewDef view) {
        return scenario.isPermanent(view) ? EnumSet.noneOf(SqlState.class) : EnumSet.of(SqlState.UNDEFINED_TABLE);
    }

    /** A future would swallow a failed check, so any failure but these refusals is thrown again on the loop. */
    <T> void expect(String request, CompletableFuture<T> future, Set<SqlState> refusals, Consumer<T> then) {
        unanswered.add(request);
        var _ = future.whenComplete((value, failure) -> env.execute(() -> {
            unanswered.remove(request);
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (cause == null) {
                then.accept(value);
            } else if (!(cause instanceof SqlException refusal && refusals.contains(refusal.state()))) {
                throw new AssertionError(request + " failed with " + cause, cause);
            }
        }));
    }

    private final class Following {
        private final Scenario.Subscriber subscriber;
        private final Subscription subscription;
        private boolean resumed;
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

        /** A connected subscriber is never refused. One that was away while its view moved starts afresh, as told. */
        private @Nullable Update poll() {
            try {
                return subscription.poll();
            } catch (SqlException e) {
                if (resumed || !scenario.mayLoseHistory || e.state() != SqlState.SNAPSHOT_TOO_OLD) {
                    throw e;
                }
                subscriber.rows.clear();
                subscriber.frontier = null;
                takeOver(subscriber);
                return null;
            }
        }

        private void drain() {
            if (!equals(subscriber.connection)) {
                subscription.close();
                return;
            }
            for (Update update = poll(); update != null; update = poll()) {
                resumed = true;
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
