package io.freshet.controller;

import io.freshet.plan.Catalog;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.Property;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.store.StoreAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets readers have a name's new meaning once no gateway can show the old one. Showing that takes a gateway which lacks the change
 * and a shard which can't tell it so. It is enough, then, that all gateways have heard, or that all shards have.
 */
final class PassingNames {
    private static final Duration PERIOD = Duration.ofMillis(2);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private record Waiter(long version, long sinceNanos, Consumer<List<String>> then) {}

    private final Env env;
    private final ControllerState state;
    private final CatalogDesk desk;
    private final CatalogSpread gateways;
    private final StoreAdmin stores;

    /** Those of the catalog's {@link Property.Passing} marks. */
    private final NavigableSet<Long> versions = new TreeSet<>();

    private final List<Waiter> waiters = new ArrayList<>();
    private @Nullable Timer ticker;
    private boolean isChanging;

    PassingNames(Env env, ControllerState state, CatalogDesk desk, CatalogSpread gateways, StoreAdmin stores) {
        this.env = env;
        this.state = state;
        this.desk = desk;
        this.gateways = gateways;
        this.stores = stores;
        catalogChanged();
    }

    void catalogChanged() {
        versions.clear();
        state.catalog().properties(Property.Passing.class).forEach(mark -> versions.add(mark.version()));
        if (versions.isEmpty()) {
            close();
        } else if (ticker == null) {
            ticker = env.every(PERIOD, this::review);
        }
        answer();
    }

    /** Calls back once the names that this version passed on can be read, or else with the gateways that they still wait for. */
    void await(long version, Consumer<List<String>> then) {
        if (versions.ceiling(version) == null) {
            whenSpread(then);
        } else {
            waiters.add(new Waiter(version, env.nanoTime(), then));
        }
    }

    void close() {
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    private void review() {
        if (!isChanging && isHeard(versions.first())) {
            isChanging = true;
            desk.change(this::unmarkHeard, () -> isChanging = false);
        }
        answer();
    }

    private boolean isHeard(long version) {
        return stores.leastCatalogVersion() >= version
                || gateways.behind(version).isEmpty();
    }

    private List<CatalogChange> unmarkHeard(Catalog catalog) {
        return catalog.properties(Property.Passing.class)
                .filter(mark -> isHeard(mark.version()))
                .<CatalogChange>map(mark -> new CatalogChange.UnsetProperty(mark.key()))
                .toList();
    }

    private void answer() {
        for (Waiter waiter : List.copyOf(waiters)) {
            // A later change of the same name takes the mark's place, so its absence alone says nothing.
            if (isHeard(waiter.version) && !versions.contains(waiter.version)) {
                waiters.remove(waiter);
                whenSpread(waiter.then);
            } else if (!isHeard(waiter.version) && env.nanoTime() - waiter.sinceNanos > PATIENCE.toNanos()) {
                waiters.remove(waiter);
                waiter.then.accept(gateways.behind(waiter.version));
            }
        }
    }

    private void whenSpread(Consumer<List<String>> then) {
        gateways.whenEverywhere(state.catalog().version(), () -> then.accept(List.of()));
    }
}
