package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.e2e.simulation.Shippers.Bulk;
import io.freshet.expr.Exprs;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Shadows under faults that are dealt at each step of their protocol. {@code -Dbig.first=N -Dbig.seeds=M} runs other seeds, or more. */
class BigTransactionsSimulationTest {
    private static final Duration FRESHNESS = Duration.ofSeconds(2);
    private static final Duration RECOVERY = Duration.ofSeconds(40);

    /** The primary's own bound on a seal's wait, and a little. */
    private static final Duration LONGEST_COMMIT = Duration.ofSeconds(100);

    private static final int ROUNDS = 4;

    /** The steps of the protocol, each with the counter that shows it. */
    private enum Stage {
        CHECKPOINT("freshet.worker.preparations", "step", "checkpoint"),
        PLACED("freshet.shadows", "outcome", "started"),
        FORKED("freshet.worker.preparations", "step", "fork"),
        LAST_PIECE("freshet.worker.preparations", "step", "last_piece"),
        RELEASED("freshet.seals.released", "prepared", "true"),
        SEAL_READ("freshet.worker.preparations", "step", "seal"),
        SWITCHED("freshet.worker.preparations", "step", "switch"),
        ORDINARY("freshet.shadows", "outcome", "sealed");

        private final String name;
        private final String tag;
        private final String value;

        Stage(String name, String tag, String value) {
            this.name = name;
            this.tag = tag;
            this.value = value;
        }
    }

    enum Victim {
        HOLDER,
        SHADOW,
        SHARD_LEADER,
        CONTROLLER,
        PRIMARY,
        REPLICA,
        GATEWAY
    }

    private enum Blow {
        KILL,
        PAUSE,
        CUT,
        BREAK_LINKS,
        CANCEL,
        DDL,
        SECOND_TRANSACTION
    }

    private static final class Trial {
        final Scenario scenario;
        final Simulation sim;
        final RandomGenerator random;
        final Shippers shippers;
        final Map<String, MeterRegistry> meters = new TreeMap<>();

        Trial(long seed, int standbys) {
            this(seed, standbys, false);
        }

        Trial(long seed, int standbys, boolean readsTheClock) {
            scenario = new Scenario(
                    seed,
                    standbys,
                    config -> (seed % 11 == 0 ? Scenario.spreadOut(config) : config)
                            .withSetting("source.prepare_rows", Shippers.LOT / 3)
                            .withSetting("worker.checkpoint_rows", seed % 4 == 0 ? 1_000_000 : 0));
            sim = scenario.sim;
            random = sim.random();
            scenario.watchNodes(env -> ((CompositeMeterRegistry) env.metrics())
                    .add(meters.computeIfAbsent(env.self().name(), _ -> new SimpleMeterRegistry())));
            shippers = new Shippers(scenario, readsTheClock);
            sim.runUntil(shippers::isSettled, RECOVERY);
        }

        List<Counter> counters(Stage stage) {
            return meters.values().stream()
                    .map(each -> each.counter(stage.name, stage.tag, stage.value))
                    .toList();
        }

        double count(Stage stage) {
            return counters(stage).stream().mapToDouble(Counter::count).sum();
        }

        /** Runs until some group has reached the stage, and returns false if none does. */
        boolean reach(Stage stage) {
            return reach(stage, Duration.ofSeconds(4));
        }

        boolean reach(Stage stage, Duration within) {
            Counter[] counters = counters(stage).toArray(Counter[]::new);
            double before = count(stage);
            boolean[] state = new boolean[2];
            sim.after(within, () -> state[0] = true);
            sim.runUntil(() -> {
                double now = 0;
                for (Counter counter : counters) {
                    now += counter.count();
                }
                state[1] = now > before;
                return state[0] || state[1];
            });
            return state[1];
        }

        Bulk send(boolean loads) {
            return shippers.sendBulk(gateway(), random.nextInt(3) == 0 ? "b" : "a", random.nextInt(1, 4), loads);
        }

        Bulk load(int... lots) {
            List<Bulk> all = IntStream.of(lots)
                    .mapToObj(lot -> shippers.sendBulk(scenario.clients(), "a", lot, true))
                    .toList();
            awaitAnswers(all);
            return all.getLast();
        }

