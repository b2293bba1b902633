package io.freshet.checker.client;

import io.freshet.checker.model.View;
import io.freshet.servers.KafkaBroker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Each round is marked, and then sent to every partition in one transaction. Every fifth follows one that is aborted. An
 * append table, which expires into a rollup, and an upsert table both read the topic.
 */
final class FollowedKafka extends Followed {
    private static final int LANES = 3;
    private static final String TOPIC = "scans";
    private static final int PATIENCE_MILLIS = (int) Duration.ofMinutes(10).toMillis();

    private static final View VIEW = new View("audit_scanned", """
            SELECT CASE WHEN count(*) = 3 THEN min(last) ELSE 0 END AS round, coalesce(max(last), 0) AS last,
                   coalesce((SELECT round FROM carriers.audit_marks WHERE source = 'gates'), 0) AS marked,
                   count(*) FILTER (WHERE (scans = last AND rounds = last * (last + 1) / 2 AND l.round = last) IS NOT TRUE) AS wrong
            FROM (SELECT lane, sum(scans) AS scans, sum(rounds) AS rounds, max(last) AS last
                  FROM (TABLE gates.past UNION ALL SELECT lane, 1, round, round FROM gates.scans) s GROUP BY lane) e
            FULL JOIN gates.latest l USING (lane)""", List.of("carriers", "gates"));

    private final KafkaBroker broker = KafkaBroker.start("num.partitions=" + LANES);
    private final KafkaProducer<String, String> producer = new KafkaProducer<>(
            Map.of(
                    "bootstrap.servers",
                    broker.address(),
                    "transactional.id",
                    "courier",
                    "enable.metrics.push",
                    false,
                    "max.block.ms",
                    PATIENCE_MILLIS,
                    "delivery.timeout.ms",
                    PATIENCE_MILLIS,
                    "transaction.timeout.ms",
                    PATIENCE_MILLIS),
            new StringSerializer(),
            new StringSerializer());

    FollowedKafka(Context context) {
        super(context, "gates", VIEW);
        producer.initTransactions();
        producer.partitionsFor(TOPIC);
    }

    @Override
    List<String> definitions() {
        return List.of(
                "CREATE SOURCE gates FROM KAFKA (brokers '" + broker.address() + "')",
                """
                CREATE TABLE gates.scans (lane int, round bigint, at timestamptz)
                WITH (topic = 'scans', timestamp_column = at, expire_by = at, expire_after = '5 seconds')""",
                """
                CREATE TABLE gates.past ON EXPIRY AS
                SELECT lane, count(*) AS scans, sum(round) AS rounds, max(round) AS last FROM gates.scans GROUP BY lane""",
                "CREATE TABLE gates.latest (lane int PRIMARY KEY, round bigint) WITH (topic = 'scans')",
                "CREATE MATERIALIZED VIEW " + VIEW.name() + " WITH (consistency = 'causal') AS " + VIEW.query());
    }

    @Override
    boolean fitsMark(long[] row) {
        return row[1] <= row[2];
    }

    /** No partition lacks or repeats a round. */
    @Override
    boolean holds(long[] row) {
        return row[3] == 0;
    }

    @Override
    void deliver(long round, Courier courier) {
        courier.mark();
        if (round % 5 == 0) {
            send(-round);
            producer.abortTransaction();
        }
        String offsets = send(round);
        producer.commitTransaction();
        acknowledged(round);
        courier.readBack(offsets);
    }

    /** Begins a transaction, and gives the places of its records. */
    private String send(long round) {
        producer.beginTransaction();
        List<Future<RecordMetadata>> sent = IntStream.range(0, LANES)
                .mapToObj(lane -> producer.send(new ProducerRecord<>(
                        TOPIC, lane, Integer.toString(lane), "{\"lane\": %d, \"round\": %d}".formatted(lane, round))))
                .toList();
        StringJoiner places = new StringJoiner(",");
        for (Future<RecordMetadata> each : sent) {
            try {
                places.add(
                        TOPIC + ":" + each.get().partition() + ":" + each.get().offset());
            } catch (InterruptedException | ExecutionException e) {
                throw new IllegalStateException(e);
            }
        }
        return places.toString();
    }

    @Override
    void crash() {
        broker.kill();
    }

    @Override
    void startAgain() {
        broker.startAgain();
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
        broker.close();
    }
}
