package io.freshet.controller;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.Property;
import io.freshet.runtime.Env;
import io.freshet.runtime.Timer;
import io.freshet.store.StoreAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets readers have a name's new meaning once no gateway can show the old one. Showing that takes a gateway which lacks the change
 * and a shard which can't tell it so. It is enough, then, that all gateways have heard, or that all shards have. A table
 * is used without any shard, so a name that hides one waits for all gateways.
 */
final class PassingNames {
    private static final Duration PERIOD = Duration.ofMillis(2);
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private record Waiter(long version, boolean mayPassViews, long sinceNanos, Consumer<List<String>> then) {}

    private record Mark(CatalogEntry.Key key, long version, boolean hidesTable) {}

    private final Env env;
    private final ControllerState state;
    private final CatalogDesk desk;
    private final CatalogSpread gateways;
    private final StoreAdmin stores;

    /** The versions of the catalog's marks, apart from those that hide tables. */
    private final NavigableSet<Long> versions = new TreeSet<>();

    private final NavigableSet<Long> hidingVersions = new TreeSet<>();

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
        hidingVersions.clear();
        marksIn(state.catalog()).forEach(mark -> (mark.hidesTable ? hidingVersions : versions).add(mark.version));
        if (versions.isEmpty() && hidingVersions.isEmpty()) {
            close();
        } else if (ticker == null) {
            ticker = env.every(PERIOD, this::review);
        }
        answer();
    }

    /** Calls back once the names that this version passed on can be read, or else with the gateways that they still wait for. */
    void await(long version, Consumer<List<String>> then) {
        boolean mayPassViews = versions.ceiling(version) != null;
        if (!mayPassViews && !hidingVersions.contains(version)) {
            whenSpread(then);
        } else {
            waiters.add(new Waiter(version, mayPassViews, env.nanoTime(), then));
        }
    }

    void close() {
        if (ticker != null) {
            ticker.cancel();
            ticker = null;
        }
    }

    private void review() {
        if (!isChanging
                && ((!versions.isEmpty() && isHeard(versions.first()))
                        || (!hidingVersions.isEmpty()
                                && gateways.lacking(hidingVersions.first()).isEmpty()))) {
            isChanging = true;
            desk.change(this::unmarkHeard, () -> isChanging = false);
        }
        answer();
    }

    private static Stream<Mark> marksIn(Catalog catalog) {
        return Stream.concat(
                catalog.properties(Property.Passing.class).map(mark -> new Mark(mark.key(), mark.version(), false)),
                catalog.properties(Property.Contested.class)
                        .map(mark -> new Mark(mark.key(), mark.version(), mark.hidesTable())));
    }

    private boolean isHeard(long version) {
        return stores.leastCatalogVersion() >= version
                || gateways.behind(version).isEmpty();
    }

    private List<CatalogChange> unmarkHeard(Catalog catalog) {
        return marksIn(catalog)
                .filter(mark -> mark.hidesTable ? gateways.lacking(mark.version).isEmpty() : isHeard(mark.version))
                .<CatalogChange>map(mark -> new CatalogChange.UnsetProperty(mark.key()))
                .toList();
    }

    private void answer() {
        for (Waiter waiter : List.copyOf(waiters)) {
            // A later change of the same name takes the mark's place, so its absence alone says nothing.
            List<String> awaited = awaitedBy(waiter);
            if (awaited.isEmpty() && !versions.contains(waiter.version) && !hidingVersions.contains(waiter.version)) {
                waiters.remove(waiter);
                whenSpread(waiter.then);
            } else if (!awaited.isEmpty() && env.nanoTime() - waiter.sinceNanos > PATIENCE.toNanos()) {
                waiters.remove(waiter);
                waiter.then.accept(awaited);
            }
        }
    }

    private List<String> awaitedBy(Waiter waiter) {
        long version = waiter.version;
        if (waiter.mayPassViews && !isHeard(version)) {
            return gateways.behind(version);
        }
        return hidingVersions.contains(version) ? gateways.lacking(version) : List.of();
    }

    private void whenSpread(Consumer<List<String>> then) {
        gateways.whenEverywhere(state.catalog().version(), () -> then.accept(List.of()));
    }
}
