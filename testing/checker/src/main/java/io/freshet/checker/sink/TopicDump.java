package io.freshet.checker.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Writes a topic's committed records for the probes: partition, offset, key and value, with tabs between them. */
final class TopicDump {
    private TopicDump() {}

    /** Takes the brokers, the topic and a file. */
    public static void main(String[] args) throws IOException {
        Map<String, Object> settings =
                Map.of("bootstrap.servers", args[0], "isolation.level", "read_committed", "enable.metrics.push", false);
        try (PrintWriter out = new PrintWriter(args[2], UTF_8);
                KafkaConsumer<String, String> consumer =
                        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(consumer.partitionsFor(args[1]).stream()
                    .map(each -> new TopicPartition(each.topic(), each.partition()))
                    .toList());
            consumer.seekToBeginning(consumer.assignment());
            consumer.endOffsets(consumer.assignment()).forEach((partition, end) -> {
                while (consumer.position(partition) < end) {
                    consumer.poll(Duration.ofMillis(50))
                            .forEach(record -> out.println(record.partition() + "\t" + record.offset() + "\t"
                                    + record.key() + "\t" + record.value()));
                }
            });
        }
    }
}
