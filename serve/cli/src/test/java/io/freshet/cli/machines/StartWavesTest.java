package io.freshet.cli.machines;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.Layout;
import io.freshet.runtime.config.ClusterConfig;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StartWavesTest {
    private final ClusterConfig config = ClusterConfig.of(new Layout(List.of("a", "b"), 1, 4, 2, 6543).nodes());

    private List<List<String>> wavesOf(String... names) {
        return StartWaves.of(Stream.of(names).map(config::node).toList());
    }

    @Test
    void aFewStartAtATimeAndAGroupsNodesTogether() {
        assertThat(wavesOf("a-2", "b-2", "a-3", "b-3", "a-r1", "gateway-1"))
                .containsExactly(List.of("a-2", "a-3"), List.of("b-2", "b-3", "a-r1"), List.of("gateway-1"));
    }

    @Test
    void aBigGroupIsNotDivided() {
        assertThat(wavesOf("worker-1", "worker-2", "worker-3", "worker-4")).hasSize(1);
    }
}
