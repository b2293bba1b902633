package io.freshet.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.ViewDef;
import io.freshet.mirror.Oracle.Kind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedViewTest {
    private final StoreCluster cluster =
            new StoreCluster(1, 1, Map.of("storage.memory_bytes", 10_000L, "consensus.checkpoint_bytes", 100_000L));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsFilesLeaveTheCheckpointsThoughNothingMoreIsWritten(boolean restarted) {
        List<ViewDef> views = List.of(Oracle.view("bulky", 1, Kind.BULKY));
        cluster.declare(views);
        cluster.startWorker(1, views, 1);
        cluster.sim.runUntil(() ->
                cluster.stores().stream().noneMatch(store -> savedFilesOf(store).isEmpty()));
        cluster.sim.node("worker-1").kill();
        cluster.runSeconds(2);
        if (restarted) {
            cluster.stores().forEach(store -> cluster.sim.node(store).restart());
            cluster.runSeconds(3);
        }

        cluster.declare(List.of());
        cluster.runSeconds(5);

        assertThat(cluster.stores()).flatMap(this::savedFilesOf).isEmpty();
    }

    private List<String> savedFilesOf(String store) {
        return cluster.sim.node(store).disk().list("raft/checkpoints/maps");
    }
}
