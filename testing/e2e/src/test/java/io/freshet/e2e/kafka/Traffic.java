package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.bytes;
import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes two topics, and knows what they hold without asking Freshet. An ordinary consumer tells it of the events. The compacted topic of
 * states has its committed records from one producer, which sends them one at a time.
 */
final class Traffic implements AutoCloseable {
    private static final int KEYS = 40;
    private static final Map<String, Object> PATIENT = Map.of(
            "delivery.timeout.ms",
            Integer.MAX_VALUE,
            "max.block.ms",
            120_000,
            "request.timeout.ms",
            3000,
            "metadata.max.age.ms",
            500);

    /** Its place in the list is its value, and orders its timestamp. */
    private record State(int key, int partition, boolean deletes) {}

    volatile int partitions = 2;

    private final KafkaTrial trial;
    private final String events;
    private final String states;
    private final long firstMillis = System.currentTimeMillis();
    private final AtomicLong ids = new AtomicLong();
    private final List<State> sent = new CopyOnWriteArrayList<>();
    private final Map<Integer, NavigableMap<Long, String>> read = new TreeMap<>();
    private final KafkaProducer<byte[], byte[]> plain;
    private final KafkaConsumer<String, String> consumer;
    private final Connection database;
    private @Nullable KafkaProducer<byte[], byte[]> transactional;

