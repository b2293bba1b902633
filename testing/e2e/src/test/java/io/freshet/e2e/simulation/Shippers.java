package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.e2e.simulation.CargoEdit.Kind;
import io.freshet.e2e.simulation.CargoRecord.Sent;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.ViewRows;
import io.freshet.runtime.Env;
import io.freshet.source.Operation;
import io.freshet.source.SourceWriter;
import io.freshet.source.Transaction;
import io.freshet.source.TransactionResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The clients of the {@link Cargo} views: small commits all the time, big ones on request, and readers and subscribers on every gateway. */
final class Shippers {
    /** Each lot has this many ids. The first lot is the small commits', which seldom touch another. */
    static final int LOT = 60;

    private static final List<String> SOURCES = List.of("a", "b");

    /** A big transaction that has been sent. */
    record Bulk(Sent sent, Transaction transaction, Env client) {}

    final CargoRecord record;
    private final Scenario scenario;
    private final Cargo[] offered;
    private final RandomGenerator random;
    private final Map<ViewDef, Cargo> permanent = new LinkedHashMap<>();
    private final Map<Long, Cargo> kinds = new HashMap<>();
    private final List<Scenario.Subscriber> subscribers = new ArrayList<>();
    private final Map<Clients, Map<String, SourceWriter>> writers = new HashMap<>();
    private boolean isLoaded = true;
    private int viewsMade;

    /** Reads at one moment that were refused, because a view had no such version. */
    int skippedMoments;

    Shippers(Scenario scenario, boolean readsTheClock) {
        this.offered = Stream.of(Cargo.values())
                .filter(kind -> readsTheClock || kind != Cargo.UNEXPIRED)
                .toArray(Cargo[]::new);
        this.scenario = scenario;
        this.random = scenario.sim.random();
        scenario.loaded = false;
        for (String source : SOURCES) {
            scenario.execute("CREATE TABLE " + source + ".cargo (id bigint PRIMARY KEY, k bigint, v bigint)");
            scenario.execute("CREATE TABLE " + source + ".tags (id bigint PRIMARY KEY, k bigint, v bigint)");
            scenario.execute("CREATE TABLE " + source + ".marks (id bigint PRIMARY KEY)");
        }
        for (Cargo kind : offered) {
            ViewDef view = scenario.execute(definitionOf(kind)).views().stream()
                    .filter(each -> each.name().equals("cargo_" + viewsMade))
                    .findFirst()
                    .orElseThrow();
            permanent.put(view, kind);
            kinds.put(view.id(), kind);
            subscribers.add(new Scenario.Subscriber(view));
        }
        this.record = new CargoRecord(Frontier.of("a", 0).join(Frontier.of("b", 0)));
        scenario.addClients(this::start);
    }

    List<ViewDef> views() {
        return List.copyOf(permanent.keySet());
    }

    boolean isSettled() {
        return scenario.clients().controller().isConnected()
                && views().stream()
                        .allMatch(view -> scenario.clients().controller().isSettled(view.id()));
    }

    /** Whether every subscriber has these commits. */
    boolean haveSeen(Frontier commits) {
        return subscribers.stream().allMatch(each -> each.holds(commits.restrict(each.view.sources())));
    }

    void connectSubscribers(Clients gateway) {
        subscribers.forEach(subscriber -> subscribe(gateway, subscriber));
    }

    /** Loads a lot, or changes or deletes what it has. One that does so by a range conflicts with every small commit of the table. */
    Bulk sendBulk(Clients gateway, String source, int lot, boolean loads) {
        long first = (long) lot * LOT;
        Kind kind = loads ? Kind.UPSERT : anyOf(Kind.values());
        List<CargoEdit> edits = kind != Kind.UPSERT && random.nextInt(3) == 0
                ? List.of(new CargoEdit(kind, "cargo", first, first + LOT - 1))
                : LongStream.range(first, first + LOT)
                        .mapToObj(id -> new CargoEdit(kind, "cargo", id, id))
                        .toList();
        Sent sent = record.send(source, edits);
        Transaction transaction = writers.get(gateway).get(source).begin();
        gateway.env.execute(() -> commit(transaction, sent, () -> {}));
        return new Bulk(sent, transaction, gateway.env);
    }