        Duration untilExpiry(int lot) {
            long leftMicros = Cargo.expiryMicros(lot)
                    - Cargo.expiryMicros(0)
                    + 8_000_000
                    - sim.elapsed().toNanos() / 1000;
            return Duration.ofNanos(1000 * Math.max(0, leftMicros));
        }

        Clients gateway() {
            SimNode node = sim.node(pick(sim.config().names(Role.GATEWAY)));
            return node.instance(Clients.class);
        }

        <T> T pick(List<T> choices) {
            return choices.get(random.nextInt(choices.size()));
        }

        SimNode node(Victim victim, Bulk bulk) {
            String source = bulk.sent().source;
            List<String> holders = shippers.views().stream()
                    .filter(view -> view.sources().contains(source))
                    .flatMap(view -> scenario.clients().controller().workers(view.id()).stream())
                    .toList();
            return switch (victim) {
                case HOLDER -> any(Role.WORKER, node -> holders.contains(node.name()));
                case SHADOW ->
                    any(
                            Role.WORKER,
                            node -> meters.get(node.name())
                                            .counter(
                                                    Stage.CHECKPOINT.name, Stage.CHECKPOINT.tag, Stage.CHECKPOINT.value)
                                            .count()
                                    > 0);
                case SHARD_LEADER -> any(Role.STORE, this::leads);
                case CONTROLLER -> any(Role.CONTROLLER, this::leads);
                case PRIMARY -> any(Role.SOURCE, node -> node.source().equals(source) && leads(node));
                case REPLICA -> any(Role.REPLICA, node -> node.source().equals(source));
                case GATEWAY -> any(Role.GATEWAY, _ -> true);
            };
        }

        private boolean leads(NodeSpec node) {
            return sim.node(node.name()).isRunning()
                    && sim.node(node.name()).instance(Node.class).status().leader();
        }

        private SimNode any(Role role, Predicate<NodeSpec> preferred) {
            List<String> all = sim.config().names(role);
            List<String> best = all.stream()
                    .filter(name -> preferred.test(sim.config().node(name)))
                    .toList();
            return sim.node(pick(best.isEmpty() ? all : best));
        }

        /** Returns what ends the fault. */
        Runnable deal(Blow blow, SimNode node, Bulk bulk, List<Bulk> open) {
            switch (blow) {
                case KILL -> {
                    node.kill();
                    return () -> {
                        if (!node.isRunning()) {
                            node.restart();
                        }
                    };
                }
                case PAUSE -> {
                    node.pause();
                    return node::resume;
                }
                case CUT -> {
                    sim.network().isolate(node.name());
                    return sim.network()::heal;
                }
                case BREAK_LINKS -> sim.network().breakLinks(node.name(), random.nextDouble());
                case CANCEL ->
                    bulk.client()
                            .execute(() ->
                                    bulk.transaction().cancel(new SqlError(SqlState.QUERY_CANCELED, "cancelled")));
                case DDL -> shippers.changeViews(gateway());
                case SECOND_TRANSACTION -> open.add(send(random.nextBoolean()));
            }
            return () -> {};
        }

        void awaitAnswers(List<Bulk> open) {
            sim.runUntil(
                    () -> open.stream().allMatch(bulk -> bulk.sent().isAnswered || !isAlive(bulk)), LONGEST_COMMIT);
        }

        private boolean isAlive(Bulk bulk) {
            String name = bulk.client().self().name();
            return sim.node(name).isRunning() && scenario.envOf(name).equals(bulk.client());
        }

        void awaitFreshness() {
            Frontier saved = shippers.record.acknowledged();
            sim.runUntil(() -> shippers.haveSeen(saved), FRESHNESS);
        }

        /** Once all is well again, a big transaction is prepared and switched, and costs no freshness. */
        void check() {
            sim.runUntil(() -> shippers.isSettled() && scenario.areVotersReady(), RECOVERY);
            sim.runFor(Duration.ofSeconds(4));
            sim.runUntil(shippers::isSettled, RECOVERY);
            shippers.connectSubscribers(scenario.clients());
            double switched = count(Stage.SWITCHED);
            Bulk last = shippers.sendBulk(scenario.clients(), "a", 4, true);
            awaitAnswers(List.of(last));
            assertThat(last.sent().position).isPositive();
            awaitFreshness();
            sim.runUntil(() -> count(Stage.SWITCHED) > switched, FRESHNESS);
            shippers.check();
        }
    }

