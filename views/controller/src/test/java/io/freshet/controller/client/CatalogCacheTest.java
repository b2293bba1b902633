package io.freshet.controller.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.sim.SimClusters;
import io.freshet.sim.SimDisk;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogCacheTest {
    private final ClusterConfig config = SimClusters.of(List.of("a"), 0, 0, 1);

    @Test
    void aSavedCatalogIsTakenOnlyInItsOwnCluster() {
        Simulation sim = new Simulation(1, config);
        SimNode gateway = sim.node("gateway-1");
        gateway.start(env -> new CatalogCache(env, _ -> {})).replace(Catalog.empty(List.of("a")));
        sim.runFor(Duration.ofSeconds(1));
        SimDisk.Copy folder = gateway.disk().copy();

        assertThat(isKnown(config, folder)).isTrue();
        ClusterConfig other =
                new ClusterConfig(config.version(), "another secret", true, config.settings(), config.nodes());
        assertThat(isKnown(other, folder)).isFalse();
    }

    private static boolean isKnown(ClusterConfig cluster, SimDisk.Copy folder) {
        SimNode gateway = new Simulation(1, cluster).node("gateway-1");
        gateway.disk().restore(folder);
        return gateway.start(env -> new CatalogCache(env, _ -> {})).isKnown();
    }
}
