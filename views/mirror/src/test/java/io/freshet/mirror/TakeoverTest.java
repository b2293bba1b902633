package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.sim.SimNode;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Who holds the leases, and what a change of holder costs a subscriber, in simulated time. */
class TakeoverTest {
    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef quiet = Oracle.view("quiet", 1, Kind.QUIET);
    private final List<ViewDef> views = List.of(busy, quiet);
    private final StoreCluster cluster = new StoreCluster(1, 1, Map.of());
    private FakeWorker holder;
    private Dispatcher dispatcher;

    enum Failure {
        KILL,
        PAUSE,
        POWER_LOSS;

        void strike(SimNode node) {
            Consumer<SimNode> how = switch (this) {
                case KILL -> SimNode::kill;
                case PAUSE -> SimNode::pause;
                case POWER_LOSS -> SimNode::losePower;
            };
            how.accept(node);
        }
    }

    @BeforeEach
    void start() {
        cluster.declare(views);
        holder = cluster.startWorker(1, views, 1);
        dispatcher = new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO).connect(1);
        cluster.sim.runUntil(dispatcher::isCurrent);
        dispatcher.takeWorstLag();
    }

    @Test
    void aStandbyLeavesAHealthyHolderAlone() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.sim.afterEachEvent(
                () -> assertThat(standby.published().leased()).isZero());
        cluster.runSeconds(5);
        cluster.leader(1).kill();
        cluster.runSeconds(5);

        assertThat(standby.published().caughtUp()).isTrue();
        assertThat(holder.published().holdsAllLeases()).isTrue();
    }

    @ParameterizedTest
    @EnumSource
    void aStandbyTakesOverInHalfASecond(Failure failure) {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        failure.strike(cluster.sim.node("worker-1"));
        cluster.runSeconds(2);

        assertThat(standby.rebuilds()).isZero();
        assertThat(standby.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(550));
    }

    @Test
    void aStandbyDoesNotWaitOutAHolderWhoseLinkHasClosed() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(1);

        assertThat(standby.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(150));
    }

    @ParameterizedTest
    @EnumSource
    void losingTheStoresLeaderCostsUnderASecond(Failure failure) {
        failure.strike(cluster.leader(1));
        cluster.runSeconds(3);

        assertThat(dispatcher.isCurrent()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void aStandbyWhoseRowsDifferIsRebuiltInsteadOfTakingOver() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        standby.inventARow();
        cluster.runSeconds(1);
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(3);

        assertThat(standby.rebuilds()).isEqualTo(1);
        assertThat(standby.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.isCurrent()).isTrue();
    }

    @Test
    void anErrorThatOnlyTheHolderComputedDoesNotOutlastIt() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        dispatcher.disconnect();
        holder.inventAnError();
        cluster.runSeconds(1);
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(3);

        assertThat(standby.rebuilds()).isEqualTo(1);
        assertThat(standby.published().holdsAllLeases()).isTrue();
        cluster.sim.runUntil(new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO).connect(1)::isCurrent);
    }

    @Test
    void aRunThatDiffersIsRebuiltOnlyOnceThereIsALaterMoment() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        dispatcher.disconnect();
        holder.inventAnError();
        cluster.runSeconds(1);
        cluster.setSourceUp(false);
        cluster.runSeconds(1);
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(10);
        assertThat(standby.rebuilds()).isZero();

        cluster.setSourceUp(true);
        cluster.runSeconds(3);
        assertThat(standby.rebuilds()).isEqualTo(1);
        cluster.sim.runUntil(new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO).connect(1)::isCurrent);
    }

    @Test
    void repeatedFailuresDoNotMakeTheStandbySlower() {
        cluster.startWorker(2, views, 0);
        for (int round = 0; round < 5; round++) {
            cluster.runSeconds(4);
            assertThat(holder.published().holdsAllLeases()).isTrue();
            cluster.sim.node("worker-1").pause();
            cluster.runSeconds(1);
            cluster.sim.node("worker-1").resume();
        }

        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(550));
    }

    @Test
    void aHolderThatMovesTooSlowlyIsDisplaced() {
        FakeWorker standby = cluster.startWorker(2, views, 0);
        holder.setStepTime(Duration.ofMillis(100));
        cluster.runSeconds(10);

        assertThat(standby.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(1100));
    }

    @Test
    void aSuccessorDoesNotWaitForAHolderThatIsFarBehindItsFill() {
        holder.setStepTime(Duration.ofMillis(100));
        cluster.runSeconds(10);
        cluster.startWorker(2, views, 2);

        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofMillis(1100));
    }

    /** A long turn of its loop, as at the end of a fill, leaves it with old news of the store, by which it has caught up. */
    @Test
    void aSuccessorThatWasHeldUpTakesOverOnlyOnceItIsLevel() {
        FakeWorker successor = cluster.startWorker(2, views, 0);
        successor.setStepTime(Duration.ofMillis(5));
        cluster.runSeconds(1);
        cluster.sim.node("worker-2").pause();
        successor.prefer(2);
        cluster.runSeconds(3);
        cluster.sim.node("worker-2").resume();
        cluster.runSeconds(6);

        assertThat(successor.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(200));
    }

    @Test
    void ofTwoPreferredRunsTheHigherRankWinsForGood() {
        FakeWorker successor = cluster.startWorker(2, views, 2);
        cluster.runSeconds(1);
        cluster.sim.afterEachEvent(
                () -> assertThat(successor.published().holdsAllLeases()).isTrue());
        cluster.runSeconds(10);

        assertThat(holder.published().leased()).isZero();
        assertThat(cluster.metrics(cluster.leader(1).name())
                        .find("freshet.store.lease.requests")
                        .counters())
                .extracting(Counter::count)
                .containsExactly(2.0);
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aSuccessorTakesOnlyTheViewsThatItShares() {
        ViewDef added = Oracle.view("added", 1, Kind.BULKY);
        cluster.declare(List.of(busy, quiet, added));
        FakeWorker successor = cluster.startWorker(2, List.of(busy, added), 2);
        cluster.runSeconds(2);

        assertThat(successor.published().leased()).isEqualTo(2);
        assertThat(holder.published().leased()).isEqualTo(1);
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void aZombiesDeltaArrivesAndIsRefusedAndItRejoins() {
        cluster.startWorker(2, views, 0);
        cluster.runSeconds(1);
        cluster.sim.node("worker-1").pause();
        cluster.runSeconds(40);
        assertThat(refused("stale_token")).isZero();

        cluster.sim.node("worker-1").resume();
        cluster.runSeconds(5);

        assertThat(refused("stale_token")).isPositive();
        assertThat(cluster.metrics(cluster.leader(1).name())
                        .find("freshet.store.lease.events")
                        .tags("worker", "worker-1", "event", "fenced")
                        .counters())
                .singleElement()
                .satisfies(own -> assertThat(own.count()).isBetween(1.0, refused("stale_token")));
        assertThat(holder.published().holdsAllLeases()).isTrue();
        assertThat(dispatcher.isCurrent()).isTrue();
    }

    /** Runs compute the same steps, so a stale one that got through would change no answer. Only this shows it. */
    @Test
    void aStaleTokenAppliesNothingEvenWhenItsStepIsNext() {
        FakeWorker successor = cluster.startWorker(2, views, 2);
        cluster.sim.runUntil(() -> successor.published().holdsAllLeases());
        successor.setComputing(false);
        cluster.runSeconds(0.25);

        assertThat(refused("stale_token")).isPositive();
        assertThat(StoreCluster.position(dispatcher.moment())).isLessThanOrEqualTo(successor.position());
    }

    @Test
    void aLeaseExpiresAfterThirtySecondsUnlessRenewed() {
        holder.setComputing(false);
        cluster.runSeconds(35);
        assertThat(holderOfBusy()).isNotNull();

        cluster.sim.node("worker-1").pause();
        cluster.runSeconds(27);
        assertThat(holderOfBusy()).isNotNull();
        cluster.runSeconds(4);
        assertThat(holderOfBusy()).isNull();
    }

    @Test
    void withoutAStandbyANewRunReplacesTheContents() {
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(3);
        cluster.startWorker(2, views, 2);

        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(1));
    }

    @Test
    void aNegativeCountIsRefusedAndTheRunRebuilt() {
        holder.corruptNextStep();
        cluster.runSeconds(1);

        assertThat(refused("negative_count")).isEqualTo(1);
        assertThat(holder.rebuilds()).isEqualTo(1);
        assertThat(dispatcher.isCurrent()).isTrue();
    }

    @Test
    void aViewThatTheWorkerDropsFirstStandsStill() {
        holder.drop(busy);
        cluster.runSeconds(1);

        ViewRows rows = cluster.read(2, busy, Where.ALL);
        assertThat(Oracle.decode(rows.rows()))
                .isEqualTo(Oracle.contents(busy, StoreCluster.position(rows.moment()), Where.ALL));
        assertThat(dispatcher.isCurrent()).isFalse();
        assertThat(holder.published().holdsAllLeases()).isTrue();
    }

    private Long holderOfBusy() {
        return cluster.await(cluster.mirror(1).statuses()).get(busy.id()).holder();
    }

    private double refused(String reason) {
        Counter counter = cluster.metrics(cluster.leader(1).name())
                .find("freshet.store.refused.deltas")
                .tag("reason", reason)
                .counter();
        return counter == null ? 0 : counter.count();
    }
}
