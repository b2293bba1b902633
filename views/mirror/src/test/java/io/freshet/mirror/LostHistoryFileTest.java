package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Moment;
import io.freshet.mirror.Oracle.Kind;
import io.freshet.mirror.Oracle.Where;
import io.freshet.sim.SimNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A history file is damaged, or closed while a mirror is still being sent its steps. */
class LostHistoryFileTest {
    private final ViewDef bulky = Oracle.view("bulky", 1, Kind.BULKY);

    @Test
    void aLeaderThatReadsDamageStopsAndTheNextOneServesTheSteps() {
        StoreCluster cluster = start(1L << 30);
        Dispatcher dispatcher = current(cluster);
        dispatcher.disconnect();
        cluster.runSeconds(8);
        SimNode leader = cluster.leader(1);
        leader.disk().spoilScratchFiles();

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(3));
        assertThat(leader.isRunning()).isFalse();
    }

    @Test
    void damageDoesNotGetIntoACheckpoint() {
        StoreCluster cluster = start(100_000);
        Dispatcher dispatcher = current(cluster);
        dispatcher.disconnect();
        List<SimNode> stores = cluster.stores().stream().map(cluster.sim::node).toList();
        for (int second = 0; second < 11 && stores.stream().allMatch(SimNode::isRunning); second++) {
            stores.forEach(store -> store.disk().spoilScratchFiles());
            cluster.runSeconds(1);
        }
        assertThat(stores).anyMatch(store -> !store.isRunning());
        stores.forEach(SimNode::restart);

        dispatcher.connect(2);
        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
    }

    @Test
    void aMirrorThatStandsStillUntilItsStepsHaveGoneGetsASnapshot() {
        StoreCluster cluster = start(1L << 30);
        Dispatcher dispatcher = current(cluster);
        cluster.sim.network().isolate("gateway-1");
        cluster.runSeconds(8);
        Moment missed = cluster.latest();
        cluster.runSeconds(1);
        Moment left = dispatcher.moment();
        cluster.sim.network().heal();
        // The first steps may have waited in the old link, and be no part of the replay.
        cluster.sim.runUntil(() -> dispatcher.moment().tickMicros() > left.tickMicros() + 2_000_000);
        assertThat(dispatcher.isCurrent()).isFalse();
        SimNode gateway = cluster.sim.node("gateway-1");
        gateway.pause();
        cluster.runSeconds(45);
        gateway.resume();

        cluster.sim.runUntil(dispatcher::isCurrent, Duration.ofSeconds(5));
        assertThat(dispatcher.updates)
                .as("the end of the replay")
                .noneMatch(update -> Math.abs(update.moment().tickMicros() - missed.tickMicros()) < 500_000);
        assertThat(cluster.stores()).allMatch(name -> cluster.sim.node(name).isRunning());
    }

    private StoreCluster start(long checkpointBytes) {
        StoreCluster cluster = new StoreCluster(
                1,
                1,
                Map.of(
                        "store.history_seconds",
                        20L,
                        "store.history_bytes",
                        64_000_000L,
                        "consensus.checkpoint_bytes",
                        checkpointBytes));
        cluster.declare(List.of(bulky));
        cluster.startWorker(1, List.of(bulky), 1);
        return cluster;
    }

    private Dispatcher current(StoreCluster cluster) {
        Dispatcher dispatcher = new Dispatcher(cluster, bulky, Where.ALL, Duration.ZERO).connect(1);
        cluster.sim.runUntil(dispatcher::isCurrent);
        return dispatcher;
    }
}
