package io.freshet.worker;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.ViewShares;
import io.freshet.dataflow.Dataflow;
import io.freshet.dataflow.Profiler;
import io.freshet.dataflow.Usage;
import io.freshet.plan.OperatorProfile;
import io.freshet.runtime.Env;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Measures what each operator of a range holds and does, from one reading to the next. */
final class OperatorMeter {
    private final Env env;
    private final Profiler profiler;
    private final List<Long> compiledOrder;
    private final List<Optional<String>> descriptions;
    private Usage before;
    private volatile Usage lately;
    private long readAt;

    OperatorMeter(Env env, Dataflow group, Usage first, List<ViewDef> views) {
        this.env = env;
        this.profiler = group.newProfiler();
        this.compiledOrder = views.stream().map(ViewDef::id).toList();
        this.descriptions = profiler.descriptions();
        this.before = first;
        this.lately = before;
        this.readAt = env.nanoTime();
    }

    void read(Usage now) {
        lately = now.perSecondSince(before, env.nanoTime() - readAt);
        before = now;
        readAt = env.nanoTime();
    }

    /** The shares of these views, which are the compiled ones in any order. */
    ViewShares shares(List<Long> views) {
        Profiler.Shares shares = profiler.shares(lately);
        Map<Long, Integer> places = new HashMap<>();
        compiledOrder.forEach(view -> places.put(view, places.size()));
        int[] order = views.stream().mapToInt(places::get).toArray();
        int[] costliest = profiler.costliest(lately, descriptions);
        return ViewShares.of(
                Arrays.stream(order).mapToDouble(place -> shares.state()[place]).toArray(),
                Arrays.stream(order).mapToDouble(place -> shares.work()[place]).toArray(),
                Arrays.stream(order)
                        .mapToObj(place ->
                                costliest[place] < 0 ? Optional.<String>empty() : descriptions.get(costliest[place]))
                        .toList());
    }

    /** Whether the passing of time lately changed far more rows than writes did. */
    boolean isDrivenByClock() {
        return profiler.isDrivenByClock(lately);
    }

    /** The views that would take about half of the work to another group, or of the state. There may be none. */
    List<Long> half(boolean ofState) {
        return ofState ? profiler.halfOfState(lately) : profiler.halfOfWork(lately);
    }

    /** Any thread may ask. */
    List<OperatorProfile> profile(long view) {
        return profiler.operatorsOf(view, lately);
    }
}
