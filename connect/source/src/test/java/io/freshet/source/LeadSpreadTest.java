package io.freshet.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Node;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nine sources whose voters share three machines. */
class LeadSpreadTest {
    private static final List<String> SOURCES =
            IntStream.range(0, 9).mapToObj(number -> "s" + number).toList();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void eachMachineStartsWithAThirdOfThePrimariesAndItsLossIsMetAtOnce(long seed) {
        ClusterConfig apart = SimClusters.of(SOURCES, 0, 0, 0);
        ClusterConfig config = apart.withNodes(apart.nodes().stream()
                .map(node -> node.on("machine" + node.name().charAt(node.name().length() - 1), ""))
                .toList());
        Simulation sim = new Simulation(seed, config);
        List<NodeSpec> voters = config.active(Role.SOURCE);
        voters.forEach(voter -> sim.node(voter.name()).start(SourceVoterNode::start));
        SOURCES.forEach(source ->
                SourceProbe.connect(sim.tool(source + "-probe"), source).requireHistory(null));

        sim.runUntil(() -> leaders(sim, voters).size() == SOURCES.size());
        assertThat(leaders(sim, voters).stream()
                        .collect(Collectors.groupingBy(NodeSpec::machine, Collectors.counting()))
                        .values())
                .containsExactly(3L, 3L, 3L);

        sim.runFor(Duration.ofMillis(200));
        voters.stream()
                .filter(voter -> voter.machine().equals("machine1"))
                .forEach(voter -> sim.node(voter.name()).kill());
        sim.runUntil(() -> leaders(sim, voters).size() == SOURCES.size(), Duration.ofMillis(700));
    }

    private static List<NodeSpec> leaders(Simulation sim, List<NodeSpec> voters) {
        return voters.stream()
                .filter(voter -> sim.node(voter.name()).isRunning()
                        && sim.node(voter.name()).instance(Node.class).status().leader())
                .toList();
    }
}