    @Test
    void keepsThePromisesUnderFaultsAtEveryStep() {
        long first = Long.getLong("big.first", 1);
        long count = Long.getLong("big.seeds", 40);
        Map<String, Integer> dealt = new ConcurrentHashMap<>();
        ClusterSimulationTest.runAll(LongStream.range(first, first + count), seed -> {
            Trial trial = new Trial(seed, new Random(seed).nextInt(6) == 0 ? 0 : 1);
            List<String> nodes =
                    trial.sim.config().nodes().stream().map(NodeSpec::name).toList();
            FaultInjector others = new FaultInjector(trial.sim, nodes, List.of());
            if (seed % 4 == 1) {
                others.start(Duration.ofMillis(1500));
            }
            for (int round = 0; round < ROUNDS; round++) {
                Bulk bulk = trial.send(round < 2);
                List<Bulk> open = new ArrayList<>(List.of(bulk));
                Stage stage = trial.pick(List.of(Stage.values()));
                Blow blow = trial.pick(List.of(Blow.values()));
                if (trial.reach(stage)) {
                    List.of(stage.name(), blow.name()).forEach(each -> dealt.merge(each, 1, Integer::sum));
                }
                Runnable repair = trial.deal(blow, trial.node(trial.pick(List.of(Victim.values())), bulk), bulk, open);
                trial.sim.runFor(Duration.ofMillis(trial.random.nextInt(trial.random.nextBoolean() ? 200 : 4000)));
                repair.run();
                trial.awaitAnswers(open);
                trial.sim.runFor(Duration.ofMillis(trial.random.nextInt(1000)));
            }
            others.stop();
            trial.check();
            dealt.merge("switches", (int) trial.count(Stage.SWITCHED), Integer::sum);
        });
        System.out.println("Faults dealt, and switches: " + new TreeMap<>(dealt));
        if (count >= 40) {
            assertThat(dealt).hasSize(Stage.values().length + Blow.values().length + 1);
        }
    }

    @Test
    void withoutFaultsEveryBigTransactionIsSwitchedAndNoReadersMomentIsSkipped() {
        ClusterSimulationTest.runAll(LongStream.rangeClosed(1, 7), seed -> {
            Trial trial = new Trial(seed, 1);
            trial.shippers.connectSubscribers(trial.scenario.clients());
            for (int round = 0; round < ROUNDS; round++) {
                double switched = trial.count(Stage.SWITCHED);
                Duration sentAt = trial.sim.elapsed();
                trial.awaitAnswers(List.of(trial.send(true)));
                assertThat(trial.sim.elapsed().minus(sentAt)).isLessThan(Duration.ofSeconds(3));
                Frontier saved = trial.shippers.record.acknowledged();
                trial.sim.runUntil(() -> trial.shippers.haveSeen(saved), Duration.ofMillis(500));
                trial.sim.runUntil(() -> trial.count(Stage.SWITCHED) > switched, FRESHNESS);
            }
            assertThat(trial.shippers.skippedMoments).isZero();
            trial.check();
        });
    }

