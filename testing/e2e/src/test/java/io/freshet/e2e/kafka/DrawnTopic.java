package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.bytes;
import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** A topic whose settings and records a seed draws, with a source and a table of its own, and what that table must have. */
final class DrawnTopic {
    private static final int KEYS = 8;
    private static final String UNKNOWN = "22000";
    private static final String DAY = "86400000";

    enum Envelope {
        APPEND,
        UPSERT,
        DEBEZIUM
    }

    /** What becomes of the topic while nobody reads it. */
    enum Harm {
        NONE,
        MORE_PARTITIONS,
        COMPACTION,
        COMPACTION_OF_DELETES,
        COMPACTION_THAT_IS_THEN_ENDED,
        RETENTION,
        A_NEW_TOPIC
    }

    private enum Kind {
        WHOLE,
        WITHOUT_NOTES,
        DELETE
    }

    /** Its timestamp is also its value, and its notes. */
    private record Sent(long millis, long key, Kind kind) {}

    private record Row(long value, String notes) {}

    private final String name;
    private final Harm harm;
    private final KafkaTrial trial;
    private final Random random;
    private final Envelope envelope;
    private final boolean isTransactional;
    private final boolean startsAtEnd;
    private final String compression;
    private final List<String> story = new ArrayList<>();

    private final List<Sent> everSent = new ArrayList<>();

    /** What the table stands for. */
    private final List<Sent> history = new ArrayList<>();

    /** An append table keeps these, whatever becomes of the topic. */
    private final Set<Sent> read = new HashSet<>();

    private int partitions;
    private long lastMillis;
    private long nextKey = KEYS;
    private int copiedRecords;
    private boolean mayStop;
    private boolean mayLackNotes;

    DrawnTopic(KafkaTrial trial, String name, Envelope envelope, Harm harm, long seed) {
        this.trial = trial;
        this.name = name;
        this.envelope = envelope;
        this.harm = harm;
        this.random = new Random(seed);
        this.isTransactional = random.nextInt(3) == 0;
        this.startsAtEnd = random.nextInt(3) == 0;
        this.compression = List.of("none", "gzip", "lz4", "zstd").get(random.nextInt(4));
        this.partitions = random.nextInt(1, 4);
    }

    void begin() throws Exception {
        createTopic();
        send();
        if (startsAtEnd) {
            history.clear();
        }
        trial.createSource(name, "");
        trial.sql(
                "CREATE TABLE %1$s.t (id bigint %2$s, value bigint, notes text) WITH (topic = '%1$s', envelope = '%3$s', start = '%4$s')"
                        .formatted(
                                name,
                                envelope == Envelope.APPEND ? "" : "PRIMARY KEY",
                                envelope.name().toLowerCase(Locale.ROOT),
                                startsAtEnd ? "latest" : "earliest"));
    }

    /** Each partition gets a new key, and then the old ones change. */
    void send() throws Exception {
        List<Sent> burst = new ArrayList<>();
        IntStream.range(0, partitions).forEach(_ -> burst.add(draw(nextKey++, Kind.WHOLE)));
        Set<Long> live = new HashSet<>(rows().keySet());
        for (int left = random.nextInt(10, 40); left > 0; left--) {
            long key = random.nextInt(KEYS);
            int dice = envelope == Envelope.APPEND || !live.contains(key) ? 9 : random.nextInt(10);
            Kind kind = dice < 2
                    ? Kind.DELETE
                    : dice < 7 && envelope == Envelope.DEBEZIUM ? Kind.WITHOUT_NOTES : Kind.WHOLE;
            burst.add(draw(key, kind));
            var _ = kind == Kind.DELETE ? live.remove(key) : live.add(key);
        }
        send(burst);
    }

    void noteCopy() {
        copiedRecords = history.size();
    }

    void notePutBack() {
        story.add("the broker was put back");
        history.subList(copiedRecords, history.size()).clear();
        mayStop = true;
    }

    /** It has nothing to accept, so it must accept nothing later. */
    void maybeResyncEarly() throws SQLException {
        if (random.nextInt(3) == 0) {
            story.add("RESYNC came before the harm");
            trial.sql("ALTER SOURCE " + name + " RESYNC");
        }
    }

    void dealHarm() throws Exception {
        send();
        switch (harm) {
            case NONE -> {}
            case MORE_PARTITIONS -> {
                partitions += random.nextInt(1, 3);
                trial.growTopic(name, partitions);
            }
            case COMPACTION, COMPACTION_OF_DELETES, COMPACTION_THAT_IS_THEN_ENDED -> compact();
            case RETENTION -> {
                TopicPartition partition = new TopicPartition(name, random.nextInt(partitions));
                trial.purge(
                        name,
                        partition.partition(),
                        trial.endsOf(Set.of(partition)).getOrDefault(partition, 0L));
                mayStop = true;
            }
            case A_NEW_TOPIC -> {
                trial.deleteTopic(name);
                eventually(this::createTopic);
                mayStop = true;
            }
        }
        send();
    }

