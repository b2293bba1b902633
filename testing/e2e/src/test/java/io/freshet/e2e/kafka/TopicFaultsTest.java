package io.freshet.e2e.kafka;

import static io.freshet.e2e.kafka.KafkaTrial.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.ExpiryRecord;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.KafkaBroker;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Producers write to three brokers while a seed picks what fails, and a reader compares the views with the topics throughout. */
class TopicFaultsTest {
    private static final int ROUNDS = Integer.getInteger("kafka.rounds", Fault.values().length);

    /** How many steps each writer takes before a fault, and again after it. */
    private static final int STEPS = 40;

    private static final int LIFE_SECONDS = 2;

    private static final List<KafkaBroker> BROKERS = new ArrayList<>();

    private static KafkaTrial trial;

    private enum Fault {
        KILL_A_BROKER,
        KILL_THE_BROKER_WITH_THE_CONTROLLER,
        KILL_THE_CAPTURE_LEADER,
        PAUSE_THE_CAPTURE_LEADER,
        KILL_ALL_CAPTURE_NODES,
        KILL_THE_CONTROLLER_AND_A_WORKER,
        ADD_PARTITIONS,
        ALTER_AND_BACK_UP
    }

    private interface Step {
        void take(Random random) throws Exception;
    }

    /** Repeats a step on a thread of its own, until it is stopped or the step fails. */
    private static final class Loop {
        final AtomicInteger steps = new AtomicInteger();
        final CompletableFuture<Boolean> ended = new CompletableFuture<>();
        volatile boolean isOver;

        Loop(long seed, int pauseMillis, Step step) {
            Thread.ofPlatform().daemon().start(() -> {
                try {
                    for (Random random = new Random(seed); !isOver; steps.incrementAndGet()) {
                        step.take(random);
                        TimeUnit.MILLISECONDS.sleep(random.nextInt(pauseMillis));
                    }
                    ended.complete(true);
                } catch (Exception | AssertionError e) {
                    ended.completeExceptionally(e);
                }
            });
        }

        void await(int more) {
            int wanted = steps.get() + more;
            TestCluster.await("a loop goes on", () -> ended.isDone() || steps.get() >= wanted);
            ended.getNow(true);
        }
    }

    @BeforeAll
    static void start() {
        BROKERS.add(KafkaBroker.start(
                "auto.create.topics.enable=false",
                "min.insync.replicas=2",
                "transaction.state.log.replication.factor=3",
                "broker.session.timeout.ms=3000",
                "broker.heartbeat.interval.ms=500",
                "log.cleaner.backoff.ms=200"));
        Stream.of(2, 3).forEach(id -> BROKERS.add(BROKERS.getFirst().join(id)));
        trial = new KafkaTrial(
                TestCluster.start(List.of("orders")),
                BROKERS.stream().map(KafkaBroker::address).collect(Collectors.joining(",")));
    }

    @AfterAll
    static void stop() {
        trial.close();
        trial.cluster.close();
        BROKERS.forEach(KafkaBroker::close);
    }

