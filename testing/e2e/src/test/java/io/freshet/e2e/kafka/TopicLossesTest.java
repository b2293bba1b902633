package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.bytes;
import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A seed draws topics, and what becomes of them and of their broker while capture is away. Each table must then have every row, or stop
 * its source. None may stop without a cause.
 */
class TopicLossesTest {
    private static final List<String> CAPTURES = List.of("capture-1", "capture-2", "capture-3");

    private static KafkaBroker broker;
    private static KafkaTrial trial;

    private interface Step {
        void take(DrawnTopic topic) throws Exception;
    }

    private final List<DrawnTopic> topics = new CopyOnWriteArrayList<>();
    private final List<String> failures = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void start() {
        broker = KafkaBroker.start(
                "auto.create.topics.enable=false",
                "log.retention.ms=-1",
                "log.cleaner.backoff.ms=100",
                "log.index.size.max.bytes=4096",
                "broker.session.timeout.ms=3000",
                "broker.heartbeat.interval.ms=500");
        trial = new KafkaTrial(TestCluster.start(List.of("orders")), broker.address());
    }

    @AfterAll
    static void stop() {
        trial.close();
        trial.cluster.close();
        broker.close();
    }

    static LongStream seeds() {
        long first = Long.getLong("kafka.first", 1);
        return LongStream.range(first, first + Long.getLong("kafka.seeds", 2));
    }

    /** Every other seed also puts the broker back to a copy of its folder. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aTableHasEveryRowOrStops(long seed, @TempDir Path folder) throws Exception {
        boolean putsBack = seed % 2 == 0;
        draw(seed, putsBack ? 1 : 2);
        each(DrawnTopic::begin);
        each(DrawnTopic::check);
        if (putsBack) {
            topics.forEach(DrawnTopic::noteCopy);
            broker.kill();
            copy(broker.data(), folder.resolve("copy"));
            broker.startAgain();
        }
        each(DrawnTopic::send);
        each(DrawnTopic::check);

        CAPTURES.forEach(trial.cluster::kill);
        each(DrawnTopic::maybeResyncEarly);
        if (putsBack) {
            broker.kill();
            Files.move(broker.data(), broker.data().resolveSibling("erased-" + seed));
            copy(folder.resolve("copy"), broker.data());
            broker.startAgain();
            topics.forEach(DrawnTopic::notePutBack);
        }
        each(DrawnTopic::dealHarm);
        trial.cluster.freshet("up").succeeded();
        each(DrawnTopic::check);
        each(DrawnTopic::send);
        each(DrawnTopic::check);

        for (String source : trial.sql("SELECT name FROM freshet.sources WHERE kind = 'kafka'")) {
            trial.sql("DROP SOURCE " + source + " CASCADE");
        }
        assertThat(failures).isEmpty();
    }

    /**
     * Every record has one timestamp. The cleaner takes the first and the last that were read since the copy, and only in {@code replayed}
     * is the one between them the same as before.
     */
    @Test
    void noTimestampShowsWhereALogWasPutBack(@TempDir Path folder) throws Exception {
        Map<String, String> cleaned =
                Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0");
        List<String> keyed = List.of("new_key", "new_value", "replayed");
        List<String> all = Stream.concat(keyed.stream(), Stream.of("events")).toList();
        for (String name : all) {
            trial.createTopic(new NewTopic(name, 1, (short) 1).configs(keyed.contains(name) ? cleaned : Map.of()));
            send(name, 5, "0=0");
            trial.createSource(name, "");
            trial.sql("CREATE TABLE %1$s.t (%2$s n int) WITH (topic = '%1$s')"
                    .formatted(name, keyed.contains(name) ? "id int PRIMARY KEY," : ""));
        }
        broker.kill();
        copy(broker.data(), folder.resolve("copy"));
        restartBroker();
        for (String name : all) {
            send(name, 5, "7=1", "1=2", "9=3");
            assertThat(trial.sql("TABLE " + name + ".t")).hasSize(4);
        }
        broker.kill();
        restartBroker();
        send("events", 5, "0=4");
        assertThat(trial.sql("TABLE events.t")).hasSize(5);

        CAPTURES.forEach(trial.cluster::kill);
        broker.kill();
        Files.move(broker.data(), broker.data().resolveSibling("erased"));
        copy(folder.resolve("copy"), broker.data());
        restartBroker();
        send("events", 5, "0=11", "0=12", "0=13", "0=14", "0=15");
        send("new_key", 5, "7=666", "2=2", "9=666");
        send("new_value", 5, "7=666", "1=20", "9=666");
        send("replayed", 5, "7=666", "1=2", "9=666");
        for (String name : keyed) {
            send(name, 5, "7=8", "9=8");
            send(name, 99_000, "10=8");
            eventually(() -> assertThat(Files.readString(broker.firstSegmentOf(name, 0), ISO_8859_1))
                    .doesNotContain(": 666}"));
        }
        trial.cluster.freshet("up").succeeded();

        for (String name : List.of("events", "new_key", "new_value")) {
            trial.awaitState(name, "stopped", "to offset 1");
        }
        eventually(() -> assertThat(trial.sql("SET statement_timeout = '5s'", "TABLE replayed.t"))
                .containsExactlyInAnyOrder("0|0", "1|2", "7|8", "9|8", "10|8"));
        trial.sql("ALTER SOURCE events RESYNC");
        trial.awaitState("events", "streaming", "");
        assertThat(trial.sql("SELECT n FROM events.t ORDER BY n"))
                .containsExactly("0", "1", "2", "3", "4", "11", "12", "13", "14", "15");
        for (String name : all) {
            trial.sql("DROP SOURCE " + name + " CASCADE");
        }
    }

    private static void restartBroker() {
        broker.startAgain();
        trial.forgetTopics();
    }

    private static void send(String topic, long millis, String... entries) throws Exception {
        for (String entry : entries) {
            String[] parts = entry.split("=", -1);
            trial.send(new ProducerRecord<>(topic, 0, millis, bytes(parts[0]), bytes("{'n': " + parts[1] + "}")));
        }
    }

    /** Each harm meets so many envelopes. */
    private void draw(long seed, int envelopes) {
        Random random = new Random(seed);
        for (DrawnTopic.Harm harm : DrawnTopic.Harm.values()) {
            List<DrawnTopic.Envelope> drawn = new ArrayList<>(List.of(DrawnTopic.Envelope.values()));
            Collections.shuffle(drawn, random);
            for (DrawnTopic.Envelope envelope : drawn.subList(0, envelopes)) {
                topics.add(
                        new DrawnTopic(trial, "seed" + seed + "_" + topics.size(), envelope, harm, random.nextLong()));
            }
        }
    }

    /** A topic that fails is left behind, so that one run shows all that is wrong. */
    private void each(Step step) throws Exception {
        try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
            List<Callable<Boolean>> steps = topics.stream()
                    .<Callable<Boolean>>map(topic -> () -> {
                        try {
                            step.take(topic);
                            return true;
                        } catch (AssertionError e) {
                            failures.add(String.valueOf(e.getMessage()));
                            return topics.remove(topic);
                        }
                    })
                    .toList();
            for (Future<Boolean> taken : threads.invokeAll(steps)) {
                taken.get();
            }
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
    }
}
