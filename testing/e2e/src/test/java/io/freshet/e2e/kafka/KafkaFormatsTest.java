package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class KafkaFormatsTest {
    private static final Map<Integer, Schema> SCHEMAS = new HashMap<>();

    private static KafkaBroker broker;
    private static WebStandIn registry;
    private static KafkaTrial trial;

    @BeforeAll
    static void start() throws Exception {
        broker = KafkaBroker.start("auto.create.topics.enable=false");
        registry = new WebStandIn("reader:sesame");
        trial = new KafkaTrial(TestCluster.shared(), broker.address());
        trial.createSource(
                "feeds", ", registry '" + registry.url() + "', registry_user 'reader', registry_password 'sesame'");
    }

    @AfterAll
    static void stop() throws SQLException {
        trial.sql("DROP SOURCE feeds CASCADE");
        trial.close();
        registry.close();
        broker.close();
    }

    private static void register(int id, String fields) {
        String text = ("{'type': 'record', 'name': 'r', 'fields': [" + fields + "]}").replace('\'', '"');
        SCHEMAS.put(id, new Schema.Parser().parse(text));
        registry.answers.put("/schemas/ids/" + id, () -> Map.of("schema", text));
    }

    /** Avro's own writer encodes a value that is given in its JSON. */
    private static byte[] avro(int id, String json) throws IOException {
        Schema schema = Objects.requireNonNull(SCHEMAS.get(id));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(ByteBuffer.allocate(5).putInt(1, id).array());
        Encoder out = EncoderFactory.get().directBinaryEncoder(bytes, null);
        new GenericDatumWriter<>(schema)
                .write(
                        new GenericDatumReader<>(schema)
                                .read(null, DecoderFactory.get().jsonDecoder(schema, json.replace('\'', '"'))),
                        out);
        return bytes.toByteArray();
    }

    @Test
    void readsEachAvroRecordByItsWritersSchema() throws Exception {
        String price =
                "{'name': 'price', 'type': {'type': 'bytes', 'logicalType': 'decimal', 'precision': 9, 'scale': %d}}";
        register(1, "{'name': 'id', 'type': 'int'}");
        register(2, "{'name': 'ID', 'type': 'long'}");
        register(3, price.formatted(2) + ", {'name': 'note', 'type': 'string'}");
        register(
                4,
                "{'name': 'at', 'type': ['null', {'type': 'long', 'logicalType': 'timestamp-millis'}]}, "
                        + price.formatted(1) + ", {'name': 'remark', 'aliases': ['note'], 'type': 'string'}");
        trial.createTopic("prices", 1);
        trial.sql(
                "CREATE TABLE feeds.prices (id bigint PRIMARY KEY, price numeric, note text, at timestamptz) WITH (topic = 'prices', format = 'avro')");
        trial.send(new ProducerRecord<>("prices", avro(1, "{'id': 1}"), avro(3, "{'price': 'A', 'note': 'old'}")));
        trial.send(new ProducerRecord<>("prices", avro(1, "{'id': 2}"), avro(3, "{'price': 'A', 'note': 'old'}")));
        trial.send(new ProducerRecord<>(
                "prices",
                avro(2, "{'ID': 2}"),
                avro(4, "{'at': {'long': 1700000000123}, 'price': 'A', 'remark': 'new'}")));
        assertThat(trial.sql("TABLE feeds.prices"))
                .containsExactlyInAnyOrder("1|0.65|old|", "2|6.5|new|2023-11-14 22:13:20.123+00");
    }

    @Test
    void takesASchemaWhateverItsNamesAndGoesOnAfterOneThatCannotBeParsed() throws Exception {

        Map.of(20, "'double', 'default': ''", 21, "'int'")
                .forEach((id, type) -> registry.answers.put(
                        "/schemas/ids/" + id,
                        () -> Map.of(
                                "schema",
                                "{'type': 'record', 'name': 'r', 'namespace': 'lumen-eu', 'fields': [{'name': 'n', 'type': %s}]}"
                                        .formatted(type)
                                        .replace('\'', '"'))));
        trial.createTopic("named", 1);
        trial.send(new ProducerRecord<>("named", new byte[] {0, 0, 0, 0, 20, 14}));
        trial.send(new ProducerRecord<>("named", new byte[] {0, 0, 0, 0, 21, 14}));
        trial.sql("CREATE TABLE feeds.named (n int) WITH (topic = 'named', format = 'avro')");
        assertThat(trial.sql("TABLE feeds.named")).containsExactly("7");
    }

    @Test
    void waitsForARegistryThatIsDownButNotForAnUnknownSchema() throws Exception {
        register(10, "{'name': 'n', 'type': 'int'}");
        trial.createTopic("counted", 1);
        trial.sql(
                "CREATE TABLE feeds.counted (n int) WITH (topic = 'counted', format = 'avro')", "TABLE feeds.counted");
        registry.isDown = true;
        try {
            trial.send(new ProducerRecord<>("counted", avro(10, "{'n': 1}")));
            trial.awaitState("feeds", "waiting", "the registry gives no schema");
        } finally {
            registry.isDown = false;
        }
        trial.send(new ProducerRecord<>("counted", new byte[] {0, 0, 0, 0, 99, 2}));
        trial.send("counted", 0, null, "{'n': 2}");
        assertThat(trial.sql("SELECT freshet.wait_for('feeds', 'counted:0:2')", "TABLE feeds.counted"))
                .containsExactly("1");
        assertThat(trial.sql("SELECT reason FROM feeds.counted_errors ORDER BY record_offset"))
                .containsExactly(
                        "the registry has no schema 99", "it does not begin with a zero and the id of a schema");
    }

    @Test
    void checksTheRegistrysLoginAndNeverShowsIt() throws Exception {
        String create = "CREATE SOURCE unmade FROM KAFKA (brokers '" + broker.address()
                + "', registry_user 'reader', registry_password 'wrong', registry '";
        trial.assertRefused("08006", "it answered 401", create + registry.url() + "')");
        trial.assertRefused("22023", "must be an https URL", create + "http://registry.invalid')");
        assertThat(trial.sql("SELECT statement FROM freshet.definitions WHERE statement LIKE 'CREATE SOURCE feeds %'")
                        .getFirst())
                .contains("registry_user 'reader'")
                .doesNotContain("password");
    }

    @Test
    void followsDebeziumsRowsThroughRepeatsLeftOutValuesAndATruncation() throws Exception {
        trial.createTopic("parcels", 1);
        trial.sql(
                "CREATE TABLE feeds.parcels (id int PRIMARY KEY, kg int, label text) WITH (topic = 'parcels', envelope = 'debezium')",
                "CREATE MATERIALIZED VIEW parcels AS TABLE feeds.parcels");
        trial.send("parcels", 0, "{'id': 1}", "{'op': 'r', 'after': {'id': 1, 'kg': 1, 'label': 'long'}}");
        trial.send("parcels", 0, "{'id': 1}", "{'op': 'r', 'after': {'id': 1, 'kg': 1, 'label': 'long'}}");
        trial.send(
                "parcels",
                0,
                "{'id': 1}",
                "{'op': 'u', 'before': null, 'after': {'id': 1, 'kg': 2, 'label': '__debezium_unavailable_value'}}");
        trial.send("parcels", 0, "{'id': 2}", "{'op': 'u', 'after': {'id': 2, 'kg': 5, 'label': 'no insert'}}");
        trial.send("parcels", 0, "{'id': 3}", "{'op': 'c', 'after': {'id': 3}}");
        trial.send("parcels", 0, "{'id': 3}", "{'op': 'd', 'before': {'id': 3}, 'after': null}");
        trial.send("parcels", 0, "{'id': 4}", "{'op': 'c', 'after': {'id': 4}}");
        trial.send("parcels", 0, "{'id': 4}", null);
        assertThat(trial.fresh("parcels")).containsExactlyInAnyOrder("1|2|long", "2|5|no insert");

        trial.send(
                "parcels",
                0,
                "{'id': 5}",
                "{'op': 'u', 'after': {'id': 5, 'kg': 1, 'label': '__debezium_unavailable_value'}}");
        trial.assertRefused(
                "22000",
                "no earlier record has. Send all of the row with the key (5)",
                "REFRESH MATERIALIZED VIEW parcels",
                "TABLE parcels");
        trial.send("parcels", 0, null, "{'op': 't'}");
        trial.send("parcels", 0, "{'id': 6}", "{'op': 'c', 'after': {'id': 6}}");
        assertThat(trial.fresh("parcels")).containsExactly("6||");

        // A first read has them all in one batch.
        trial.sql(
                "CREATE TABLE feeds.parcels_again (id int PRIMARY KEY) WITH (topic = 'parcels', envelope = 'debezium')");
        assertThat(trial.sql("TABLE feeds.parcels_again")).containsExactly("6");
    }

    @Test
    void stopsAtATruncationOfSeveralPartitions() throws Exception {
        trial.createTopic("depots", 2);
        trial.sql(
                "CREATE TABLE feeds.depots (id int PRIMARY KEY) WITH (topic = 'depots', envelope = 'debezium')",
                "CREATE MATERIALIZED VIEW depots AS TABLE feeds.depots");
        long now = System.currentTimeMillis();
        trial.send(new ProducerRecord<>(
                "depots", 1, now, KafkaTrial.bytes("{'id': 1}"), KafkaTrial.bytes("{'op': 'c', 'after': {}}")));
        assertThat(trial.fresh("depots")).containsExactly("1");
        trial.send(new ProducerRecord<>("depots", 0, now + 1, KafkaTrial.bytes(null), KafkaTrial.bytes("{'op': 't'}")));
        trial.send(new ProducerRecord<>(
                "depots", 1, now + 2, KafkaTrial.bytes("{'id': 2}"), KafkaTrial.bytes("{'op': 'c', 'after': {}}")));
        trial.awaitState("feeds", "stopped", "empties the table");

        trial.sql("ALTER SOURCE feeds RESYNC");
        eventually(() -> assertThat(trial.sql("TABLE depots")).containsExactly("2"));
    }
}