    /** Drops a view that is not permanent, or creates one. */
    void changeViews(Clients gateway) {
        List<CatalogChange> changes = gateway.controller().catalog().views().stream()
                .filter(view -> kinds.containsKey(view.id()) && !isPermanent(view) && random.nextInt(3) > 0)
                .findFirst()
                .<List<CatalogChange>>map(view -> List.of(new CatalogChange.DropView(view.id())))
                .orElseGet(() -> {
                    Cargo kind = anyOf(offered);
                    List<CatalogChange> create = scenario.define(definitionOf(kind));
                    kinds.put(
                            ((CatalogChange.CreateView) create.getFirst())
                                    .view()
                                    .id(),
                            kind);
                    return create;
                });
        Set<SqlState> refusals = EnumSet.of(
                SqlState.STATEMENT_COMPLETION_UNKNOWN, SqlState.CANNOT_CONNECT_NOW, SqlState.UNDEFINED_TABLE);
        gateway.env.execute(() ->
                gateway.expect("a change of views", gateway.controller().changeCatalog(changes), refusals, _ -> {}));
    }

    /** Ends the load, and checks all that was shown. The cluster must be well. */
    void check() {
        isLoaded = false;
        scenario.checkThatEveryRequestIsAnswered();
        Set<Long> marks = new HashSet<>();
        for (String source : SOURCES) {
            Sent last = record.send(source, List.of());
            commit(writers.get(scenario.clients()).get(source).begin(), last, () -> {});
            scenario.sim.runUntil(() -> last.isAnswered);
            assertThat(last.position).isPositive();
            List<RowBatch> ids = scenario.commit(
                            source, scenario.change("DELETE FROM " + source + ".marks RETURNING id", new byte[0]))
                    .rows();
            History.accumulate(new HashMap<>(), ids).keySet().forEach(row -> marks.add(row.getFirst()));
        }
        record.check(marks);
    }

    private <T> T anyOf(T[] choices) {
        return choices[random.nextInt(choices.length)];
    }

    private String definitionOf(Cargo kind) {
        return "CREATE MATERIALIZED VIEW cargo_" + ++viewsMade + " AS " + kind.query;
    }

    private boolean isPermanent(ViewDef view) {
        return permanent.keySet().stream().anyMatch(each -> each.id() == view.id());
    }

    private void start(Clients gateway) {
        Map<String, SourceWriter> own = new HashMap<>();
        writers.put(gateway, own);
        for (String source : SOURCES) {
            own.put(source, SourceWriter.connect(gateway.env, source));
            gateway.env.execute(() -> write(gateway, source));
        }
        every(gateway, 130, () -> read(gateway));
        every(gateway, 470, () -> readAtOneMoment(gateway));
        every(gateway, 310, () -> subscribe(gateway, subscribers.get(random.nextInt(subscribers.size()))));
    }

    private void every(Clients gateway, int millis, Runnable action) {
        gateway.env.every(Duration.ofMillis(millis), () -> {
            if (isLoaded) {
                action.run();
            }
        });
    }

    /** Source b rests now and then, since a shadow must get its pieces while no position moves. */
    private void write(Clients gateway, String source) {
        Runnable next =
                () -> gateway.env.schedule(Duration.ofMillis(random.nextInt(150)), () -> write(gateway, source));
        if (isLoaded && source.equals("b") && scenario.sim.elapsed().toSeconds() % 5 < 2) {
            next.run();
        } else if (isLoaded) {
            boolean isTag = random.nextInt(3) == 0;
            long id = random.nextLong(isTag ? CargoEdit.KEYS : random.nextInt(25) == 0 ? 4 * LOT : 20);
            Kind kind = random.nextBoolean() ? Kind.UPSERT : anyOf(Kind.values());
            Sent sent = record.send(source, List.of(new CargoEdit(kind, isTag ? "tags" : "cargo", id, id)));
            commit(writers.get(gateway).get(source).begin(), sent, next);
        }
    }