    Traffic(KafkaTrial trial, String events, String states) throws SQLException {
        Map<String, Object> settings = trial.settings();
        settings.putAll(Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                20,
                "request.timeout.ms",
                3000));
        this.trial = trial;
        this.database = KafkaTrial.connect(trial.cluster);
        this.events = events;
        this.states = states;
        this.plain = trial.producer(PATIENT);
        this.consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    }

    /** An event that is bad, or plain, or sent once its id has been committed in the database. */
    void sendEvent(Random random) throws Exception {
        long id = ids.incrementAndGet();
        boolean isPlaced = random.nextInt(3) == 0;
        if (isPlaced) {
            eventually(() -> KafkaTrial.run(
                    database, "INSERT INTO orders." + events + " VALUES (" + id + ") ON CONFLICT DO NOTHING"));
        }
        String value = random.nextInt(10) == 0 ? "bad " + id : "{'id': " + id + ", 'placed': " + isPlaced + "}";
        plain.send(new ProducerRecord<>(events, random.nextInt(partitions), bytes(null), bytes(value)))
                .get();
    }

    /** A key moves when partitions are added. */
    void sendState(Random random) throws Exception {
        int key = random.nextInt(KEYS);
        State state = new State(key, key % partitions, random.nextInt(5) == 0);
        int value = sent.size();
        sent.add(state);
        plain.send(new ProducerRecord<>(
                        states,
                        state.partition,
                        firstMillis + 5L * value,
                        bytes("" + key),
                        bytes(state.deletes ? null : "{'v': " + value + "}")))
                .get();
    }

    /** Events that may be committed, with states only if they will not be. */
    void sendTransaction(Random random) {
        boolean aborts = random.nextBoolean();
        try {
            KafkaProducer<byte[], byte[]> producer = transactional();
            producer.beginTransaction();
            for (int i = random.nextInt(1, 20); i > 0; i--) {
                var _ = producer.send(new ProducerRecord<>(
                        events,
                        random.nextInt(partitions),
                        bytes(null),
                        bytes("{'id': " + ids.incrementAndGet() + "}")));
            }
            if (aborts) {
                var _ = producer.send(new ProducerRecord<>(
                        states, random.nextInt(partitions), bytes("" + random.nextInt(KEYS)), bytes("{'v': -1}")));
                producer.flush();
                producer.abortTransaction();
            } else {
                producer.commitTransaction();
            }
        } catch (KafkaException | IllegalStateException _) {
            // The next one ends its transaction.
            Optional.ofNullable(transactional).ifPresent(failed -> failed.close(Duration.ZERO));
            transactional = null;
        }
    }

    /** Leaves no transaction open. */
    void settle() throws Exception {
        eventually(this::transactional);
    }

    /** Rows of partition, offset and id or bad value must be all of each partition up to some offset. It gives their number. */
    synchronized int checkEvents(List<String> rows) throws Exception {
        Map<Integer, NavigableMap<Long, String>> shown = new TreeMap<>();
        for (String row : rows) {
            String[] values = row.split("\\|", -1);
            assertThat(shown.computeIfAbsent(Integer.valueOf(values[0]), _ -> new TreeMap<>())
                            .put(Long.valueOf(values[1]), values[2]))
                    .as("%s twice", row)
                    .isNull();
        }
        for (Map.Entry<Integer, NavigableMap<Long, String>> partition : shown.entrySet()) {
            long last = partition.getValue().lastKey();
            readUpTo(partition.getKey(), last + 1);
            assertThat(partition.getValue())
                    .as("partition %d", partition.getKey())
                    .isEqualTo(recordsOf(partition.getKey()).headMap(last, true));
        }
        return rows.size();
    }

    /** How many have been committed, once the traffic has settled. */
    synchronized int countEvents() throws Exception {
        assign();
        Map<TopicPartition, Long> ends = trial.endsOf(consumer.assignment());
        for (Map.Entry<TopicPartition, Long> end : ends.entrySet()) {
            readUpTo(end.getKey().partition(), end.getValue());
        }
        return read.values().stream().mapToInt(Map::size).sum();
    }

    int countStates() {
        return sent.size();
    }

    /** Rows of key and value must be real, and reflect the first so many states, and all that precede any of theirs in a partition. */
    void checkStates(List<String> rows, int atLeast) {
        List<State> all = List.copyOf(sent);
        Map<Integer, Integer> shown = new TreeMap<>();
        Map<Integer, Integer> reached = new HashMap<>();
        for (String row : rows) {
            int[] values =
                    Stream.of(row.split("\\|", -1)).mapToInt(Integer::parseInt).toArray();
            assertThat(values[1] >= 0 && all.get(values[1]).key == values[0] && !all.get(values[1]).deletes)
                    .as("%s was sent", row)
                    .isTrue();
            assertThat(shown.put(values[0], values[1])).as("%s twice", row).isNull();
            reached.merge(all.get(values[1]).partition, values[1], Math::max);
        }
        Set<Integer> deletedLater = new HashSet<>();
        for (int value = all.size() - 1; value >= 0; value--) {
            State state = all.get(value);
            if (state.deletes) {
                deletedLater.add(state.key);
            }
            if (value < atLeast || value <= reached.getOrDefault(state.partition, -1)) {
                assertThat(
                                shown.containsKey(state.key)
                                        ? shown.getOrDefault(state.key, -1) >= value
                                        : deletedLater.contains(state.key))
                        .as("%s reflects %d, which is %s", shown, value, state)
                        .isTrue();
            }
        }
    }

    /** Whether some states are no longer in their topic. */
    boolean isCompacted() {
        Map<String, Object> settings = trial.settings();
        settings.put("auto.offset.reset", "earliest");
        try (KafkaConsumer<String, String> reader =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            reader.assign(List.of(new TopicPartition(states, 0)));
            List<Long> offsets = new ArrayList<>();
            reader.poll(Duration.ofSeconds(5)).forEach(record -> offsets.add(record.offset()));
            return !offsets.isEmpty() && offsets.getLast() > 3L * offsets.size();
        }
    }

    @Override
    public void close() throws SQLException {
        database.close();
        plain.close(Duration.ZERO);
        Optional.ofNullable(transactional).ifPresent(open -> open.close(Duration.ZERO));
        consumer.close();
    }

    private KafkaProducer<byte[], byte[]> transactional() {
        if (transactional == null) {
            Map<String, Object> settings = new HashMap<>(PATIENT);
            settings.putAll(Map.of("transactional.id", events, "max.block.ms", 20_000));
            KafkaProducer<byte[], byte[]> next = trial.producer(settings);
            try {
                next.initTransactions();
            } catch (KafkaException e) {
                next.close(Duration.ZERO);
                throw e;
            }
            transactional = next;
        }
        return transactional;
    }

    private NavigableMap<Long, String> recordsOf(int partition) {
        return read.computeIfAbsent(partition, _ -> new TreeMap<>());
    }

    private void assign() {
        consumer.assign(IntStream.range(0, partitions)
                .mapToObj(partition -> new TopicPartition(events, partition))
                .toList());
    }

    private void readUpTo(int partition, long end) throws Exception {
        assign();
        eventually(() -> {
            while (consumer.position(new TopicPartition(events, partition)) < end) {
                var polled = consumer.poll(Duration.ofSeconds(1));
                polled.forEach(record -> recordsOf(record.partition())
                        .put(record.offset(), record.value().replaceAll("\\{\"id\": (\\d+).*", "$1")));
                assertThat(polled.nextOffsets())
                        .as("what the topic has before offset %d of partition %d", end, partition)
                        .isNotEmpty();
            }
        });
    }
}