    static LongStream seeds() {
        long first = Long.getLong("kafka.first", 1);
        return LongStream.range(first, first + Long.getLong("kafka.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void tablesEqualTheirTopicsThroughout(long seed, @TempDir Path folder) throws Exception {
        Random random = new Random(seed);
        String name = "seed" + seed;
        define(name);
        List<Fault> faults = new ArrayList<>(List.of(Fault.values()));
        Collections.shuffle(faults, random);
        try (Traffic traffic = new Traffic(trial, name, name + "-states");
                Connection session = KafkaTrial.connect(trial.cluster)) {
            AtomicInteger seen = new AtomicInteger();
            Loop reader = new Loop(seed, 50, _ -> read(session, name, traffic, seen));
            int firstWithExpiry = (int) (seed % 2);
            for (int round = 0; round < ROUNDS; round++) {
                List<Loop> writers = Stream.<Step>of(traffic::sendEvent, traffic::sendState, traffic::sendTransaction)
                        .map(step -> new Loop(random.nextLong(), 10, step))
                        .toList();
                writers.forEach(writer -> writer.await(STEPS));
                if (round == firstWithExpiry) {
                    eventually(() -> trial.sql("ALTER TABLE " + name + ".aging SET (expire_by = at, expire_after = '"
                            + LIFE_SECONDS + " s')"));
                }
                strike(
                        faults.get(round % faults.size()),
                        random,
                        name,
                        traffic,
                        () -> writers.getFirst().await(STEPS),
                        folder.resolve("backup" + round));
                writers.forEach(writer -> writer.await(STEPS));
                reader.await(2);
                writers.forEach(writer -> writer.isOver = true);
                writers.forEach(writer -> writer.ended.join());
                traffic.settle();
                checkSettled(name, traffic);
            }
            eventually(() -> assertThat(trial.fresh(name + "_aging")).noneMatch(row -> row.startsWith("live")));
            reader.await(2);
            reader.isOver = true;
            reader.ended.join();
            eventually(() -> assertThat(traffic.isCompacted())
                    .as("the states have been compacted")
                    .isTrue());

            // These read the topics from their start.
            trial.sql("DROP SOURCE " + name + " CASCADE");
            declare(name);
            checkSettled(name, traffic);
            trial.sql("DROP SOURCE " + name + " CASCADE");
        }
    }

    private static void define(String name) throws Exception {
        eventually(() -> trial.createTopic(new NewTopic(name, 2, (short) 3)));
        trial.createTopic(new NewTopic(name + "-states", 2, (short) 3)
                .configs(
                        Map.of("cleanup.policy", "compact", "segment.ms", "200", "min.cleanable.dirty.ratio", "0.01")));
        trial.sql("CREATE TABLE orders." + name + " (id bigint PRIMARY KEY)");
        declare(name);
    }

    private static void declare(String name) throws Exception {
        trial.createSource(name, "");
        eventually(() -> trial.sql("""
                CREATE TABLE %1$s.events (p int, o bigint, id bigint, placed bool) WITH (topic = '%1$s', partition_column = p, offset_column = o);
                CREATE TABLE %1$s.states (k int PRIMARY KEY, v int) WITH (topic = '%1$s-states');
                CREATE MATERIALIZED VIEW %1$s_events AS SELECT p, o, id::text FROM %1$s.events
                    UNION ALL SELECT partition, record_offset, convert_from(value, 'UTF8') FROM %1$s.events_errors;
                CREATE TABLE %1$s.whole %2$s;
                CREATE TABLE %1$s.aging %2$s;
                %3$s;
                CREATE MATERIALIZED VIEW %1$s_aging AS %4$s;
                CREATE MATERIALIZED VIEW %1$s_states AS TABLE %1$s.states;
                CREATE MATERIALIZED VIEW %1$s_orphans WITH (consistency = 'causal') AS
                    SELECT e.id FROM %1$s.events e LEFT JOIN orders.%1$s p USING (id) WHERE e.placed AND p.id IS NULL""".formatted(
                        name,
                        "(id bigint, truck int, at timestamptz, km bigint) WITH (topic = '" + name
                                + "', partition_column = truck, timestamp_column = at, offset_column = km)",
                        ExpiryRecord.rollup(name + ".past", name + ".aging"),
                        ExpiryRecord.view(name + ".aging", name + ".past", name + ".whole"))));
    }

    private static void read(Connection session, String name, Traffic traffic, AtomicInteger seen) throws Exception {
        int events = traffic.checkEvents(KafkaTrial.run(session, "TABLE " + name + "_events"));
        assertThat(events).isGreaterThanOrEqualTo(seen.getAndSet(events));
        traffic.checkStates(KafkaTrial.run(session, "TABLE " + name + "_states"), 0);
        assertThat(KafkaTrial.run(session, "TABLE " + name + "_orphans")).isEmpty();
        ExpiryRecord aging = new ExpiryRecord(KafkaTrial.run(session, "TABLE " + name + "_aging").stream()
                .map(row -> List.of(row.split("\\|", -1)))
                .toList());
        // Its times are rounded.
        long latest = Instant.now().getEpochSecond() + 1 - LIFE_SECONDS;
        Set<ExpiryRecord.Event> gone = aging.check();
        assertThat(gone).allMatch(event -> event.at() != null && event.at() <= latest);
        // A truck is a partition, and km an offset.
        for (ExpiryRecord.Event live : aging.live()) {
            assertThat(gone)
                    .as("later records that went before %s", live)
                    .noneMatch(event -> Objects.equals(event.truck(), live.truck())
                            && event.km() > live.km()
                            && event.at() > live.at());
        }
    }

    /** The brokers have all that will ever be committed, and no transaction is open. So the first fresh read must have it all. */
    private static void checkSettled(String name, Traffic traffic) throws Exception {
        int events = traffic.countEvents();
        trial.awaitState(name, "streaming", "");
        eventually(() -> assertThat(trial.hasOpenTransaction(List.of(name, name + "-states"), traffic.partitions))
                .isFalse());
        assertThat(traffic.checkEvents(trial.fresh(name + "_events"))).isEqualTo(events);
        traffic.checkStates(trial.fresh(name + "_states"), traffic.countStates());
        assertThat(trial.fresh(name + "_orphans")).isEmpty();
    }

    private static void strike(
            Fault fault, Random random, String name, Traffic traffic, Runnable meanwhile, Path backup)
            throws Exception {
        TestCluster cluster = trial.cluster;
        switch (fault) {
            case KILL_A_BROKER -> {
                KafkaBroker victim = BROKERS.get(random.nextInt(1, BROKERS.size()));
                victim.kill();
                meanwhile.run();
                victim.startAgain();
                trial.awaitReplicas();
            }
            case KILL_THE_BROKER_WITH_THE_CONTROLLER -> {
                BROKERS.getFirst().kill();
                BROKERS.getFirst().startAgain();
                meanwhile.run();
                trial.awaitReplicas();
            }
            case KILL_THE_CAPTURE_LEADER -> killDuring(meanwhile, List.of(leaderOf("capture")));
            case PAUSE_THE_CAPTURE_LEADER -> {
                String victim = leaderOf("capture");
                cluster.pause(victim);
                try {
                    meanwhile.run();
                    eventually(() -> assertThat(cluster.leaderOf("capture")).isNotEqualTo(victim));
                } finally {
                    cluster.resume(victim);
                }
            }
            case KILL_ALL_CAPTURE_NODES -> killDuring(meanwhile, List.of("capture-1", "capture-2", "capture-3"));
            case KILL_THE_CONTROLLER_AND_A_WORKER ->
                killDuring(meanwhile, List.of(leaderOf("controller"), "worker-" + random.nextInt(1, 3)));
            case ADD_PARTITIONS -> {
                int more = traffic.partitions + random.nextInt(1, 3);
                trial.growTopic(name, more);
                trial.growTopic(name + "-states", more);
                traffic.partitions = more;
            }
            case ALTER_AND_BACK_UP -> {
                trial.sql(
                        "CREATE TABLE %1$s.brief (id bigint) WITH (topic = '%1$s')".formatted(name),
                        "ALTER SOURCE %s SET (brokers '%s', sslmode 'disable')".formatted(name, trial.brokers),
                        "ALTER SOURCE " + name + " RESYNC");
                eventually(() -> cluster.freshet("backup", "--to", backup).succeeded());
                List<String> surplus = new ArrayList<>();
                eventually(() -> surplus.addAll(
                        trial.sql("SELECT (SELECT count(*) FROM %1$s.brief) - (SELECT count(*) FROM %1$s.events)"
                                .formatted(name))));
                assertThat(surplus).containsExactly("0");
                trial.sql("DROP TABLE " + name + ".brief");
            }
        }
    }

    private static String leaderOf(String group) throws Exception {
        List<String> found = new ArrayList<>();
        eventually(() -> found.add(trial.cluster.leaderOf(group)));
        return found.getFirst();
    }

    private static void killDuring(Runnable meanwhile, List<String> nodes) {
        nodes.forEach(trial.cluster::kill);
        meanwhile.run();
        trial.cluster.freshet("up").succeeded();
    }
}
