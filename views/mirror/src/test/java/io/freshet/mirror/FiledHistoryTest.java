package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stores' history, once it has left their heaps. */
class FiledHistoryTest {
    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final StoreCluster cluster = new StoreCluster(
            1,
            1,
            Map.of(
                    "store.history_seconds",
                    20L,
                    "store.history_bytes",
                    4_000_000L,
                    "consensus.checkpoint_bytes",
                    100_000L));

    @BeforeEach
    void start() {
        List<ViewDef> views = new ArrayList<>(List.of(busy));
        IntStream.range(0, 12).forEach(i -> views.add(Oracle.view("other" + i, 1, Kind.BUSY)));
        cluster.declare(views);
        cluster.startWorker(1, views, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSubscriberResumesFromIt(boolean restartsStores) {
        Dispatcher dispatcher = current();
        dispatcher.disconnect();
        cluster.runSeconds(12);
        assertThat(filedBytes()).isPositive();
        if (restartsStores) {
            cluster.stores().forEach(name -> cluster.sim.node(name).restart());
        }

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
        assertThat(dispatcher.failure()).isNull();
    }

    @Test
    void aMirrorCatchesUpFromIt() {
        Dispatcher dispatcher = current();
        cluster.sim.network().isolate("gateway-1");
        cluster.runSeconds(12);
        assertThat(filedBytes()).isPositive();
        cluster.sim.network().heal();

        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(7));
        assertThat(dispatcher.failure()).isNull();
    }

    @Test
    void filesGoWithTheirSteps() {
        cluster.runSeconds(60);
        double early = filedBytes();
        cluster.runSeconds(120);

        assertThat(filedBytes()).isBetween(early / 2, early * 1.5);
    }

    @Test
    void filesGoWithMostOfTheirViewsAndTheOthersKeepTheirSteps() {
        Dispatcher dispatcher = current();
        dispatcher.disconnect();
        cluster.runSeconds(8);
        assertThat(filedBytes()).isPositive();
        cluster.declare(List.of(busy));
        cluster.runSeconds(9);

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(2));
        cluster.runSeconds(22);
        assertThat(filedBytes()).isZero();
    }

    @Test
    void itStaysInMemoryWhileTheDiskIsShortOfRoom() {
        cluster.stores().forEach(name -> cluster.sim.node(name).disk().setCapacity(512 << 20));
        Dispatcher dispatcher = current();
        dispatcher.disconnect();
        cluster.runSeconds(12);
        assertThat(filedBytes()).isZero();

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
    }

    private double filedBytes() {
        return cluster.metrics(cluster.leader(1).name())
                .get("freshet.store.history.filed.bytes")
                .gauge()
                .value();
    }

    private Dispatcher current() {
        Dispatcher dispatcher = new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO);
        dispatcher.connect(1);
        cluster.sim.runUntil(dispatcher::isCurrent);
        return dispatcher;
    }
}
