package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.servers.PostgresServer;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.Simulation;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Random live queries against PostgreSQL at each frontier, through resumes, changes of entitlement, replaced views and faults of every node.
 * {@code -Dlive.first=N -Dlive.seeds=M} runs other seeds, or more.
 */
class LiveQueriesSimulationTest {
    @Test
    void everyAnswerIsExactAtARealMoment() {
        long first = Long.getLong("live.first", 1);
        long seeds = Long.getLong("live.seeds", 16);
        // Starting it needs a thread of the pool that the seeds fill.
        var _ = PostgresServer.shared();
        AtomicLong resumes = new AtomicLong();
        ClusterSimulationTest.runAll(LongStream.range(first, first + seeds), seed -> resumes.addAndGet(run(seed)));
        assertThat(resumes.get()).isGreaterThan(5 * seeds);
    }

    private static int run(long seed) {
        Scenario scenario = new Scenario(seed, 1, seed % 3 == 0 ? Scenario::spreadOut : UnaryOperator.identity());
        Simulation sim = scenario.sim;
        scenario.loaded = false;
        Watchers watchers = new Watchers(sim, new SqlGateways(scenario), seed);
        sim.runFor(Duration.ofSeconds(4));
        if (seed % 4 == 1) {
            watchers.replaceAView();
        }
        String victims = List.of("gateway-.*", "(gateway|store|worker)-.*", ".*")
                .get(sim.random().nextInt(3));
        Map<Boolean, List<String>> struck = sim.config().nodes().stream()
                .map(NodeSpec::name)
                .collect(Collectors.partitioningBy(name -> name.matches(victims)));
        FaultInjector faults = new FaultInjector(sim, struck.get(true), struck.get(false));
        faults.start(Duration.ofMillis(sim.random().nextInt(400, 1500)));
        sim.runFor(Duration.ofSeconds(8));
        faults.stop();
        sim.runUntil(scenario::areVotersReady);
        sim.runFor(Duration.ofSeconds(2));
        try {
            return watchers.check();
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }
}
