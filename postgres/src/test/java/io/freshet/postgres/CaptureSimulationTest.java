package io.freshet.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.consensus.client.LeaderLink;
import io.freshet.controller.ControllerNode;
import io.freshet.controller.client.ControllerClient;
import io.freshet.controller.protocol.Schedule;
import io.freshet.core.Frontier;
import io.freshet.core.KeyRange;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.plan.CatalogChange;
import io.freshet.plan.SourceDef;
import io.freshet.postgres.probe.FirstReadings;
import io.freshet.postgres.probe.PostgresProbe;
import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two model clusters crash, lag and fail over, and the capture nodes and the controller suffer every fault. Each logged
 * moment must be real, and the replicas must give the model's rows at it. {@code -Dcapture.seeds=N} runs more seeds.
 */
class CaptureSimulationTest {
    private static final String UNREAL = "holds a commit that was sent after one that it lacks had ended";

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("capture.seeds", 8));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyMomentIsRealAndItsRowsAreRight(long seed) {
        new Run(seed, Flaw.NONE).play(true);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void breakingAnyOneRuleGivesAMomentThatWasNotReal(Flaw flaw) {
        assertThatThrownBy(() -> LongStream.rangeClosed(1, 40).forEach(seed -> new Run(seed, flaw).play(false)))
                .hasStackTraceContaining(UNREAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void nodesThatStartOnFullDisksStayUpAndGoOnWhenThereIsRoom(int withRoom) {
        Run run = new Run(1, Flaw.NONE);
        run.play(false);
        List<SimNode> nodes =
                run.sim.config().names(Role.CAPTURE).stream().map(run.sim::node).toList();
        for (SimNode node : nodes) {
            node.kill();
            // One that has room opens its sources, and then has no quorum.
            node.disk().setCapacity(node.disk().usedBytes() + (nodes.indexOf(node) < withRoom ? 10 << 20 : 2000));
            node.restart();
        }
        run.sim.runFor(Duration.ofSeconds(5));
        assertThat(nodes.subList(withRoom, nodes.size()))
                .allSatisfy(node ->
                        assertThat(node.instance(Node.class).status().detail()).contains("disk is nearly full"));
        for (SimNode node : nodes) {
            assertThat(node.isRunning()).isTrue();
            assertThat(node.instance(Node.class).status().ready()).isTrue();
            node.disk().setCapacity(Long.MAX_VALUE);
        }
        run.awaitCopies();
    }

    @Test
    void aSourceThatIsHeldStartsOnlyOnceItIsAltered() {
        Run run = new Run(1, Flaw.NONE, SourceDef::onHold);
        run.sim.runFor(Duration.ofSeconds(10));
        assertThat(run.sim.config().names(Role.CAPTURE))
                .allSatisfy(node -> assertThat(
                                run.sim.node(node).instance(Node.class).status().detail())
                        .isEmpty());

        run.await(run.controller.changeCatalog(run.clusters.values().stream()
                .<CatalogChange>map(cluster -> new CatalogChange.AlterSource(cluster.source))
                .toList()));
        run.play(false);
    }

    private static final class Run {
        private final Simulation sim;
        private final Map<String, ModelCluster> clusters = new TreeMap<>();
        private final List<String> victims = new ArrayList<>();
        private final Env client;
        private final ControllerClient controller;
        private final List<Moment> moments = new ArrayList<>();
        private final Map<String, Copy> copies = new TreeMap<>();
        private boolean calm;

        Run(long seed, Flaw flaw) {
            this(seed, flaw, source -> source);
        }

        Run(long seed, Flaw flaw, UnaryOperator<SourceDef> asCreated) {
            ClusterConfig base = SimClusters.of(List.of(), 1, 1, 1)
                    .withSetting("consensus.checkpoint_bytes", seed % 2 == 0 ? 4000 : 400_000)
                    .withSetting("storage.memory_bytes", seed % 5 < 2 ? 1000 : 1 << 30);
            Stream<NodeSpec> hosts = IntStream.rangeClosed(1, 3)
                    .mapToObj(number -> SimClusters.alone(NodeSpec.capture(number, "simulated", 1)));
            sim = new Simulation(
                    seed,
                    base.withNodes(Stream.concat(base.nodes().stream(), hosts).toList()));
            List<CatalogChange> changes = new ArrayList<>();
            for (String name : List.of("a", "b")) {
                ModelCluster cluster = new ModelCluster(sim, name, clusters.size() + 1L);
                cluster.hasHold = sim.random().nextInt(3) == 0;
                clusters.put(name, cluster);
                changes.addAll(List.of(
                        new CatalogChange.CreateSource(asCreated.apply(cluster.source)),
                        new CatalogChange.CreateTable(cluster.table)));
            }
            start(
                    Role.CAPTURE,
                    env -> CaptureNode.start(
                            env, (loop, source, log) -> new ModelFeeder(loop, log, clusters.get(source.name()), flaw)));
            start(
                    Role.CONTROLLER,
                    env -> ControllerNode.start(
                            env,
                            (loop, source) -> new PostgresProbe(
                                    loop,
                                    source,
                                    (server, onOpen, onBroken) -> new ModelLine(
                                            loop, clusters.get(source.name()), server, flaw, onOpen, onBroken),
                                    new FirstReadings())));
            client = sim.tool("client");
            controller = new ControllerClient(client, _ -> {});
            await(controller.changeCatalog(changes));
        }

        void play(boolean withFaults) {
            Moment first = await(controller.takeMoment());
            while (!first.frontier().hasAll(clusters.keySet())) {
                first = await(controller.takeMoment());
            }
            clusters.forEach((name, cluster) -> copies.put(name, new Copy(cluster)));
            follow(first);
            write(0);
            write(1);
            strikeAServerSoon();
            FaultInjector faults = new FaultInjector(sim, victims, List.of("client"));
            if (withFaults) {
                faults.start(Duration.ofMillis(700));
            }
            sim.runFor(Duration.ofSeconds(8));
            faults.stop();
            calm = true;
            if (withFaults) {
                awaitCopies();
            }
            moments.forEach(this::assertReal);
        }

        void awaitCopies() {
            Frontier heads = Frontier.of(clusters.entrySet().stream()
                    .collect(Collectors.toMap(
                            Map.Entry::getKey, each -> each.getValue().primary().inserted)));
            sim.runUntil(() -> copies.values().stream()
                    .allMatch(copy -> copy.position >= heads.position(copy.cluster.source.name())));
        }

        private void start(Role role, Function<Env, Node> program) {
            for (String node : sim.config().names(role)) {
                victims.add(node);
                sim.node(node).start(program);
            }
        }

        private <T> T await(CompletableFuture<T> answer) {
            sim.runUntil(answer::isDone);
            return answer.join();
        }

        /** A client that commits to each cluster in turn, each time after the last was answered. */
        private void write(int turn) {
            ModelCluster cluster = List.copyOf(clusters.values()).get(turn % clusters.size());
            if (sim.random().nextInt(10) == 0) {
                cluster.writeWithoutCommit();
            }
            cluster.commit(
                    sim.random().nextBoolean(),
                    () -> cluster.soon(sim.random().nextInt(3) == 0 ? 12_000 : 100, () -> write(turn + 1)));
        }

        private void strikeAServerSoon() {
            sim.after(Duration.ofMillis(sim.random().nextInt(300)), () -> {
                ModelCluster cluster =
                        List.copyOf(clusters.values()).get(sim.random().nextInt(clusters.size()));
                switch (calm ? -1 : sim.random().nextInt(20)) {
                    case 0 -> cluster.promote();
                    case 1 -> cluster.standbyLagMillis = 1500;
                    case 2, 3, 4, 5, 6, 7, 8, 9, 10, 11 -> cluster.crash();
                    default -> cluster.standbyLagMillis = 2;
                }
                strikeAServerSoon();
            });
        }

        private void follow(Moment first) {
            step(first);
            List<LeaderLink<Schedule.Follow, Schedule.Event>> link = new ArrayList<>();
            link.add(new LeaderLink<>(
                    client, sim.config().names(Role.CONTROLLER), Schedule.PROTOCOL, new LeaderLink.Listener<>() {
                        @Override
                        public void onConnected(String leader) {
                            link.getFirst().send(new Schedule.Follow(moments.getLast()));
                        }

                        @Override
                        public void onMessage(Schedule.Event event) {
                            ((Schedule.Moments) event).entries().forEach(entry -> step(entry.moment()));
                        }
                    }));
        }

        private void step(Moment moment) {
            moments.add(moment);
            copies.forEach((name, copy) -> copy.moveTo(moment.frontier().position(name)));
        }

        private void assertReal(Moment moment) {
            long lastSent = 0;
            long firstEnded = Long.MAX_VALUE;
            for (ModelCluster cluster : clusters.values()) {
                for (ModelCluster.Commit commit : cluster.primary().log) {
                    if (commit.position <= moment.frontier().position(cluster.source.name())) {
                        lastSent = Math.max(lastSent, commit.sentAt);
                    } else {
                        firstEnded = Math.min(firstEnded, commit.endedAt);
                    }
                }
            }
            assertThat(lastSent).as("%s %s", moment.frontier(), UNREAL).isLessThanOrEqualTo(firstEnded);
        }

        /** A reader's copy of one table, which it keeps from the changes between moments, as a worker would. */
        private final class Copy {
            final ModelCluster cluster;
            private final Map<List<Long>, Long> counts = new HashMap<>();
            private SourceReader.@Nullable RowStream stream;
            private long asked;
            long position;

            Copy(ModelCluster cluster) {
                this.cluster = cluster;
            }

            void moveTo(long next) {
                if (stream == null) {
                    counts.clear();
                    Selection all = new Selection(
                            List.of(Selection.TableColumns.of(cluster.table, new int[] {0, 1})), KeyRange.ALL);
                    stream = SourceReader.connect(client, cluster.source.name()).open(all);
                    stream.snapshot(next, sinkFor(next));
                } else {
                    stream.changes(asked, next, sinkFor(next));
                }
                asked = next;
            }

            private SourceReader.Sink<SourceReader.TableRows> sinkFor(long next) {
                return new SourceReader.Sink<>() {
                    @Override
                    public void onChunk(SourceReader.TableRows chunk) {
                        RowReader row = new RowReader();
                        for (RowBatch.Cursor entry = chunk.rows().cursor(); entry.next(); ) {
                            counts.merge(
                                    List.of(row.wrap(entry).word(0), row.word(1)),
                                    entry.diff(),
                                    (a, b) -> a + b == 0 ? null : a + b);
                        }
                    }

                    @Override
                    public void onComplete() {
                        position = next;
                        Map<List<Long>, Long> expected = new HashMap<>();
                        cluster.rowsAt(next).forEach((key, value) -> expected.put(List.of(key, value), 1L));
                        assertThat(counts).as("the rows at %d", next).isEqualTo(expected);
                    }

                    @Override
                    public void onNotKept() {
                        stream = null;
                    }
                };
            }
        }
    }
}
