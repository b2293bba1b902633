package io.freshet.checker.fault;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.judge.Verdict;
import io.freshet.checker.measure.Meter;
import io.freshet.checker.measure.Wait;
import io.freshet.checker.measure.Waits;
import io.freshet.checker.model.View;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What is promised about time during a fault. Right answers are promised during all of them.
 *
 * @param stalledViews the sources whose views may fall behind
 * @param stalledWrites the sources whose writers may wait
 * @param culprits what views stand still for, which they must name
 * @param isStall whether the stalled views must be fresh soon after the fault ends
 * @param sinksMayStall whether sinks may fall behind views that go on
 */
public record Limits(
        List<String> stalledViews,
        List<String> stalledWrites,
        List<String> culprits,
        boolean isStall,
        boolean sinksMayStall) {
    public static final Duration FRESHNESS = Duration.ofSeconds(2);
    public static final Duration WRITE_OUTAGE = Duration.ofSeconds(1);
    private static final Duration RESUMING = Duration.ofSeconds(5);
    private static final Duration STATUS = Duration.ofSeconds(3);
    private static final Duration CATCHING_UP = Duration.ofSeconds(5);

    /** One node fails, and nobody should notice much. */
    static final Limits ONE_NODE = new Limits(List.of(), List.of(), List.of());
    /** More than one failure at once: the cluster need only come back. */
    public static final Limits NONE = new Limits(View.SOURCES, View.SOURCES, List.of());

    /** Any view may stall, but writes go on. */
    static final Limits VIEWS_STALL = new Limits(View.SOURCES, List.of(), List.of());
    /** Allows nothing more, and asks that whatever stalled is soon fresh again. */
    static final Limits CATCH_UP = new Limits(List.of(), List.of(), List.of(), true, false);
    /** The sinks' targets are away, which must delay nobody else. */
    static final Limits SINKS_STALL = new Limits(List.of(), List.of(), List.of(), false, true);

    Limits(List<String> stalledViews, List<String> stalledWrites, List<String> culprits) {
        this(stalledViews, stalledWrites, culprits, !culprits.isEmpty(), false);
    }

    /** The limits that are left when this and another fault happen together. */
    Limits and(Limits other) {
        return new Limits(
                union(stalledViews, other.stalledViews),
                union(stalledWrites, other.stalledWrites),
                Stream.concat(culprits.stream(), other.culprits.stream()).toList(),
                isStall || other.isStall,
                sinksMayStall || other.sinksMayStall);
    }

    public Duration worstFreshness(Waits waits) {
        return waits.worst(Wait.Kind.FRESHNESS, sources -> Collections.disjoint(sources, stalledViews));
    }

    /** Checks the times of one fault, in which stalled views gave these reasons. */
    public void check(Waits waits, Duration recovery, Map<Meter.Route, Set<String>> reasons, Verdict verdict) {
        Duration resumed = waits.worst(Wait.Kind.RESUMED, sources -> Collections.disjoint(sources, stalledViews));
        Duration outage = waits.worst(Wait.Kind.WRITE, sources -> Collections.disjoint(sources, stalledWrites));
        check(verdict, Promise.FRESH, "a subscriber waited", worstFreshness(waits), FRESHNESS);
        check(verdict, Promise.FRESH, "a failed gateway's subscriber waited", resumed, RESUMING);
        check(verdict, Promise.WRITES_RESUME, "a writer waited", outage, WRITE_OUTAGE);
        check(verdict, Promise.STATUS_ANSWERS, "status took", waits.worst(Wait.Kind.STATUS), STATUS);
        Duration sink = waits.worst(Wait.Kind.SINK, sources -> Collections.disjoint(sources, stalledViews));
        if (!sinksMayStall && sink.isPositive()) {
            check(verdict, Promise.FRESH, "a sink's target waited", sink, RESUMING);
        }
        if (isStall()) {
            check(verdict, Promise.RECOVERS, "the stalled views caught up in", recovery, CATCHING_UP);
        }
        if (!culprits.isEmpty()) {
            for (Meter.Route route : Meter.Route.values()) {
                String given = reasons.getOrDefault(route, Set.of()).toString();
                verdict.check(
                        Promise.SAYS_WHY,
                        culprits.stream().allMatch(given::contains),
                        () -> "the reasons by " + route + " don't name " + culprits + ": " + given);
            }
        }
    }

    private static void check(Verdict verdict, Promise promise, String what, Duration time, Duration limit) {
        verdict.check(
                promise,
                time.compareTo(limit) <= 0,
                () -> "%s %d ms, and the limit is %d".formatted(what, time.toMillis(), limit.toMillis()));
    }

    private static List<String> union(List<String> some, List<String> others) {
        return View.SOURCES.stream()
                .filter(source -> some.contains(source) || others.contains(source))
                .toList();
    }
}
