package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps that travel while they are computed. Every dispatcher checks its rows at every frontier, and that no line cancels another. */
class StreamedStepTest {
    private static final Duration PASS = Duration.ofMillis(50);

    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef bulky = Oracle.view("bulky", 1, Kind.BULKY);
    private final List<ViewDef> views = List.of(busy, bulky);
    private final StoreCluster cluster = new StoreCluster(1, 1, Map.of());
    private FakeWorker holder;
    private FakeWorker standby;
    private List<Dispatcher> dispatchers;

    @BeforeEach
    void start() {
        cluster.declare(views);
        holder = cluster.startWorker(1, views, 1);
        dispatchers = List.of(
                new Dispatcher(cluster, bulky, Where.ALL, Duration.ZERO).connect(1),
                new Dispatcher(cluster, bulky, Where.key(1), Duration.ZERO).connect(2),
                new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO).connect(2));
        awaitCurrent();
        standby = cluster.startWorker(2, views, 0);
        holder.streamBigSteps(PASS, false);
        standby.streamBigSteps(PASS, false);
    }

    @Test
    void theOldVersionIsServedWhileThePartsArrive() {
        runToTheMiddleOfAStep();
        assertThat(cluster.metrics(cluster.leader(1).name())
                        .counter("freshet.store.staged.pieces")
                        .count())
                .isGreaterThan(5);

        ViewRows old = cluster.read(1, bulky, Where.ALL);
        assertThat(holder.passesLeft()).isPositive();
        assertExact(old);
        awaitCurrent();
        assertExact(cluster.read(1, bulky, Where.ALL));
        assertThat(holder.published().holdsAllLeases()).isTrue();
    }

    @Test
    void aSubscriberThatJoinsInTheMiddleGetsThePartsThatCameBefore() {
        runToTheMiddleOfAStep();
        Dispatcher late = new Dispatcher(cluster, bulky, Where.key(2), Duration.ZERO).connect(2);
        cluster.sim.runUntil(() -> holder.passesLeft() == 1);
        long joined = late.moment().seq();
        cluster.sim.runUntil(() -> late.moment().seq() > joined && late.isCurrent());
    }

    @ParameterizedTest
    @CsvSource({"worker-1,KILL", "worker-1,PAUSE", "leader,KILL", "leader,PAUSE", "gateway-1,KILL", "gateway-1,PAUSE"})
    void aFailureInTheMiddleShowsNoPart(String victim, TakeoverTest.Failure failure) {
        runToTheMiddleOfAStep();
        SimNode node = victim.equals("leader") ? cluster.leader(1) : cluster.sim.node(victim);
        long before = dispatchers.getLast().moment().seq();
        failure.strike(node);
        cluster.sim.runUntil(() -> dispatchers.getLast().moment().seq() > before, Duration.ofMillis(1500));

        if (failure == TakeoverTest.Failure.PAUSE) {
            node.resume();
        } else if (victim.equals("gateway-1")) {
            dispatchers.getFirst().connect(2);
        }
        cluster.runSeconds(3);
        awaitCurrent();
        assertExact(cluster.read(2, bulky, Where.ALL));
        assertThat(standby.rebuilds()).isZero();
    }

    @Test
    void aStandbyThatFinishesLongBeforeALateHolderTakesOver() {
        holder.streamBigSteps(Duration.ofMillis(200), true);
        standby.streamBigSteps(Duration.ofMillis(10), false);
        cluster.sim.runUntil(() -> holder.passesLeft() > 0);
        dispatchers.getLast().takeWorstLag();
        cluster.runSeconds(2);
        assertThat(standby.published().holdsAllLeases()).isTrue();
        assertThat(dispatchers.getLast().takeWorstLag()).isLessThan(Duration.ofMillis(1500));
    }

    @Test
    void aHolderThatIsAtWorkKeepsItsLeaseThoughTheStoreHasNothingYet() {
        holder.streamBigSteps(Duration.ofMillis(200), false);
        standby.streamBigSteps(Duration.ofMillis(10), false);
        cluster.sim.runUntil(() -> standby.passesLeft() == 2);
        standby.setComputing(false);
        cluster.sim.afterEachEvent(
                () -> assertThat(standby.published().leased()).isZero());
        cluster.sim.runUntil(() -> holder.passesLeft() == 0);
    }

    private void runToTheMiddleOfAStep() {
        cluster.sim.runUntil(() -> holder.passesLeft() == FakeWorker.PASSES / 2);
    }

    private void awaitCurrent() {
        dispatchers.forEach(dispatcher -> cluster.sim.runUntil(dispatcher::isCurrent));
    }

    private void assertExact(ViewRows read) {
        assertThat(Oracle.decode(read.rows()))
                .isEqualTo(Oracle.contents(bulky, StoreCluster.position(read.moment()), Where.ALL));
    }
}