    private void commit(Transaction transaction, Sent sent, Runnable then) {
        List<Operation> operations = new ArrayList<>();
        sent.edits.forEach(edit -> operations.add(edit.operation(scenario, sent.source)));
        RowBuilder mark = new RowBuilder();
        mark.addWord(sent.id);
        operations.add(scenario.change("INSERT INTO " + sent.source + ".marks VALUES ($1)", mark.toBytes()));
        transaction.commit(operations, result -> {
            sent.isAnswered = true;
            switch (result) {
                case TransactionResult.Done done -> record.acknowledge(sent, done.position());
                case TransactionResult.Failed failed -> {
                    SqlState state = failed.error().state();
                    assertThat(state)
                            .as(failed.error().message())
                            .isIn(
                                    SqlState.STATEMENT_COMPLETION_UNKNOWN,
                                    SqlState.CANNOT_CONNECT_NOW,
                                    SqlState.DISK_FULL,
                                    SqlState.QUERY_CANCELED);
                    sent.isRefused = state != SqlState.STATEMENT_COMPLETION_UNKNOWN;
                }
            }
            then.run();
        });
    }

    private List<ViewDef> viewsKnownTo(Clients gateway) {
        return gateway.controller().catalog().views().stream()
                .filter(view -> kinds.containsKey(view.id()))
                .toList();
    }

    private Set<SqlState> refusalsOf(ViewDef view) {
        return isPermanent(view) ? EnumSet.noneOf(SqlState.class) : EnumSet.of(SqlState.UNDEFINED_TABLE);
    }

    private void read(Clients gateway) {
        List<ViewDef> views = viewsKnownTo(gateway);
        if (!views.isEmpty()) {
            ViewDef view = views.get(random.nextInt(views.size()));
            Frontier atLeast = random.nextBoolean() ? record.acknowledged().restrict(view.sources()) : Frontier.EMPTY;
            Frontier floor = record.furthestShown(view.id()).join(atLeast);
            gateway.expect(
                    "a read of " + view.name(),
                    gateway.mirror.read(view, Exprs.TRUE, atLeast),
                    refusalsOf(view),
                    rows -> show(view, floor, rows));
        }
    }

    private void readAtOneMoment(Clients gateway) {
        List<ViewDef> views = viewsKnownTo(gateway);
        gateway.expect(
                "a moment", gateway.controller().takeMoment(), EnumSet.of(SqlState.CANNOT_CONNECT_NOW), moment -> {
                    Pin pin = gateway.mirror.pin(moment);
                    List<CompletableFuture<?>> reads = new ArrayList<>();
                    for (ViewDef view : views) {
                        CompletableFuture<ViewRows> read = pin.read(view, Exprs.TRUE);
                        Set<SqlState> refusals = refusalsOf(view);
                        refusals.add(SqlState.SERIALIZATION_FAILURE);
                        gateway.expect("a read of " + view.name() + " at " + moment, read, refusals, rows -> {
                            assertThat(rows.moment().frontier())
                                    .isEqualTo(moment.frontier().restrict(view.sources()));
                            show(view, Frontier.EMPTY, rows);
                        });
                        reads.add(read.whenComplete(
                                (_, failure) -> skippedMoments += failure != null && isPermanent(view) ? 1 : 0));
                    }
                    var _ = CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
                            .whenComplete((_, _) -> gateway.env.execute(pin::close));
                });
    }

    private void show(ViewDef view, Frontier floor, ViewRows rows) {
        record.show(
                view.id(),
                kinds.get(view.id()),
                floor,
                rows.moment(),
                History.accumulate(new HashMap<>(), rows.rows()));
    }

    /** Moves a subscriber here, as a client does when it reconnects with the last frontier that it has. */
    private void subscribe(Clients gateway, Scenario.Subscriber subscriber) {
        AtomicReference<Subscription> own = new AtomicReference<>();
        subscriber.connection = own;
        own.set(gateway.mirror.subscribe(
                new SubscriptionRequest(
                        subscriber.view, Exprs.TRUE, subscriber.frontier, Frontier.EMPTY, Duration.ZERO),
                () -> gateway.env.execute(() -> {
                    if (own.equals(subscriber.connection)) {
                        drain(subscriber, own.get());
                    } else {
                        own.get().close();
                    }
                })));
    }

    private void drain(Scenario.Subscriber subscriber, Subscription subscription) {
        for (Update update = subscription.poll(); update != null; update = subscription.poll()) {
            Frontier floor = subscriber.frontier == null ? Frontier.EMPTY : subscriber.frontier;
            History.accumulate(subscriber.rows, update.changes());
            subscriber.frontier = update.moment().frontier();
            record.show(subscriber.view.id(), kinds.get(subscriber.view.id()), floor, update.moment(), subscriber.rows);
        }
    }
}
