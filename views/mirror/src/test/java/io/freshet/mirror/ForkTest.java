package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.ViewRef;
import io.freshet.store.publish.ForkStatus.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Big steps that a shadow prepares, on two shards. Every dispatcher checks its rows at every frontier. */
class ForkTest {
    private static final Duration FRESH = Duration.ofMillis(200);

    private final StoreCluster cluster = new StoreCluster(1, 2, Map.of("store.step_bytes", 100_000L));
    private final List<ViewDef> views = new ArrayList<>();
    private final List<Dispatcher> dispatchers = new ArrayList<>();
    private FakeWorker holder;
    private FakeShadow shadow;

    @BeforeEach
    void prepareABigStep() {
        for (int shard = 1; shard <= 2; shard++) {
            views.add(viewIn(shard, Kind.BUSY));
            views.add(viewIn(shard, Kind.BULKY));
        }
        cluster.declare(views);
        holder = cluster.startWorker(1, views, 1);
        holder.yieldToForks();
        for (ViewDef view : views) {
            dispatchers.add(new Dispatcher(cluster, view, Where.ALL, Duration.ZERO).connect(1));
            dispatchers.add(new Dispatcher(cluster, view, Where.key(1), Duration.ZERO).connect(2));
            for (Where where : List.of(
                    Where.idBetween(2, 20),
                    Where.idBetween(10, 50),
                    Where.key(2).and(Where.valueAbove(30)))) {
                dispatchers.add(new Dispatcher(cluster, view, where, Duration.ZERO).connect(1));
            }
        }
        awaitCurrent();
        long seal = FakeShadow.nextSeal(holder.position());
        cluster.sim.runUntil(() -> holder.position() > seal + 5);
        shadow = cluster.startShadow(2, views);
        shadow.finishWithThisRun();
        cluster.sim.runUntil(shadow::isReady);
        cluster.setWriting(false);
        dispatchers.forEach(Dispatcher::takeWorstLag);
    }

    @Test
    void viewsStayFreshThoughTheHolderNeverComputesTheBigStep() {
        cluster.setWriting(true);
        cluster.sim.runUntil(() -> StoreCluster.position(cluster.latest()) >= shadow.seal() - 2);
        holder.setComputing(false);
        passTheSeal();
        assertThat(shadow.published().holdsAllLeases()).isTrue();
        assertThat(holder.published().leased()).isZero();
        dispatchers.forEach(dispatcher -> assertThat(dispatcher.takeWorstLag()).isLessThan(FRESH));
    }

    @Test
    void aSubscriberResumesAndATransactionReadsFromBeforeTheSwitch() {
        ViewDef bulky = views.get(1);
        Moment before = cluster.latest();
        Pin pin = cluster.mirror(1).pin(before);
        Dispatcher away = dispatchers.get(6);
        dispatchers.remove(away);
        away.disconnect();
        passTheSeal();
        for (int seconds : new int[] {0, 6}) {
            cluster.runSeconds(seconds);
            for (Where where : List.of(Where.ALL, Where.key(2), Where.id(7))) {
                assertThat(Oracle.decode(
                                cluster.await(pin.read(bulky, where.expr())).rows()))
                        .isEqualTo(Oracle.contents(bulky, StoreCluster.position(before), where));
            }
        }
        cluster.sim.runUntil(away.connect(2)::isCurrent);
    }

    @Test
    void aHolderThatHasPassedTheSealMakesTheShadowAStandby() {
        shadow.setComputing(false);
        cluster.sim.node("worker-2").pause();
        cluster.setWriting(true);
        cluster.sim.runUntil(() -> holder.position() > shadow.seal() + 10);
        cluster.sim.node("worker-2").resume();
        shadow.setComputing(true);
        passTheSeal();
        assertThat(cluster.switches()).isZero();
        assertThat(holder.published().holdsAllLeases()).isTrue();
        cluster.sim.node("worker-1").kill();
        cluster.sim.runUntil(() -> shadow.published().holdsAllLeases());
        awaitCurrent();
    }

