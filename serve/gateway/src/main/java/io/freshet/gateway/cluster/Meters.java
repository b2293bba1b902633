package io.freshet.gateway.cluster;

import io.freshet.gateway.limit.Claim;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/** What a gateway counts. All its loops share one of these. */
public record Meters(
        AtomicInteger connections,
        AtomicInteger subscriptions,
        AtomicInteger liveSeries,
        Counter liveReads,
        Timer commits,
        Timer reads,
        Counter preparedCommits,
        Counter copiedRows,
        Counter errors,
        Counter plans,
        Counter moves) {

    public static Meters in(MeterRegistry registry) {
        Gauge.builder("freshet.gateway.claimed.bytes", Claim::takenBytes)
                .description("Memory held for clients' big messages, statements, queries and cursors")
                .register(registry);
        return new Meters(
                gauge(registry, "connections", "Open SQL and HTTP connections"),
                gauge(registry, "subscriptions", "Running subscriptions"),
                gauge(registry, "live.queries", "Distinct live queries and subqueries that are kept up to date"),
                counter(registry, "live.reads", "Answers of live queries that had to be read afresh"),
                timer(registry, "commit", "From sending a commit to its source until the acknowledgement"),
                timer(registry, "read", "From the start of a query until its first row is at hand"),
                counter(registry, "prepared.commits", "Commits that took the short path for prepared writes"),
                counter(registry, "copied.rows", "Rows read by COPY FROM"),
                counter(registry, "errors", "Errors reported to SQL clients"),
                counter(registry, "plans", "Statements that had to be planned"),
                counter(registry, "moves", "Sessions that have moved to another loop"));
    }

    private static AtomicInteger gauge(MeterRegistry registry, String name, String description) {
        AtomicInteger value = new AtomicInteger();
        Gauge.builder("freshet.gateway." + name, value::get)
                .description(description)
                .register(registry);
        return value;
    }

    private static Counter counter(MeterRegistry registry, String name, String description) {
        return Counter.builder("freshet.gateway." + name)
                .description(description)
                .register(registry);
    }

    private static Timer timer(MeterRegistry registry, String name, String description) {
        return Timer.builder("freshet.gateway." + name)
                .description(description)
                .serviceLevelObjectives(LongStream.of(1, 2, 5, 10, 20, 50, 200, 1000)
                        .mapToObj(Duration::ofMillis)
                        .toArray(Duration[]::new))
                .register(registry);
    }
}
