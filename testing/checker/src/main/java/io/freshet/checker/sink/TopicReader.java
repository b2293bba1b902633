package io.freshet.checker.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.checker.client.Context;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A {@code read_committed} consumer. Each record of the progress topic says where its transaction ends in every partition. */
final class TopicReader extends TargetReader {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final Duration POLL = Duration.ofMillis(100);

    private final String brokers;
    private final TopicContents contents;
    private final List<Partition> partitions =
            IntStream.range(0, TopicServer.PARTITIONS).mapToObj(Partition::new).toList();
    private final Queue<JsonNode> progress = new ArrayDeque<>();

    /** The records of one partition whose transactions have not yet been read whole. */
    private static final class Partition {
        final int number;
        final Queue<ConsumerRecord<String, String>> records = new ArrayDeque<>();
        long end;

        Partition(int number) {
            this.number = number;
        }

        long endIn(JsonNode transaction) {
            return transaction.path("offsets").path(Integer.toString(number)).asLong();
        }
    }

    TopicReader(Sink sink, Context context, String brokers) {
        super(sink, context);
        this.brokers = brokers;
        this.contents = new TopicContents(sink.name(), context.verdict());
    }

    @Override
    void read() {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                brokers,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "allow.auto.create.topics",
                false,
                "enable.metrics.push",
                false);
        try (KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(Stream.concat(
                            Stream.of(new TopicPartition(sink.name() + ".freshet-progress", 0)),
                            partitions.stream().map(partition -> new TopicPartition(sink.name(), partition.number)))
                    .toList());
            while (!isStopping()) {
                consumer.poll(POLL).forEach(this::receive);
                while (!progress.isEmpty()
                        && partitions.stream()
                                .allMatch(partition -> partition.end >= partition.endIn(progress.element()))) {
                    apply(progress.remove());
                }
            }
        }
    }

    private void receive(ConsumerRecord<String, String> record) {
        if (record.topic().equals(sink.name())) {
            Partition partition = partitions.get(record.partition());
            partition.records.add(record);
            partition.end = record.offset() + 1;
        } else {
            progress.add(parse(record.value()));
        }
    }

    private void apply(JsonNode transaction) {
        List<TopicContents.Change> changes = new ArrayList<>();
        for (Partition partition : partitions) {
            while (!partition.records.isEmpty()
                    && partition.records.element().offset() < partition.endIn(transaction)) {
                changes.add(changeOf(partition.records.remove()));
            }
        }
        Frontier frontier = transaction.hasNonNull("frontier")
                ? Frontier.parse(transaction.path("frontier").asText())
                : null;
        contents.apply(changes, frontier);
        if (frontier != null) {
            found(frontier, contents.rows());
        }
    }

    private TopicContents.Change changeOf(ConsumerRecord<String, String> record) {
        String key = text(parse(record.key()), sink.key());
        Frontier frontier = Frontier.parse(
                new String(record.headers().lastHeader("freshet.frontier").value(), UTF_8));
        boolean isRepeat = record.headers().lastHeader("freshet.repeat") != null;
        if (record.value() == null) {
            return new TopicContents.Change(key, null, frontier, isRepeat);
        }
        JsonNode row = parse(record.value());
        context.verdict()
                .check(Promise.SENT_ONCE, key.equals(text(row, sink.key())), () -> record + " has another row's key");
        return new TopicContents.Change(key, text(row, sink.columns()), frontier, isRepeat);
    }

    private static String text(JsonNode object, List<String> columns) {
        return columns.stream().map(column -> object.path(column).asText()).collect(Collectors.joining("\t"));
    }

    private static JsonNode parse(String json) {
        try {
            return JSON.readTree(json);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }
}