    /** The table has just what was sent, or its source has stopped for a reason. After RESYNC it has what the broker has. */
    void check() throws Exception {
        List<String> found = rowsUnlessStopped();
        boolean wasStopped = found == null;
        for (int tries = 0; found == null; tries++) {
            assertThat(mayStop && tries < 5)
                    .as("%s may stop: %s", this, waitingFor())
                    .isTrue();
            story.add("it stopped, and got RESYNC");
            Set<Sent> all = new TreeSet<>(Comparator.comparingLong(Sent::millis));
            Set<Long> kept = timestampsInBroker();
            (envelope == Envelope.APPEND ? history : everSent)
                    .stream().filter(sent -> kept.contains(sent.millis)).forEach(all::add);
            if (envelope == Envelope.APPEND) {
                all.addAll(read);
            }
            history.clear();
            history.addAll(all);
            String before = waitingFor();
            trial.sql("ALTER SOURCE " + name + " RESYNC");
            eventually(() -> assertThat(waitingFor()).isNotEqualTo(before));
            found = rowsUnlessStopped();
        }
        assertThat(found)
                .as(toString())
                .containsExactlyInAnyOrderElementsOf(
                        envelope == Envelope.APPEND
                                ? history.stream()
                                        .map(sent -> sent.key + "|" + sent.millis)
                                        .toList()
                                : rows().entrySet().stream()
                                        .map(row -> row.getKey() + "|" + row.getValue().value)
                                        .toList());
        if (wasStopped) {
            assertThat(trial.sql("SELECT reason FROM " + name + ".t_errors"))
                    .as("the notes of %s", this)
                    .isNotEmpty();
        }
        if (envelope == Envelope.DEBEZIUM) {
            checkNotes();
        }
        read.addAll(history);
    }

    @Override
    public String toString() {
        return "%s (%s, %s, %d partitions%s%s, %s)"
                .formatted(
                        name,
                        envelope,
                        harm,
                        partitions,
                        isTransactional ? ", transactions" : "",
                        startsAtEnd ? ", from the end" : "",
                        story);
    }

    private void createTopic() throws Exception {
        boolean losesDeletes = harm == Harm.COMPACTION_OF_DELETES || harm == Harm.COMPACTION_THAT_IS_THEN_ENDED;
        trial.createTopic(new NewTopic(name, partitions, (short) 1)
                .configs(Map.of(
                        "cleanup.policy",
                        envelope == Envelope.APPEND || harm == Harm.RETENTION ? "delete" : "compact",
                        "delete.retention.ms",
                        losesDeletes ? "1000" : DAY,
                        "min.compaction.lag.ms",
                        DAY,
                        "min.cleanable.dirty.ratio",
                        "0")));
    }

