package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Replacements;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Pin;
import io.freshet.mirror.Subscription;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.Update;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.TableDef;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One gateway's clients of the views in {@link Generations}. They also replace the view, and alter its table. */
final class ChangingClients {
    private static final Set<SqlState> DDL_REFUSALS = EnumSet.of(
            SqlState.STATEMENT_COMPLETION_UNKNOWN,
            SqlState.CANNOT_CONNECT_NOW,
            SqlState.SERIALIZATION_FAILURE,
            SqlState.UNDEFINED_COLUMN,
            SqlState.DEPENDENT_OBJECTS_STILL_EXIST);

    private final Clients gateway;
    private final Generations generations;

    /** A client's copy of a view, which outlives its connections. */
    static final class Copy {
        final String name;
        final Map<List<Long>, Long> rows = new HashMap<>();

        @Nullable
        Frontier frontier;

        @Nullable
        Subscription connection;

        long generation;

        Copy(String name) {
            this.name = name;
        }
    }

    ChangingClients(Clients gateway, Scenario scenario, Generations generations, List<Copy> copies) {
        this.gateway = gateway;
        this.generations = generations;
        Map<Integer, Runnable> actions = new TreeMap<>(Map.of(
                70, this::read,
                230, this::readBothAtOneMoment,
                900, () -> connect(copies.get(gateway.env.random().nextInt(copies.size()))),
                1100, this::replace,
                1700, this::dropAColumn));
        actions.forEach((millis, action) -> gateway.env.every(Duration.ofMillis(millis), () -> {
            if (scenario.loaded && catalog().view("dependent").isPresent()) {
                action.run();
            }
        }));
    }

    private Catalog catalog() {
        return gateway.controller().catalog();
    }

    /** Mostly it lets a replacement finish, but now and then it overtakes one. */
    private void replace() {
        Replacements pending = catalog().replacements();
        if (pending.drafts().isEmpty()
                || (gateway.env.random().nextInt(5) == 0
                        && pending.drafts().stream().noneMatch(pending::isClosing))) {
            change(generations.next(catalog()));
        }
    }

    private void dropAColumn() {
        TableDef table = catalog().table("a", "t").orElseThrow();
        table.visiblePlaces().stream()
                .filter(place -> place >= table.firstWidth()
                        && catalog().readersOf(table, place).isEmpty())
                .findFirst()
                .ifPresent(place -> change(List.of(new CatalogChange.AlterTable(table.withoutColumn(place)))));
    }

    private void change(List<CatalogChange> changes) {
        gateway.expect("a live change", gateway.controller().changeCatalog(changes), DDL_REFUSALS, _ -> {});
    }

    /** A read of a replaced definition is refused, which makes a real gateway plan again. */
    private void read() {
        String name = Generations.NAMES.get(gateway.env.random().nextInt(2));
        Frontier floor = generations.furthestShown(name);
        gateway.expect(
                "a read of " + name,
                gateway.mirror.read(catalog().view(name).orElseThrow(), Exprs.TRUE, Frontier.EMPTY),
                EnumSet.of(SqlState.UNDEFINED_TABLE),
                rows -> show(name, floor, rows));
    }

    private void readBothAtOneMoment() {
        Frontier floor = generations.furthestShown("changing").join(generations.furthestShown("dependent"));
        gateway.expect(
                "a moment", gateway.controller().takeMoment(), EnumSet.of(SqlState.CANNOT_CONNECT_NOW), moment -> {
                    Pin pin = gateway.mirror.pin(moment);
                    Set<Long> seen = new HashSet<>();
                    // The second read comes late enough for a switch to fall between the two.
                    var _ = readAt(pin, moment, "changing", floor, seen);
                    gateway.env.schedule(Duration.ofMillis(400), () -> {
                        var _ = readAt(pin, moment, "dependent", floor, seen).whenComplete((_, _) -> pin.close());
                    });
                });
    }

    private CompletableFuture<ViewRows> readAt(Pin pin, Moment moment, String name, Frontier floor, Set<Long> seen) {
        CompletableFuture<ViewRows> read =
                pin.read(catalog().asOf(moment.seq()).view(name).orElseThrow(), Exprs.TRUE);
        gateway.expect(
                "a read of " + name + " at " + moment, read, EnumSet.of(SqlState.SERIALIZATION_FAILURE), rows -> {
                    seen.add(show(name, floor, rows));
                    assertThat(seen)
                            .as("the generations that one transaction saw")
                            .hasSize(1);
                });
        return read;
    }

    private long show(String name, Frontier floor, ViewRows rows) {
        return generations.show(name, floor, rows.moment(), History.accumulate(new HashMap<>(), rows.rows()));
    }

    /** Moves a subscriber here, with the last frontier that it has. */
    private void connect(Copy copy) {
        Subscription[] self = new Subscription[1];
        boolean[] started = {false};
        SubscriptionRequest request = new SubscriptionRequest(
                catalog().view(copy.name).orElseThrow(), Exprs.TRUE, copy.frontier, Frontier.EMPTY, Duration.ZERO);
        self[0] = gateway.mirror.subscribe(request, () -> gateway.env.execute(() -> drain(copy, self[0], started)));
        copy.connection = self[0];
    }

    private void drain(Copy copy, Subscription subscription, boolean[] started) {
        if (!subscription.equals(copy.connection)) {
            subscription.close();
            return;
        }
        try {
            for (Update update = subscription.poll(); update != null; update = subscription.poll()) {
                started[0] = true;
                take(copy, update);
            }
        } catch (SqlException refusal) {
            // A frontier may be too old to resume from, but a running subscription outlasts any replacement.
            assertThat(refusal.state() == SqlState.SNAPSHOT_TOO_OLD && !started[0])
                    .as(refusal.getMessage())
                    .isTrue();
            copy.rows.clear();
            copy.frontier = null;
            copy.generation = 0;
            connect(copy);
        }
    }

    private void take(Copy copy, Update update) {
        History.accumulate(copy.rows, update.changes());
        long generation = generations.show(
                copy.name, Objects.requireNonNullElse(copy.frontier, Frontier.EMPTY), update.moment(), copy.rows);
        generations.handovers += copy.generation != 0 && copy.generation != generation ? 1 : 0;
        copy.generation = generation;
        copy.frontier = update.moment().frontier();
    }
}
