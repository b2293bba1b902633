import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The producer of brokers.py. It answers each line of its input with one. */
final class LineProducer {
    private LineProducer() {}

    public static void main(String[] brokers) throws Exception {
        Map<String, Object> settings = Map.of("bootstrap.servers", brokers[0], "enable.metrics.push", false);
        var in = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            for (String line = in.readLine(); line != null; line = in.readLine()) {
                String[] words = line.split(" ", -1);
                String topic = words[1];
                int number = Integer.parseInt(words[2]);
                Object answer = switch (words[0]) {
                    case "create" ->
                        admin.createTopics(List.of(new NewTopic(topic, number, (short) 1)))
                                .all()
                                .get();
                    case "delete" -> admin.deleteTopics(List.of(topic)).all().get();
                    case "grow" ->
                        admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(number)))
                                .all()
                                .get();
                    case "trim" ->
                        admin.deleteRecords(Map.of(new TopicPartition(topic, number), RecordsToDelete.beforeOffset(-1)))
                                .all()
                                .get();
                    default -> {
                        Long millis = words[3].equals("-") ? null : Long.valueOf(words[3]);
                        Future<RecordMetadata> sent =
                                producer.send(new ProducerRecord<>(topic, number, millis, bytes(words[4]), bytes(words[5])));
                        yield words[0].equals("send") ? sent.get().offset() : "queued";
                    }
                };
                System.out.println("= " + answer);
            }
        }
    }

    private static byte[] bytes(String hex) {
        return hex.equals("-") ? null : HexFormat.of().parseHex(hex);
    }
}
