package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.store.rows.Batches;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps that change more than a store keeps in memory. Every dispatcher also checks its rows at every frontier. */
class BigStepTest {
    private static final long STEP_BYTES = 100_000;

    private final ViewDef busy = Oracle.view("busy", 1, Kind.BUSY);
    private final ViewDef bulky = Oracle.view("bulky", 1, Kind.BULKY);

    @ParameterizedTest
    @ValueSource(longs = {10_000, 1 << 30})
    void subscribersGetExactlyTheDifference(long memoryBytes) {
        StoreCluster cluster = start(memoryBytes);
        List<Dispatcher> dispatchers = List.of(
                new Dispatcher(cluster, bulky, Where.ALL, Duration.ZERO).connect(1),
                new Dispatcher(cluster, bulky, Where.key(1), Duration.ZERO).connect(2),
                new Dispatcher(cluster, busy, Where.ALL, Duration.ZERO).connect(1));
        dispatchers.forEach(dispatcher -> cluster.sim.runUntil(dispatcher::isCurrent));
        Dispatcher late = new Dispatcher(cluster, bulky, Where.ALL, Duration.ZERO).connect(1);
        cluster.sim.runUntil(late::isCurrent);
        late.disconnect();
        cluster.runSeconds(8);

        dispatchers.forEach(dispatcher -> cluster.sim.runUntil(dispatcher::isCurrent));
        assertThat(dispatchers.getFirst().updates)
                .filteredOn(update -> Batches.byteSize(update.changes()) > STEP_BYTES)
                .hasSizeGreaterThan(4);
        cluster.sim.runUntil(late.connect(1)::isCurrent);
    }

    @ParameterizedTest
    @ValueSource(longs = {10_000, 1 << 30})
    void differencesDoNotPileUpForASubscriberThatHasStoppedReading(long memoryBytes) {
        StoreCluster cluster = start(memoryBytes);
        Dispatcher stalled = new Dispatcher(cluster, bulky, Where.ALL, Duration.ofMinutes(1)).connect(1);
        cluster.sim.runUntil(stalled::isCurrent);
        stalled.setReading(false);
        stalled.updates.clear();

        cluster.runSeconds(30);
        stalled.setReading(true);
        cluster.runSeconds(1);

        assertThat(stalled.updates.stream().mapToLong(Update::heapBytes).sum()).isBetween(STEP_BYTES, 8L << 20);
        cluster.sim.runUntil(stalled::isCurrent);
    }

    private StoreCluster start(long memoryBytes) {
        StoreCluster cluster =
                new StoreCluster(1, 1, Map.of("store.step_bytes", STEP_BYTES, "storage.memory_bytes", memoryBytes));
        cluster.declare(List.of(busy, bulky));
        cluster.startWorker(1, List.of(busy, bulky), 1);
        return cluster;
    }
}
