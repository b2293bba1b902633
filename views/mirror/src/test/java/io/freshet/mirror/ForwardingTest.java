package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.mirror.follow.Owners;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Wanted;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A gateway that doesn't own a view. Where it is cut off from the stores, only forwarding can serve its clients. */
class ForwardingTest {
    private StoreCluster cluster;
    private ViewDef view;
    private List<String> ranking;
    private int front;

    private void start(Kind kind) {
        cluster = new StoreCluster(1, 1, 4, Map.of());
        view = Oracle.view("view", 1, kind);
        cluster.declare(List.of(view));
        cluster.startWorker(1, List.of(view), 1);
        ranking = new Owners(cluster.sim.config()).of(ViewRef.of(view)).gateways();
        front = cluster.gateways().indexOf(ranking.getLast()) + 1;
        cluster.runSeconds(3);
    }

    private void cutFromStores(String gateway) {
        cluster.sim
                .network()
                .cut((from, to) -> to.equals(gateway) && cluster.stores().contains(from));
    }

    private Dispatcher subscribe(Duration interval) {
        Dispatcher dispatcher = new Dispatcher(cluster, view, Where.ALL, interval).connect(front);
        cluster.sim.runUntil(dispatcher::isCurrent);
        return dispatcher;
    }

    @Test
    void itsClientsAreServedThroughTheLossOfBothOwners() {
        start(Kind.BUSY);
        cutFromStores(ranking.getLast());
        Dispatcher dispatcher = subscribe(Duration.ZERO);
        assertThat(cluster.await(cluster.mirror(front).explain(view, Where.ALL.expr(), new Wanted.Count()))
                        .access()
                        .path())
                .isInstanceOf(AccessPath.Total.class);

        for (String owner : ranking.subList(0, Owners.COUNT)) {
            cluster.sim.node(owner).pause();
            ViewRows read = cluster.read(front, view, Where.key(1));
            assertThat(Oracle.decode(read.rows()))
                    .isEqualTo(Oracle.contents(view, StoreCluster.position(read.moment()), Where.key(1)));
            cluster.runSeconds(3);
        }
        ranking.subList(0, Owners.COUNT)
                .forEach(owner -> cluster.sim.node(owner).resume());
        cluster.runSeconds(15);

        assertThat(dispatcher.isCurrent()).isTrue();
        assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    void anOwnerThatCannotHearTheStoreIsLeft() {
        for (int owner = 0; owner < Owners.COUNT; owner++) {
            start(Kind.BUSY);
            Dispatcher dispatcher = subscribe(Duration.ZERO);
            cutFromStores(ranking.get(owner));
            cluster.runSeconds(30);
            assertThat(dispatcher.takeWorstLag()).isLessThan(Duration.ofMillis(1500));
        }
    }

    @Test
    void aQuietSubscriberKeepsItsIntervalAndKnowsItsLag() {
        start(Kind.BUSY);
        cutFromStores(ranking.getLast());
        Subscription quiet = cluster.mirror(front)
                .subscribe(
                        new SubscriptionRequest(
                                view, Where.key(-1).expr(), null, Frontier.EMPTY, Duration.ofSeconds(12)),
                        () -> {});
        cluster.runSeconds(30);

        assertThat(Stream.generate(quiet::poll).takeWhile(Objects::nonNull)).hasSize(3);
        assertThat(cluster.latest().tickMicros() - quiet.latest().tickMicros()).isLessThan(600_000);
    }

    @Test
    void manySubscribersAreServedThroughAnOwnerByOneStreamForEachFilter() {
        start(Kind.BUSY);
        long sentAlone = bytesToFrontInASecond(() -> {});
        List<Dispatcher> dispatchers = new ArrayList<>();
        IntConsumer join = i -> dispatchers.add(
                new Dispatcher(cluster, view, Where.key(i % Oracle.KEYS), Duration.ZERO).connect(front));
        long sentToFew =
                bytesToFrontInASecond(() -> IntStream.range(0, Oracle.KEYS).forEach(join));
        long sentToMany = bytesToFrontInASecond(() -> IntStream.range(0, 400).forEach(i -> {
            join.accept(i);
            cluster.runSeconds(0.003);
        }));
        assertThat(sentToMany - sentAlone).isLessThan((sentToFew - sentAlone) * 5 / 4);

        // The first of each filter goes, one falls behind, and then the owners do.
        cutFromStores(ranking.getLast());
        dispatchers.subList(0, Oracle.KEYS).forEach(Dispatcher::disconnect);
        dispatchers.getLast().setReading(false);
        for (String owner : ranking.subList(0, Owners.COUNT)) {
            cluster.sim.node(owner).restart();
            cluster.runSeconds(3);
        }
        dispatchers.getLast().setReading(true);
        cluster.runSeconds(1);
        assertThat(dispatchers.subList(Oracle.KEYS, dispatchers.size())).allMatch(Dispatcher::isCurrent);
    }

    private long bytesToFrontInASecond(Runnable before) {
        before.run();
        cluster.runSeconds(1);
        return bytesInASecond("mirror.forward");
    }

    @Test
    void aShardSendsNoMoreToEightGatewaysThanToTwo() {
        List<Long> sent = new ArrayList<>();
        for (int gateways : List.of(2, 8)) {
            cluster = new StoreCluster(1, 1, gateways, Map.of());
            view = Oracle.view("view", 1, Kind.MANY);
            cluster.declare(List.of(view));
            cluster.startWorker(1, List.of(view), 1);
            cluster.runSeconds(3);
            List<Dispatcher> all = IntStream.range(0, 120 * gateways)
                    .mapToObj(i -> new Dispatcher(cluster, view, Where.id(i % 120), Duration.ofSeconds(1))
                            .connect(1 + i / 120))
                    .toList();
            cluster.runSeconds(1);
            sent.add(bytesInASecond("store.feed"));
            assertThat(all).allMatch(Dispatcher::isCurrent);
        }
        assertThat(sent.getFirst()).isGreaterThan(100_000);
        assertThat(sent.getLast()).isLessThan(sent.getFirst() * 11 / 10);
    }

    private long bytesInASecond(String protocol) {
        long[] bytes = {0};
        cluster.sim.network().omit((id, message) -> {
            bytes[0] += id.startsWith(protocol) ? message.length : 0;
            return false;
        });
        cluster.runSeconds(1);
        return bytes[0];
    }

    @Test
    void aReaderThatStopsForLongMissesNothing() {
        start(Kind.BULKY);
        Dispatcher dispatcher = subscribe(Duration.ZERO);
        dispatcher.setReading(false);
        cluster.runSeconds(10);
        dispatcher.setReading(true);
        cluster.sim.runUntil(dispatcher::isCurrent);
        assertThat(dispatcher.updates).hasSizeLessThan(200);
    }

    @Test
    void aViewThatIsReadOftenIsMirroredWhereItIsRead() {
        start(Kind.BUSY);
        for (int read = 0; read < 500; read++) {
            var _ = cluster.mirror(front).read(view, Where.key(1).expr(), Frontier.EMPTY);
        }
        cluster.runSeconds(1);
        ranking.subList(0, 3).forEach(other -> cluster.sim.node(other).pause());

        Duration asked = cluster.sim.elapsed();
        cluster.read(front, view, Where.key(1));
        assertThat(cluster.sim.elapsed().minus(asked)).isLessThan(Duration.ofMillis(100));
    }
}
