package io.freshet.checker.judge;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.EnumMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Judges reported lags by the age that clients can prove. A frontier's moment came after every commit that it holds was
 * sent, and before any that it lacks was acknowledged.
 */
final class Lags {
    /** The manual has lag sampled once a second. */
    private static final long TOLERANCE_MILLIS = 1000;

    private final Function<String, Ledger> ledgers;
    private final Verdict verdict;
    private final Queue<ReportedLag> waiting = new ConcurrentLinkedQueue<>();

    /** How far outside the provable ages the reports were: below zero for too little lag. */
    private final Map<ReportedLag.Route, LongSummaryStatistics> errors = new EnumMap<>(ReportedLag.Route.class);

    Lags(Function<String, Ledger> ledgers, Verdict verdict) {
        this.ledgers = ledgers;
        this.verdict = verdict;
    }

    void add(ReportedLag lag) {
        waiting.add(lag);
    }

    /** Judges the reports whose frontiers the ledgers have reached. */
    void catchUp() {
        for (int left = waiting.size(); left > 0; left--) {
            ReportedLag lag = waiting.remove();
            if (lag.latest().positions().entrySet().stream()
                    .allMatch(entry -> ledgers.apply(entry.getKey()).readUpTo() >= entry.getValue())) {
                judge(lag);
            } else {
                waiting.add(lag);
            }
        }
    }

    private void judge(ReportedLag lag) {
        Window moment = Window.of(lag.frontier(), ledgers);
        long before = Window.of(lag.latest(), ledgers).before();
        long least = before < lag.notBefore() ? NANOSECONDS.toMillis(lag.notBefore() - before) : 0;
        long most = moment.after() == Long.MIN_VALUE
                ? Long.MAX_VALUE
                : NANOSECONDS.toMillis(lag.notAfter() - moment.after());
        long error = lag.millis() < least ? lag.millis() - least : Math.max(0, lag.millis() - most);
        errors.computeIfAbsent(lag.route(), _ -> new LongSummaryStatistics()).accept(error);
        verdict.check(
                Promise.TRUE_LAG,
                Math.abs(error) <= TOLERANCE_MILLIS,
                () -> lag
                        + (error < 0 ? ", but it was at least %,d" : ", but it was at most %,d")
                                .formatted(error < 0 ? least : most));
    }

    @Override
    public String toString() {
        return errors.entrySet().stream()
                .map(entry -> "%s %,d (%+d to %+d ms)"
                        .formatted(
                                entry.getKey(),
                                entry.getValue().getCount(),
                                entry.getValue().getMin(),
                                entry.getValue().getMax()))
                .collect(Collectors.joining(", ", "lags judged, and their worst errors: ", ""));
    }
}
