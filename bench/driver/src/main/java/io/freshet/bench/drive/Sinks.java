package io.freshet.bench.drive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.measure.Clock;
import io.freshet.bench.verify.Bag;
import io.freshet.bench.verify.Sample;
import io.freshet.bench.wire.Endpoint;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Sinks on Lumen's views, readers of their targets' progress, and subscribers that tell which steps of the views changed rows. */
public final class Sinks implements AutoCloseable {
    /**
     * How many sinks to run, and into what.
     *
     * @param postgres the URL of an empty database
     * @param kafka the brokers that take every second sink, or null for none
     */
    public record Plan(int count, String postgres, @Nullable String kafka) {
        public static final Plan NONE = new Plan(0, "", null);
    }

    private record Sink(String view, String key) {}

    /** Each region has a view of each of these. */
    private static final List<Sink> FAMILIES = List.of(
            new Sink("late_board", "shipment_id"),
            new Sink("late_by_carrier", "carrier_id"),
            new Sink("depot_backlog", "depot_id, status"),
            new Sink("next_arrivals", "depot_id, place"),
            new Sink("order_funnel", "status, priority"));

    public static final int MOST = 30 * FAMILIES.size();

    private static final Duration POLL = Duration.ofMillis(2);
    private static final String PROGRESS_SUFFIX = ".freshet-progress";

    private final Plan plan;
    private final Run run;
    private final List<String> tables = new ArrayList<>();
    private final List<String> topics = new ArrayList<>();
    private final Map<String, Frontier> reached = new ConcurrentHashMap<>();
    private volatile boolean isClosed;

    public Sinks(Plan plan, Run run) {
        this.plan = plan;
        this.run = run;
    }

    public void start(Gateways gateways) throws SQLException {
        for (int number = 0; number < plan.count(); number++) {
            Sink family = FAMILIES.get(number % FAMILIES.size());
            String view = "%s_r%02d".formatted(family.view(), 1 + number / FAMILIES.size());
            boolean isTopic = plan.kafka() != null && number % 2 == 1;
            (isTopic ? topics : tables).add(view);
            String target = isTopic
                    ? "KAFKA (brokers " + literal(plan.kafka()) + ", sslmode 'disable', topic"
                    : "POSTGRES (url " + literal(plan.postgres()) + ", table";
            try (Connection connection = gateways.connect(number);
                    Statement sql = connection.createStatement()) {
                sql.execute("CREATE SINK %1$s FROM %1$s INTO %2$s '%1$s', key (%3$s))"
                        .formatted(view, target, family.key()));
            }
            Connection subscriber = gateways.connect(number);
            Thread.ofPlatform()
                    .daemon()
                    .name("sink-view")
                    .start(run.supervisor().watched(() -> watchView(view, subscriber)));
        }
        if (!tables.isEmpty()) {
            Thread.ofPlatform()
                    .daemon()
                    .name("sink-tables")
                    .start(run.supervisor().watched(this::watchTables));
        }
        if (!topics.isEmpty()) {
            Thread.ofPlatform()
                    .daemon()
                    .name("sink-topics")
                    .start(run.supervisor().watched(this::watchTopics));
        }
    }

    /** Waits until every target holds these commits, and hands the oracle each table. */
    public void finish(Frontier heads, Duration limit) throws SQLException {
        run.supervisor()
                .await(
                        () -> reached.size() == plan.count()
                                && reached.values().stream().allMatch(frontier -> frontier.covers(heads)),
                        limit,
                        () -> "some sinks are behind " + heads + ": " + reached);
        for (String table : tables) {
            try (Connection connection = Endpoint.of(plan.postgres()).connect();
                    Statement sql = connection.createStatement()) {
                sql.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL TimeZone = 'UTC'");
                ResultSet progress =
                        sql.executeQuery("SELECT frontier FROM freshet_progress WHERE table_name = " + literal(table));
                progress.next();
                Frontier frontier = Frontier.parse(progress.getString(1)).withoutLabels();
                run.findings()
                        .sample(new Sample(
                                Sample.Origin.SINK, table, null, frontier, Bag.of(sql.executeQuery("TABLE " + table))));
            }
        }
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void watchView(String view, Connection connection) {
        try (connection;
                Statement sql = connection.createStatement()) {
            sql.execute("SET freshet.progress_interval = 0");
            CopyOut lines = connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut("COPY (SUBSCRIBE " + view + ") TO STDOUT");
            Frontier last = null;
            for (boolean hasRows = false; !isClosed; ) {
                String[] fields = new String(Check.notNull(lines.readFromCopy(), "a line"), UTF_8).split("\t", 3);
                boolean closes = fields[1].equals("0");
                if (closes) {
                    Frontier frontier = Frontier.parse(fields[0]).withoutLabels();
                    if (hasRows && last != null) {
                        run.meters().sinks().changed(view, last, frontier);
                    }
                    last = frontier;
                }
                hasRows = !closes;
            }
        } catch (SQLException e) {
            if (!isClosed) {
                throw BenchException.of(e);
            }
        }
    }

    private void watchTables() {
        try (Connection connection = Endpoint.of(plan.postgres()).connect();
                Statement sql = connection.createStatement()) {
            while (!isClosed) {
                try (ResultSet row = sql.executeQuery("SELECT table_name, frontier FROM freshet_progress")) {
                    while (row.next()) {
                        saw(row.getString(1), row.getString(2));
                    }
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        } catch (SQLException e) {
            throw BenchException.of(e);
        }
    }

    private void watchTopics() {
        ObjectMapper json = new ObjectMapper();
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                String.valueOf(plan.kafka()),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "enable.metrics.push",
                false);
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(topics.stream()
                    .map(topic -> new TopicPartition(topic + PROGRESS_SUFFIX, 0))
                    .toList());
            while (!isClosed) {
                for (ConsumerRecord<String, String> progress : consumer.poll(Duration.ofMillis(100))) {
                    saw(
                            progress.key(),
                            json.readTree(progress.value()).path("frontier").textValue());
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void saw(String view, @Nullable String text) {
        if (text != null) {
            Frontier frontier = Frontier.parse(text).withoutLabels();
            Frontier before = reached.put(view, frontier);
            if (before != null && !frontier.covers(before)) {
                run.findings().wrong("the sink of " + view + " went from " + before + " to " + frontier);
            } else if (before != null && !before.equals(frontier)) {
                run.meters().sinks().stored(view, before, frontier, Clock.now());
            }
        }
    }

    private static String literal(@Nullable String text) {
        return "'" + String.valueOf(text).replace("'", "''") + "'";
    }
}
