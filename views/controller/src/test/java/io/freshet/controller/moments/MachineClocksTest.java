package io.freshet.controller.moments;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Env;
import io.freshet.runtime.admin.WallClock;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Role;
import io.freshet.sim.SimClusters;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineClocksTest {
    /** The voters share a machine, and each worker has one whose clock is an hour slow. */
    @ParameterizedTest
    @CsvSource({"1, 0", "2, 60"})
    void aTieGoesToTheVotersAtFirstAndHoldsBackALeap(int workers, long minutesHeldBack) {
        ClusterConfig apart = SimClusters.of(List.of(), 0, workers, 0);
        Simulation sim = new Simulation(
                1,
                apart.withNodes(apart.nodes().stream()
                        .map(node -> node.role() == Role.CONTROLLER ? node.on("shared", "") : node)
                        .toList()));
        Map<String, Env> envs = new HashMap<>();
        apart.nodes()
                .forEach(node -> sim.node(node.name()).start(env -> {
                    WallClock.serve(env);
                    envs.put(node.name(), env);
                    return env;
                }));
        apart.names(Role.WORKER).forEach(worker -> sim.node(worker).jumpClock(Duration.ofHours(-1)));
        Env leader = envs.get("controller-1");
        MachineClocks machines = new MachineClocks(leader);

        assertThat(machines.firstTime(leader.wallMicros())).isEmpty();
        sim.runFor(Duration.ofMillis(100));
        long borneOut = machines.firstTime(leader.wallMicros()).orElseThrow();
        assertThat((leader.wallMicros() - borneOut) / 60_000_000).isEqualTo(minutesHeldBack);
        long leapt = machines.bearOut(1, leader.wallMicros()).orElseThrow();
        assertThat((leader.wallMicros() - leapt) / 60_000_000).isEqualTo(60);
    }
}
