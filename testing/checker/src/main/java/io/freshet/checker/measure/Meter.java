package io.freshet.checker.measure;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArraySet;

/** Collects clients' waits into every period that is open. A wait that hasn't ended counts as far as it has got. */
public final class Meter {
    /** A client that waits. */
    public interface Waiter {
        /** Reports how long it has waited so far. */
        void report(Meter meter);
    }

    /** The routes by which a client is told why a view is stalled. */
    public enum Route {
        SQL_NOTICE,
        HTTP_EVENT,
        CATALOG
    }

    private final Set<Waiter> waiters = new CopyOnWriteArraySet<>();
    private final Set<Waits> periods = new CopyOnWriteArraySet<>();
    private final Map<Route, Set<String>> reasons = new ConcurrentHashMap<>();

    public void watch(Waiter waiter) {
        waiters.add(waiter);
    }

    public void add(Wait wait, long nanos) {
        periods.forEach(period -> period.add(wait, nanos));
    }

    public Waits open() {
        Waits period = new Waits();
        periods.add(period);
        return period;
    }

    public Waits close(Waits period) {
        sample();
        periods.remove(period);
        return period;
    }

    /** Has every client report its unfinished wait. */
    public void sample() {
        waiters.forEach(waiter -> waiter.report(this));
    }

    public void toldWhy(Route route, String reason) {
        reasons.computeIfAbsent(route, _ -> ConcurrentHashMap.newKeySet()).add(reason);
    }

    /** The reasons that came by each route since the last call. */
    public Map<Route, Set<String>> takeReasons() {
        Map<Route, Set<String>> taken = Map.copyOf(reasons);
        reasons.clear();
        return taken;
    }
}