    private void compact() throws Exception {
        long key = KEYS - 1;
        Sent replaced = draw(key, Kind.WHOLE);
        Sent next = draw(key, envelope == Envelope.DEBEZIUM ? Kind.WITHOUT_NOTES : Kind.WHOLE);
        List<Sent> doomed = new ArrayList<>(List.of(replaced));
        send(List.of(replaced, next));
        if (harm != Harm.COMPACTION && envelope != Envelope.APPEND) {
            doomed.add(draw(KEYS, Kind.DELETE));
            send(List.of(doomed.getLast()));
        }
        configure(Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "0", "segment.ms", "1"));
        eventually(() -> {
            // The cleaner leaves the last segment alone.
            send(IntStream.range(0, partitions)
                    .mapToObj(_ -> draw(nextKey++, Kind.WHOLE))
                    .toList());
            assertThat(timestampsInBroker())
                    .doesNotContainAnyElementsOf(
                            doomed.stream().map(Sent::millis).toList());
        });
        configure(Map.of("min.compaction.lag.ms", DAY, "segment.ms", DAY));
        if (envelope == Envelope.APPEND || (harm == Harm.COMPACTION_THAT_IS_THEN_ENDED && random.nextBoolean())) {
            configure(Map.of("cleanup.policy", "delete"));
        } else if (harm == Harm.COMPACTION_THAT_IS_THEN_ENDED) {
            configure(Map.of("delete.retention.ms", DAY));
        }
        mayStop |= envelope == Envelope.APPEND || harm != Harm.COMPACTION;
        mayLackNotes = true;
    }

    private void configure(Map<String, String> settings) throws Exception {
        trial.admin
                .incrementalAlterConfigs(Map.of(
                        new ConfigResource(ConfigResource.Type.TOPIC, name),
                        settings.entrySet().stream()
                                .map(each -> new AlterConfigOp(
                                        new ConfigEntry(each.getKey(), each.getValue()), AlterConfigOp.OpType.SET))
                                .toList()))
                .all()
                .get();
    }

    private Sent draw(long key, Kind kind) {
        lastMillis = Math.max(lastMillis + 1, System.currentTimeMillis());
        return new Sent(lastMillis, key, kind);
    }

    private void send(List<Sent> burst) throws Exception {
        Map<String, Object> settings = new TreeMap<>(Map.of("compression.type", compression, "linger.ms", 5));
        if (isTransactional) {
            settings.put("transactional.id", name);
        }
        try (KafkaProducer<byte[], byte[]> producer = trial.producer(settings)) {
            if (isTransactional) {
                producer.initTransactions();
                producer.beginTransaction();
                producer.send(recordOf(draw(burst.getLast().key, Kind.WHOLE))).get();
                producer.abortTransaction();
                producer.beginTransaction();
            }
            for (var answer :
                    burst.stream().map(sent -> producer.send(recordOf(sent))).toList()) {
                answer.get();
            }
            if (isTransactional) {
                producer.commitTransaction();
            }
        }
        eventually(() ->
                assertThat(trial.hasOpenTransaction(List.of(name), partitions)).isFalse());
        history.addAll(burst);
        everSent.addAll(burst);
    }

    private ProducerRecord<byte[], byte[]> recordOf(Sent sent) {
        String row = "{'id': %d, 'value': %d, 'notes': '%s'}"
                .formatted(
                        sent.key, sent.millis, sent.kind == Kind.WHOLE ? sent.millis : "__debezium_unavailable_value");
        String value = envelope == Envelope.DEBEZIUM ? "{'op': 'u', 'after': " + row + "}" : row;
        return new ProducerRecord<>(
                name,
                (int) (sent.key % partitions),
                sent.millis,
                bytes("" + sent.key),
                bytes(sent.kind == Kind.DELETE ? null : value));
    }

    private SortedMap<Long, Row> rows() {
        SortedMap<Long, Row> rows = new TreeMap<>();
        for (Sent sent : history) {
            Row last = rows.remove(sent.key);
            if (sent.kind != Kind.DELETE) {
                String notes = sent.kind == Kind.WHOLE ? "" + sent.millis : last == null ? UNKNOWN : last.notes;
                rows.put(sent.key, new Row(sent.millis, notes));
            }
        }
        return rows;
    }

    private void checkNotes() throws SQLException {
        for (Map.Entry<Long, Row> row : rows().headMap((long) KEYS).entrySet()) {
            String notes;
            try {
                notes = trial.sql("SELECT notes FROM " + name + ".t WHERE id = " + row.getKey())
                        .getFirst();
            } catch (SQLException e) {
                notes = e.getSQLState();
            }
            assertThat(notes)
                    .as("the notes of key %d in %s", row.getKey(), this)
                    .isIn(row.getValue().notes, mayLackNotes ? UNKNOWN : row.getValue().notes);
        }
    }

    private @Nullable List<String> rowsUnlessStopped() throws Exception {
        List<List<String>> found = new ArrayList<>();
        eventually(() -> {
            if (!waitingFor().contains("RESYNC")) {
                found.add(trial.sql("SET statement_timeout = '3s'", "SELECT id, value FROM " + name + ".t"));
            }
        });
        return found.isEmpty() ? null : found.getFirst();
    }

    private String waitingFor() throws SQLException {
        return trial.sql("SELECT waiting_for FROM freshet.sources WHERE name = '" + name + "'")
                .getFirst();
    }

    /** Of the committed records, as Kafka's own consumer reads them. */
    private Set<Long> timestampsInBroker() {
        Map<String, Object> settings = trial.settings();
        settings.put("isolation.level", "read_committed");
        settings.put("fetch.max.wait.ms", 10);
        Set<Long> found = new HashSet<>();
        try (KafkaConsumer<byte[], byte[]> consumer =
                new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> all = IntStream.range(0, partitions)
                    .mapToObj(each -> new TopicPartition(name, each))
                    .toList();
            consumer.assign(all);
            consumer.seekToBeginning(all);
            Map<TopicPartition, Long> ends = consumer.endOffsets(all);
            while (ends.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                consumer.poll(Duration.ofMillis(50)).forEach(record -> found.add(record.timestamp()));
            }
        }
        return found;
    }
}
