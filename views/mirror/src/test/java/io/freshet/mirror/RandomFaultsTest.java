package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.runtime.Node;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every answer is right and none goes back, whatever fails. Run more with {@code -Dseeds=N -DfirstSeed=M}. */
class RandomFaultsTest {
    private final List<ViewDef> views = new ArrayList<>();
    private final List<Dispatcher> dispatchers = new ArrayList<>();
    private final Map<Long, Long> shown = new HashMap<>();
    private StoreCluster cluster;
    private RandomGenerator random;
    private int readsChecked;
    private boolean hasShadow;

    static LongStream seeds() {
        long first = Long.getLong("firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void answersStayRightAndEveryoneCatchesUp(long seed) {
        start(seed, 2);
        survive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void andSoTheyDoWhereGatewaysForwardToOwners(long seed) {
        start(seed, 3 + (int) (seed % 4));
        survive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void andWhereGatewaysAreShortOfTime(long seed) {
        start(seed, 2 + (int) (seed % 2));
        cluster.setWakeCost(Duration.ofMillis(5));
        survive();
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void andWhileAShadowPreparesTheBigSteps(long seed) {
        start(seed, 2 + (int) (seed % 3));
        cluster.startShadow(4, views.subList(0, 5));
        hasShadow = true;
        survive();

        double before = cluster.switches();
        cluster.sim.node("worker-1").instance(FakeWorker.class).yieldToForks();
        cluster.sim.node("worker-2").instance(FakeWorker.class).yieldToForks();
        cluster.sim.runUntil(() -> cluster.switches() > before);
        catchUp();
    }

    private void disturbTheShadow() {
        SimNode worker = cluster.sim.node("worker-" + (1 + random.nextInt(4)));
        Node node = worker.isRunning() ? worker.instance(Node.class) : null;
        if (node instanceof FakeWorker other) {
            other.yieldToForks();
            other.streamBigSteps(Duration.ofMillis(random.nextInt(2) * 10L), false);
        } else if (node instanceof FakeShadow shadow) {
            shadow.setLeap(1 + random.nextInt(8));
            shadow.setComputing(random.nextInt(5) > 0);
            if (random.nextInt(8) == 0) {
                shadow.abort();
            }
        }
    }

    private void survive() {
        List<String> victims = new ArrayList<>(cluster.stores());
        victims.addAll(cluster.gateways());
        victims.addAll(List.of("worker-1", "worker-2", "worker-3"));
        if (hasShadow) {
            victims.add("worker-4");
        }
        FaultInjector faults = new FaultInjector(cluster.sim, victims, List.of("admin"));
        faults.start(Duration.ofMillis(500));
        for (int i = 0; i < 600; i++) {
            act();
            if (hasShadow && i % 4 == 0) {
                disturbTheShadow();
            }
            cluster.sim.runFor(StoreCluster.STEP);
        }
        faults.stop();
        cluster.setWakeCost(Duration.ZERO);
        if (hasShadow) {
            cluster.sim.node("worker-4").instance(FakeShadow.class).setComputing(true);
        }
        cluster.setWriting(true);
        catchUp();
    }

    private void catchUp() {

        for (Dispatcher dispatcher : dispatchers) {
            dispatcher.setReading(true);
            dispatcher.connect(1);
        }
        for (Dispatcher dispatcher : dispatchers) {
            cluster.sim.runUntil(() -> {
                if (dispatcher.failure() != null) {
                    reconnect(dispatcher, 1);
                }
                return dispatcher.isCurrent();
            });
        }
        int before = readsChecked;
        read(2);
        cluster.sim.runUntil(() -> readsChecked > before);
    }

    private void start(long seed, int gateways) {
        boolean shortHistory = seed % 3 == 0;
        cluster = new StoreCluster(
                seed,
                1 + (int) (seed % 2),
                gateways,
                Map.of(
                        "consensus.checkpoint_bytes",
                        20_000L,
                        "store.history_bytes",
                        seed % 4 == 0 ? 200_000L : 1L << 28,
                        "storage.memory_bytes",
                        seed % 5 < 2 ? 10_000L : 1L << 30,
                        "store.step_bytes",
                        seed % 7 == 0 ? 100_000L : 1L << 28,
                        "store.history_min_seconds",
                        1L,
                        "store.history_seconds",
                        shortHistory ? 1L : 900L));
        random = cluster.sim.random();
        if (random.nextBoolean()) {
            cluster.sim.network().setWindow(random.nextInt(1_000, 100_000));
        }
        List<Kind> kinds = List.of(Kind.BUSY, Kind.QUIET, Kind.FAILING, Kind.BUSY, Kind.BULKY, Kind.BUSY);
        for (Kind kind : kinds) {
            views.add(Oracle.view("view" + views.size(), 1, kind));
        }
        cluster.declare(views);
        // A holder, its standby, and a regrouped successor that shares only some of their views.
        cluster.startWorker(1, views.subList(0, 5), 1);
        cluster.startWorker(2, views.subList(0, 5), 0);
        cluster.startWorker(3, views.subList(3, 6), 2);
        for (int i = 0; i < 14; i++) {
            Duration interval = Duration.ofMillis(random.nextBoolean() ? 0 : 300);
            dispatchers.add(new Dispatcher(cluster, views.get(i % views.size()), where(), interval).connect(1 + i % 2));
        }
    }

    private void act() {
        int gateway = 1 + random.nextInt(cluster.gateways().size());
        if (!cluster.sim.node("gateway-" + gateway).isRunning()) {
            return;
        }
        Dispatcher dispatcher = dispatchers.get(random.nextInt(dispatchers.size()));
        switch (random.nextInt(20)) {
            case 0, 1 -> reconnect(dispatcher, gateway);
            case 2, 3 -> dispatcher.setReading(random.nextBoolean());
            case 4 -> readPinned(gateway);
            case 5 -> cluster.setWriting(random.nextInt(4) > 0);
            default -> read(gateway);
        }
    }

    private void reconnect(Dispatcher dispatcher, int gateway) {
        assertThat(dispatcher.failure()).isIn(null, SqlState.DIVISION_BY_ZERO, SqlState.SNAPSHOT_TOO_OLD);
        if (dispatcher.failure() == SqlState.SNAPSHOT_TOO_OLD) {
            dispatcher.connect(gateway, null);
        } else {
            dispatcher.connect(gateway);
        }
    }

    private void read(int gateway) {
        ViewDef view = views.get(random.nextInt(views.size()));
        Where where = where();
        long floor = shown.getOrDefault(view.id(), 0L);
        for (Dispatcher dispatcher : dispatchers) {
            if (dispatcher.view.equals(view) && dispatcher.moment() != null) {
                floor = Math.max(floor, StoreCluster.position(dispatcher.moment()));
            }
        }
        Frontier atLeast = random.nextInt(4) == 0 ? cluster.latest().frontier() : StoreCluster.frontier(0);
        long oldest = Math.max(floor, atLeast.position(Oracle.SOURCE));
        check(cluster.mirror(gateway).read(view, where.expr(), atLeast), view, where, oldest, Long.MAX_VALUE);
    }

    private void readPinned(int gateway) {
        Moment moment = cluster.latest();
        long position = StoreCluster.position(moment);
        Pin pin = cluster.mirror(gateway).pin(moment);
        for (int delay : new int[] {0, random.nextInt(500), random.nextInt(8000)}) {
            ViewDef view = views.get(random.nextInt(views.size()));
            Where where = where();
            cluster.sim.after(
                    Duration.ofMillis(delay),
                    () -> check(pin.read(view, where.expr()), view, where, position, position));
        }
        cluster.sim.after(Duration.ofMillis(random.nextInt(9000)), pin::close);
    }

    private void check(CompletableFuture<ViewRows> read, ViewDef view, Where where, long oldest, long newest) {
        // A future would swallow a failed assertion, so the check is an event of its own.
        var _ = read.whenComplete((result, failure) -> cluster.sim.after(Duration.ZERO, () -> {
            readsChecked++;
            if (failure != null) {
                SqlState state = ((SqlException) failure).state();
                boolean versionMissing = state == SqlState.SERIALIZATION_FAILURE && oldest == newest;
                boolean mayFail = Oracle.fails(view, oldest == newest ? oldest : 45);
                assertThat(versionMissing || (state == SqlState.DIVISION_BY_ZERO && mayFail))
                        .as("%s", failure)
                        .isTrue();
                return;
            }
            long position = StoreCluster.position(result.moment());
            assertThat(position).isBetween(oldest, newest);
            assertThat(Oracle.fails(view, position)).isFalse();
            assertThat(Oracle.decode(result.rows())).isEqualTo(Oracle.contents(view, position, where));
            shown.merge(view.id(), position, Math::max);
        }));
    }

    private Where where() {
        return switch (random.nextInt(6)) {
            case 0 -> Where.ALL;
            case 1 -> Where.valueAbove(50);
            case 2 -> Where.id(random.nextInt(3));
            case 3 -> Where.key(random.nextInt(Oracle.KEYS)).and(Where.valueAbove(20));
            case 4 -> Where.id(1).and(Where.key(random.nextInt(Oracle.KEYS)));
            default -> Where.key(random.nextInt(Oracle.KEYS));
        };
    }
}
