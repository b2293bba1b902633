package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Exprs;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.store.RestoreMarks;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadTest {
    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef unfilled = Oracle.view("unfilled", 1, Kind.BUSY);
    private final StoreCluster cluster = new StoreCluster(1, 1, Map.of("store.history_seconds", 10L));
    private FakeWorker worker;

    @BeforeEach
    void start() {
        cluster.declare(List.of(busy, unfilled));
        worker = cluster.startWorker(1, List.of(busy), 1);
        cluster.read(1, busy, Where.ALL);
    }

    @Test
    void waitsWhileTheViewFills() {
        CompletableFuture<ViewRows> read = read(1, unfilled);
        cluster.runSeconds(2);
        assertThat(read).isNotDone();

        cluster.startWorker(2, List.of(unfilled), 1);
        assertRight(unfilled, cluster.await(read), Where.ALL);
    }

    @Test
    void aDropEndsTheWait() {
        CompletableFuture<ViewRows> read = read(1, unfilled);
        cluster.declare(List.of(busy));
        assertFails(read, SqlState.UNDEFINED_TABLE);

        ViewDef undeclared = Oracle.view("undeclared", 1, Kind.BUSY);
        read = read(1, undeclared);
        createAndDrop(undeclared);
        assertFails(read, SqlState.UNDEFINED_TABLE);
    }

    @Test
    void aRequestThatComesAfterTheDropOfAViewThatTheStoreNeverKnewFails() {
        ViewDef undeclared = Oracle.view("undeclared", 1, Kind.BUSY);
        createAndDrop(undeclared);
        Dispatcher late = new Dispatcher(cluster, undeclared, Where.ALL, Duration.ZERO).connect(1);

        assertFails(read(1, undeclared), SqlState.UNDEFINED_TABLE);
        cluster.runSeconds(0.1);
        assertThat(late.failure()).isEqualTo(SqlState.UNDEFINED_TABLE);
    }

    @Test
    void waitsForTheMinimumFrontierOnItsOwnSources() {
        long wanted = StoreCluster.position(cluster.latest()) + 50;
        Frontier atLeast = StoreCluster.frontier(wanted).join(Frontier.of("other", 1_000_000));

        ViewRows rows = cluster.await(cluster.mirror(1).read(busy, Exprs.TRUE, atLeast));
        assertThat(StoreCluster.position(rows.moment())).isBetween(wanted, wanted + 1);
    }

    @Test
    void aGatewayCutOffWithTheOldLeaderAnswersNothingStale() {
        cluster.sim.network().isolate("gateway-1", cluster.leader(1).name());
        CompletableFuture<ViewRows> early = read(1, busy);
        cluster.runSeconds(3);
        Moment shown = cluster.read(2, busy, Where.ALL).moment();
        CompletableFuture<ViewRows> late = read(1, busy);
        cluster.runSeconds(1);
        assertThat(early).isNotDone();

        cluster.sim.network().heal();
        assertThat(cluster.await(late).moment().seq()).isGreaterThanOrEqualTo(shown.seq());
    }

    @Test
    void pinsOutliveTheKeptHistory() {
        Moment first = cluster.latest();
        Pin firstPin = cluster.mirror(1).pin(first);
        cluster.runSeconds(2);
        Pin closed = cluster.mirror(1).pin(cluster.latest());
        cluster.runSeconds(6);
        closed.close();
        Moment second = cluster.latest();
        Pin secondPin = cluster.mirror(1).pin(second);
        cluster.runSeconds(30);

        for (Where where : List.of(Where.ALL, Where.key(1))) {
            ViewRows older = cluster.await(firstPin.read(busy, where.expr()));
            ViewRows newer = cluster.await(secondPin.read(busy, where.expr()));
            assertThat(List.of(older.moment(), newer.moment())).containsExactly(first, second);
            assertRight(busy, older, where);
            assertRight(busy, newer, where);
        }
    }

    @Test
    void aPinReachesAViewThatTheGatewayDidNotFollowYet() {
        Moment moment = cluster.latest();
        Pin pin = cluster.mirror(2).pin(moment);
        cluster.runSeconds(6);

        ViewRows rows = cluster.await(pin.read(busy, Exprs.TRUE));
        assertThat(rows.moment()).isEqualTo(moment);
        assertRight(busy, rows, Where.ALL);
    }

    @Test
    void aPinThatLacksTheSourceOrPredatesTheViewIsASerializationFailure() {
        Pin partial = cluster.mirror(1).pin(new Moment(1, 0, 0, Frontier.of("other", 1)));
        assertFails(partial.read(busy, Exprs.TRUE), SqlState.SERIALIZATION_FAILURE);

        Pin early = cluster.mirror(1).pin(cluster.latest());
        cluster.runSeconds(1);
        cluster.startWorker(2, List.of(unfilled), 1);
        assertFails(early.read(unfilled, Exprs.TRUE), SqlState.SERIALIZATION_FAILURE);
    }

    @Test
    void aShardRestoredFromABackupShowsNoOlderFrontier() {
        SimDisk.Copy backup = cluster.leader(1).disk().copy();
        assertRecoversAfter(disk -> {
            disk.restore(backup);
            disk.open(RestoreMarks.path(7)).close();
        });
    }

    @Test
    void aShardThatLostEveryDiskShowsNoOlderFrontier() {
        assertRecoversAfter(SimDisk::wipe);
    }

    private void assertRecoversAfter(Consumer<SimDisk> takeBack) {
        Dispatcher dispatcher = new Dispatcher(cluster, busy, Where.key(0), Duration.ZERO).connect(1);
        cluster.runSeconds(3);
        Moment shown = cluster.read(1, busy, Where.ALL).moment();
        worker.setComputing(false);
        List<SimNode> voters = cluster.stores().stream().map(cluster.sim::node).toList();
        voters.forEach(SimNode::kill);
        voters.forEach(voter -> takeBack.accept(voter.disk()));
        voters.forEach(SimNode::restart);

        CompletableFuture<ViewRows> read = read(2, busy);
        cluster.runSeconds(3);
        assertThat(read).isNotDone();

        worker.setComputing(true);
        assertThat(cluster.await(read).moment().seq()).isGreaterThan(shown.seq());
        assertRight(busy, read.resultNow(), Where.ALL);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(2));
    }

    private CompletableFuture<ViewRows> read(int gateway, ViewDef view) {
        return cluster.mirror(gateway).read(view, Exprs.TRUE, Frontier.EMPTY);
    }

    private void assertFails(CompletableFuture<ViewRows> read, SqlState state) {
        assertThatThrownBy(() -> cluster.await(read))
                .isInstanceOfSatisfying(
                        SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
    }

    private static void assertRight(ViewDef view, ViewRows rows, Where where) {
        assertThat(Oracle.decode(rows.rows()))
                .isEqualTo(Oracle.contents(view, StoreCluster.position(rows.moment()), where));
    }

    /** Only the gateway's catalog hears of the view. */
    private void createAndDrop(ViewDef view) {
        Catalog with = Catalog.empty(view.sources()).apply(new CatalogChange.CreateView(view));
        cluster.mirror(1).adopt(with);
        cluster.mirror(1).adopt(with.apply(new CatalogChange.DropView(view.id())));
    }
}
