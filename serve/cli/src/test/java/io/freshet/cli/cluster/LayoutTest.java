package io.freshet.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LayoutTest {
    private static final Machine SMALL = new Machine(2, 8192);
    private static final Machine BIG = new Machine(32, 128_000);

    @Test
    void theFirstGatewayHasTheFirstPortsAndNoPortIsUsedTwice() {
        ClusterConfig config =
                ClusterConfig.of(Layout.suiting(BIG, null, 200, 7000).nodes());

        assertThat(config.node("gateway-1").sqlPort()).isEqualTo(7000);
        assertThat(config.node("gateway-1").httpPort()).isEqualTo(7001);
        assertThat(config.nodes().stream()
                        .flatMap(node -> Stream.of(node.port(), node.sqlPort(), node.httpPort()))
                        .filter(port -> port != 0))
                .doesNotHaveDuplicates()
                .allMatch(port -> port >= 7000 && port <= 7999);
    }

    @Test
    void aClusterFileGivesBackItsLayout() {
        Layout layout = Layout.suiting(BIG, List.of("b", "a"), null, null);

        assertThat(Layout.of(ClusterConfig.of(layout.nodes()))).isEqualTo(layout);
    }

    @Test
    void theClusterSuitsTheMachine() {
        assertThat(Layout.suiting(SMALL, null, null, null))
                .extracting(Layout::shards, Layout::workers)
                .containsExactly(1, 2);
        assertThat(Layout.suiting(BIG, null, null, null))
                .extracting(Layout::shards, Layout::workers)
                .containsExactly(2, 6);
    }

    @Test
    void theHeapsFitTheMachine() {
        for (Machine machine : List.of(SMALL, BIG)) {
            ClusterConfig config =
                    ClusterConfig.of(Layout.suiting(machine, null, null, null).nodes());
            long total = MemoryPlan.atWork(config.node("worker-1"), config).stream()
                    .mapToLong(node -> MemoryPlan.heapMb(node, config, machine))
                    .sum();
            assertThat(total).isLessThan(machine.memoryMb() * 105 / 100);
        }
    }

    @Test
    void aGatewayWithAMachineToItselfCollectsOnNoMoreThreadsThanCores() {
        ClusterConfig config = ClusterConfig.of(List.of(NodeSpec.gateway(1, "a", 1, 2, 3), NodeSpec.worker(1, "b", 1)));

        assertThat(JvmOptions.of(config.node("gateway-1"), config, new Machine(4, 16_000)))
                .filteredOn(option -> option.contains("ParallelGCThreads"))
                .containsOnly("-XX:ParallelGCThreads=4");
    }

    @Test
    void theOperatorsJvmOptionsComeLast() {
        ClusterConfig config = ClusterConfig.of(
                        Layout.suiting(BIG, null, null, null).nodes())
                .withSetting("java_options.worker", "-Xmx1g  -Da=b");
        NodeSpec worker = config.node("worker-1");

        assertThat(JvmOptions.of(worker, config, BIG)).endsWith("-Xmx1g", "-Da=b");
        assertThat(JvmOptions.of(config.node("gateway-1"), config, BIG)).doesNotContain("-Da=b");
    }
}
