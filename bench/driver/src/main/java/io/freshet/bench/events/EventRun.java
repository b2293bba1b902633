package io.freshet.bench.events;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Progress;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Percentiles;
import io.freshet.bench.profile.Profile;
import io.freshet.bench.profile.Sampler;
import io.freshet.bench.scenario.Cluster;
import java.io.PrintWriter;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/** Sends the events to a topic of its own, and measures how soon a latest-position view and a windowed count show them. */
public final class EventRun {
    /** The timed subscriber of the latest positions takes one truck in so many. All are checked at the end. */
    private static final int WATCHED_ONE_IN = 16;

    private static final Duration LEAD = Duration.ofSeconds(2);
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final int STRETCHES = 15;

    /**
     * The topic would otherwise take five times the disk of a copy of the table. A broker syncs each segment as it ends, so without the jitter all
     * partitions would take the disk at once. See journal/append-tables.md.
     */
    private static final Map<String, String> SHORT_RETENTION = Map.of(
            "retention.ms", "40000", "segment.ms", "3000", "segment.jitter.ms", "2000", "file.delete.delay.ms", "0");

    /** How long an event may outstay its life. */
    private static final int LATE_SECONDS = 3;

    /** With a life of 0, no event expires. */
    public record Plan(
            String brokers,
            long seed,
            int trucks,
            int rate,
            int warmUpSeconds,
            int seconds,
            int lifeSeconds,
            boolean isProfiled) {}

    /**
     * A run whose answers were all right.
     *
     * @param eventsPerSecond those of the measured time, over the time until the views had the last
     * @param acknowledgement how long after its time the broker acknowledged an event
     * @param worstMillis the worst freshness of the latest positions, stretch by stretch
     * @param cores the CPU of each role
     * @param profile where the time went, in Markdown, if that was asked for
     */
    public record Result(
            long eventsPerSecond,
            long frontiersChecked,
            Percentiles acknowledgement,
            Percentiles latest,
            Percentiles counts,
            List<Long> worstMillis,
            Map<String, Percentiles> stages,
            Map<String, Double> cores,

            String profile) {}

    private final Cluster cluster;
    private final Plan plan;
    private final Supplier<List<Cost.Use>> uses;
    private final PrintWriter out;
    private final Map<String, Object> settings;
    private final String topic;
    private final long eachFleet;

    /** The uses are those of the nodes, and of anything else that is to be counted. */
    public EventRun(Cluster cluster, Plan plan, Supplier<List<Cost.Use>> uses, PrintWriter out) {
        this.cluster = cluster;
        this.plan = plan;
        this.uses = uses;
        this.out = out;
        this.settings = Map.of("bootstrap.servers", plan.brokers, "enable.metrics.push", false);
        this.topic = "pings-" + Long.toUnsignedString(plan.seed, Character.MAX_RADIX);
        this.eachFleet = (long) plan.rate * (plan.warmUpSeconds + plan.seconds) / Pings.FLEETS;
    }

    public Result run() throws SQLException {
        try (Admin admin = Admin.create(settings);
                Connection control = connect();
                Connection forLatest = connect();
                Connection forCounts = connect();
                Statement sql = control.createStatement()) {
            admin.createTopics(List.of(
                            new NewTopic(topic, Optional.of(Pings.FLEETS), Optional.empty()).configs(SHORT_RETENTION)))
                    .all()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
            try {
                define(sql);
                return measure(sql, forLatest, forCounts);
            } finally {
                forLatest.abort(Runnable::run);
                forCounts.abort(Runnable::run);
                admin.deleteTopics(List.of(topic));
            }
        }
    }

    private Connection connect() throws SQLException {
        Connection connection = cluster.gateways().firstEntry().getValue().connect();
        try (Statement sql = connection.createStatement()) {
            sql.execute("SET TimeZone = 'UTC'");
        }
        return connection;
    }

    private void define(Statement sql) throws SQLException {
        sql.execute(
                "CREATE SOURCE gps FROM KAFKA (brokers '" + plan.brokers.replace("'", "''") + "', sslmode 'disable')");
        sql.execute(String.join(
                ";",
                Pings.TABLE.formatted(
                        topic,
                        plan.lifeSeconds == 0 ? "" : ", expire_by = at, expire_after = '" + plan.lifeSeconds + " s'"),
                Pings.LATEST,
                plan.lifeSeconds == 0 ? Pings.COUNTS : Pings.COUNTS_WITH_EXPIRY));
        sql.execute("TABLE latest; TABLE counts");
    }