    /** Three lots expire six seconds apart. One seed in three has no fault, and must switch at each. */
    @Test
    void midnightIsComputedAheadUnderFaultsToo() {
        long first = Long.getLong("big.first", 1);
        ClusterSimulationTest.runAll(LongStream.range(first, first + Long.getLong("big.seeds", 40) / 3), seed -> {
            Trial trial = new Trial(seed, seed % 6 == 5 ? 0 : 1, true);
            trial.shippers.connectSubscribers(trial.scenario.clients());
            Bulk last = trial.load(1, 2, 3);
            for (int lot = 1; lot <= 3; lot++) {
                if (seed % 3 == 0) {
                    trial.sim.runFor(trial.untilExpiry(lot).minusMillis(100));
                    assertThat(trial.reach(Stage.SWITCHED, Duration.ofMillis(500)))
                            .as("a switch for lot %d", lot)
                            .isTrue();
                    continue;
                }
                trial.reach(
                        trial.pick(List.of(Stage.values())),
                        trial.untilExpiry(lot).plusMillis(300));
                List<Bulk> open = new ArrayList<>();
                Runnable repair = trial.deal(
                        trial.pick(List.of(Blow.values())),
                        trial.node(trial.pick(List.of(Victim.values())), last),
                        last,
                        open);
                trial.sim.runFor(Duration.ofMillis(trial.random.nextInt(3000)));
                repair.run();
                trial.awaitAnswers(open);
            }
            trial.sim.runFor(trial.untilExpiry(4));
            trial.check();
        });
    }

    @Test
    void aRowThatFailsAndNeverCommitsIsShownToNobody() {
        Trial trial = new Trial(6, 1);
        ViewDef view = trial.scenario
                .execute("CREATE MATERIALIZED VIEW fails AS SELECT 1 / (id - 100) FROM a.cargo")
                .view("fails")
                .orElseThrow();
        Clients gateway = trial.scenario.clients();
        trial.sim.runUntil(() -> gateway.controller().isSettled(view.id()));
        trial.sim.runFor(Duration.ofSeconds(3));
        Bulk bulk = trial.shippers.sendBulk(gateway, "a", 1, true);
        assertThat(trial.reach(Stage.LAST_PIECE)).isTrue();
        // The leader doesn't hear that the shadows are ready.
        trial.sim.network().omit((protocol, _) -> protocol.startsWith("controller/work"));
        for (int read = 0; read < 10; read++) {
            trial.sim.runFor(Duration.ofMillis(100));
            trial.scenario.await(gateway.mirror.read(view, Exprs.TRUE, Frontier.EMPTY));
        }
        assertThat(bulk.sent().isAnswered).isFalse();
        trial.deal(Blow.CANCEL, trial.node(Victim.PRIMARY, bulk), bulk, List.of());
        trial.sim.network().omit((_, _) -> false);
        trial.awaitAnswers(List.of(bulk));
        assertThat(bulk.sent().isRefused).isTrue();
        trial.check();
        assertThat(trial.scenario
                        .await(gateway.mirror.read(
                                view,
                                Exprs.TRUE,
                                trial.shippers.record.acknowledged().restrict(view.sources())))
                        .rows())
                .isNotEmpty();
    }

    @Test
    void aShadowThatGetsNowhereKeepsTheCommitWaitingForSecondsOnly() {
        Trial trial = new Trial(6, 1);
        Bulk bulk = trial.send(true);
        assertThat(trial.reach(Stage.CHECKPOINT)).isTrue();
        trial.sim
                .config()
                .names(Role.WORKER)
                .forEach(worker -> trial.sim.node(worker).setTaskTime(Duration.ofSeconds(15)));
        Duration since = trial.sim.elapsed();
        trial.awaitAnswers(List.of(bulk));
        assertThat(bulk.sent().position).isPositive();
        assertThat(trial.sim.elapsed().minus(since)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(12));
    }

    @ParameterizedTest
    @EnumSource(names = {"HOLDER", "SHADOW", "SHARD_LEADER"})
    void viewsStayFreshWhenANodeDiesBeforeTheSeal(Victim victim) {
        ClusterSimulationTest.runAll(LongStream.of(5, 6, 13), seed -> {
            Trial trial = new Trial(seed, 1);
            trial.shippers.connectSubscribers(trial.scenario.clients());
            Bulk bulk = trial.send(true);
            assertThat(trial.reach(Stage.FORKED)).isTrue();
            Runnable repair = trial.deal(Blow.KILL, trial.node(victim, bulk), bulk, new ArrayList<>());
            for (int look = 0; look < 10 || !bulk.sent().isAnswered; look++) {
                trial.sim.runFor(Duration.ofMillis(200));
                trial.awaitFreshness();
                assertThat(look).as("looks until the commit").isLessThan(60);
            }
            trial.awaitFreshness();
            repair.run();
            trial.check();
        });
    }
}