    @Test
    void aSwitchMayWinAtOneShardAndLoseAtTheOther() {
        List<String> second = cluster.sim.config().storeVoters(2);
        cluster.sim.network().cut((from, to) -> from.equals("worker-2") && second.contains(to));
        passTheSealAt(dispatchers.getFirst());
        cluster.sim.runUntil(() -> holder.position() > shadow.seal() + 10);
        cluster.sim.network().heal();
        passTheSeal();
        assertThat(shadow.published().needsRebuild()).isFalse();
        assertThat(holder.rebuilds()).isZero();
    }

    @Test
    void theForkOutlivesEveryVotersRestart() {
        for (String store : cluster.sim.config().storeVoters(1)) {
            cluster.sim.node(store).kill();
            cluster.runSeconds(1);
            cluster.sim.node(store).restart();
            cluster.runSeconds(2);
        }
        cluster.sim.runUntil(shadow::isReady);
        passTheSeal();
        assertThat(cluster.switches()).isEqualTo(2);
    }

    @Test
    void aMirrorThatStandsStillIsAwaitedOnlyBriefly() {
        cluster.sim.node("worker-2").kill();
        cluster.sim.node("gateway-2").pause();
        shadow = cluster.startShadow(3, views);
        cluster.runSeconds(1);
        assertThat(shadow.fork().phase()).isEqualTo(Phase.FORKED);
        assertThat(shadow.isReady()).isFalse();
        cluster.sim.runUntil(shadow::isReady, Duration.ofSeconds(2));
        cluster.sim.node("gateway-2").resume();
        passTheSeal();
    }

    @Test
    void aDroppedForkLeavesNothingBehind() {
        assertThat(differenceBytes()).isGreaterThan(0);
        double before = differenceBytes();
        shadow.abort();
        cluster.runSeconds(1);
        assertThat(differenceBytes()).isLessThan(before - 500_000);
        cluster.setWriting(true);
        cluster.sim.runUntil(() -> holder.position() > shadow.seal());
        awaitCurrent();
        assertThat(cluster.switches()).isZero();
    }

    @Test
    void disksThatAreFillingUpEndTheForkAndNoView() {
        for (String store : cluster.sim.config().storeVoters(1)) {
            cluster.sim
                    .node(store)
                    .disk()
                    .setCapacity(cluster.sim.config().get(ClusterSetting.CONSENSUS_DISK_RESERVE_BYTES) * 3 / 2);
        }
        cluster.setWriting(true);
        cluster.sim.runUntil(() -> shadow.fork().phase() == Phase.ENDED);
        assertThat(shadow.fork().endReason()).contains("disks");
        passTheSeal();
        assertThat(holder.published().views()).isEqualTo(views.size());
        assertThat(cluster.switches()).isZero();
    }

    private double differenceBytes() {
        return cluster.metrics(cluster.leader(1).name())
                .get("freshet.store.difference.bytes")
                .gauge()
                .value();
    }

    private void passTheSeal() {
        dispatchers.forEach(this::passTheSealAt);
        cluster.sim.runUntil(() -> shadow.fork().phase() == Phase.SWITCHED);
        cluster.runSeconds(0.2);
    }

    private void passTheSealAt(Dispatcher dispatcher) {
        cluster.setWriting(true);
        cluster.sim.runUntil(() -> StoreCluster.position(dispatcher.moment()) >= shadow.seal());
    }

    private void awaitCurrent() {
        dispatchers.forEach(dispatcher -> cluster.sim.runUntil(dispatcher::isCurrent));
    }

    private ViewDef viewIn(int shard, Kind kind) {
        return IntStream.range(0, 100)
                .mapToObj(number -> Oracle.view(kind.name().toLowerCase(Locale.ROOT) + number, 1, kind))
                .filter(view -> cluster.sim
                        .config()
                        .shardMap()
                        .isKeptBy(shard, ViewRef.of(view).key()))
                .findFirst()
                .orElseThrow();
    }
}