    private Result measure(Statement sql, Connection forLatest, Connection forCounts) throws SQLException {
        Pings pings = new Pings(
                plan.seed,
                plan.trucks,
                plan.rate,
                1000 * (System.currentTimeMillis() + LEAD.toMillis()),
                plan.lifeSeconds);
        Senders senders = new Senders(settings, topic, pings, eachFleet);
        long from = senders.dueNanos(0, 0) + plan.warmUpSeconds * Clock.SECOND;
        Watcher.Latest latest = new Watcher.Latest(pings, WATCHED_ONE_IN);
        Watcher counts = new Watcher.Counts(pings);
        CompletableFuture<?> watching = CompletableFuture.anyOf(
                watch(latest, forLatest, "latest WHERE " + latest.filter(), senders, from),
                watch(counts, forCounts, "counts", senders, from));

        Progress warming = new Progress(out, "Warming up for %,d s", plan.warmUpSeconds);
        await(() -> Clock.now() - from >= 0, from, watching);
        warming.finish();
        Cost cost = new Cost();
        cost.sample(uses.get());
        Supplier<Insides> insides = cluster.insides();
        var _ = insides.get();
        Profile profile = plan.isProfiled ? new Sampler(cluster::processes, cluster.insides()) : Profile.OFF;
        profile.begin("Events", "Under load");
        Progress progress = new Progress(out, "Showing %,d events", eachFleet * Pings.FLEETS);
        await(
                () -> {
                    progress.set(counts.total());
                    return counts.total() == eachFleet * Pings.FLEETS;
                },
                from + plan.seconds * Clock.SECOND,
                watching);
        sql.execute("REFRESH MATERIALIZED VIEW latest");
        double seconds = Clock.secondsSince(from);
        cost.sample(uses.get());
        Map<String, Percentiles> stages = insides.get().stages();
        profile.pause();
        profile.close();
        progress.finish();

        senders.awaitAll();
        checkExpiry(sql, pings);
        checkAllTrucks(sql, pings);
        require(watching);
        return new Result(
                Math.round((double) plan.rate * plan.seconds / seconds),
                latest.frontiers() + counts.frontiers(),
                lateness(senders, from),
                latest.freshness(),
                counts.freshness(),
                latest.worstBy(Math.ceilDiv(plan.seconds, STRETCHES)),
                stages,
                cost.cpuSecondsPer(seconds),
                profile.text());
    }

    private static CompletableFuture<?> watch(
            Watcher watcher, Connection connection, String subject, Senders senders, long from) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        watcher.watch(connection, subject, senders, from);
                    } catch (SQLException e) {
                        throw new BenchException("the subscription to " + subject + " ended: " + e.getMessage());
                    }
                },
                Thread.ofPlatform().daemon().name("watcher")::start);
    }

    private static void await(BooleanSupplier condition, long dueNanos, CompletableFuture<?> watching) {
        while (!condition.getAsBoolean()) {
            require(watching);
            if (Clock.now() - dueNanos > PATIENCE.toNanos()) {
                throw new BenchException("the views are over " + PATIENCE.toMinutes() + " minutes behind");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    private static void require(CompletableFuture<?> watching) {
        if (watching.isDone()) {
            throw new BenchException(
                    watching.isCompletedExceptionally()
                            ? String.valueOf(watching.exceptionNow().getMessage())
                            : "a subscription ended");
        }
    }

    /** The counts have shown that the rollup and the table have each event once. */
    private void checkExpiry(Statement sql, Pings pings) throws SQLException {
        if (plan.lifeSeconds == 0) {
            return;
        }
        long least = eventsOlderThan(plan.lifeSeconds + LATE_SECONDS, pings);
        try (ResultSet row = sql.executeQuery("SELECT coalesce(sum(count), 0) FROM gps.past")) {
            long expired = row.next() ? row.getLong(1) : -1;
            long most = eventsOlderThan(plan.lifeSeconds, pings);
            if (expired < least || expired > most) {
                throw new BenchException(expired + " events have expired, and not between " + least + " and " + most);
            }
        }
    }

    private long eventsOlderThan(int seconds, Pings pings) {
        long micros = 1000 * (System.currentTimeMillis() - 1000L * seconds);
        return IntStream.range(0, Pings.FLEETS)
                .mapToLong(fleet -> Math.min(eachFleet, pings.countBefore(fleet, micros)))
                .sum();
    }

    private void checkAllTrucks(Statement sql, Pings pings) throws SQLException {
        Watcher.Latest all = new Watcher.Latest(pings, 1);
        try (ResultSet row = sql.executeQuery("TABLE latest")) {
            while (row.next()) {
                all.onRow(
                        1,
                        new String[] {"", "", row.getString(1), row.getString(2), row.getString(3), row.getString(4)});
            }
        }
        all.checkUpTo(LongStream.generate(() -> eachFleet).limit(Pings.FLEETS).toArray());
    }

    private Percentiles lateness(Senders senders, long from) {
        Histogram nanos = new Histogram(2);
        for (int fleet = 0; fleet < Pings.FLEETS; fleet++) {
            for (long offset = 0; offset < eachFleet; offset += Senders.SAMPLING) {
                if (senders.dueNanos(fleet, offset) - from >= 0) {
                    nanos.recordValue(
                            Math.max(0, senders.acknowledgedNanos(fleet, offset) - senders.dueNanos(fleet, offset)));
                }
            }
        }
        return Percentiles.of(nanos);
    }
}
