package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryPlanTest {
    @ParameterizedTest
    @CsvSource({"4000, a, 127.0.0.1", "6000, a, 127.0.0.1", "8000, a b c, 127.0.0.1", "5000, a, 10.0.0.1"})
    void theSmallestHeapsAndTheJvmsAreCounted(long memoryMb, String sources, String host) {
        Machine machine = new Machine(8, memoryMb);
        List<NodeSpec> nodes = Layout.suiting(machine, List.of(sources.split(" ")), 2, null).nodes().stream()
                .map(node -> node.at(host, node.port()))
                .toList();
        ClusterConfig config = ClusterConfig.of(nodes);

        long heapsMb = nodes.stream()
                .mapToLong(node -> node.role() == Role.CONTROLLER || node.role() == Role.CAPTURE
                        ? 32
                        : MemoryPlan.heapMb(node, config, machine))
                .sum();
        assertThat(heapsMb * 9 / 8 + 64L * nodes.size()).isLessThanOrEqualTo(memoryMb);
    }

    @Test
    void workersAreNotStarvedForAPlanThatCannotBeMet() {
        Machine machine = new Machine(8, 4000);
        ClusterConfig config = ClusterConfig.of(
                Layout.suiting(machine, List.of("a", "b", "c"), 2, null).nodes());

        assertThat(MemoryPlan.heapMb(config.node("worker-1"), config, machine)).isEqualTo(384);
    }
}
