package io.freshet.e2e.simulation;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.FaultInjector;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Promise 8, as SQL clients see it through the gateways' own sessions and transactions.
 * {@code -Dsessions.first=N -Dsessions.seeds=M} runs other seeds, or more.
 */
class SessionsSimulationTest {
    private static final Duration FAULTS = Duration.ofSeconds(10);

    private static LongStream seeds() {
        long first = Long.getLong("sessions.first", 1);
        return LongStream.range(
                first,
                first + Long.getLong("sessions.seeds", 4L * Runtime.getRuntime().availableProcessors()));
    }

    @Test
    void aWriteLandsAtMostOnceAndNeverLate() {
        ClusterSimulationTest.runAll(seeds(), seed -> {
            Scenario scenario = new Scenario(seed);
            Diarists diarists = new Diarists(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "a-\\d|gateway-.*");
            diarists.check();
        });
    }

    @Test
    void pipelinedTransactionsLandInTheirOrder() {
        ClusterSimulationTest.runAll(seeds().limit(Long.getLong("sessions.seeds", 32)), seed -> {
            Scenario scenario = new Scenario(seed);
            Pipeliners pipeliners = new Pipeliners(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "a-\\d|gateway-.*");
            pipeliners.check();
        });
    }

    @Test
    void aCatalogChangeLandsAtMostOnceAndNeverLate() {
        ClusterSimulationTest.runAll(seeds(), seed -> {
            Scenario scenario = new Scenario(seed);
            Administrators administrators = new Administrators(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "controller-.*|gateway-.*");
            administrators.check();
        });
    }

    @Test
    void aNamePassesToAnotherViewAtOneMoment() {
        ClusterSimulationTest.runAll(seeds(), seed -> {
            Scenario scenario = new Scenario(seed);
            Promoters promoters = new Promoters(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "(controller|gateway|store)-.*");
            promoters.check();
        });
    }

    @Test
    void replacementsOfOneReportTakeTurns() {
        ClusterSimulationTest.runAll(seeds().limit(Long.getLong("sessions.seeds", 16)), seed -> {
            Scenario scenario = new Scenario(seed);
            Replacers replacers = new Replacers(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "(controller|gateway|store|worker)-.*");
            replacers.check();
        });
    }

    @Test
    void serializableTransactionsHaveASerialOrderAndEveryWriterSeesItsSessionsCommits() {
        ClusterSimulationTest.runAll(seeds(), seed -> {
            Scenario scenario = new Scenario(seed);
            Registrars registrars = new Registrars(scenario.sim, new SqlGateways(scenario));
            strike(scenario, "a-\\d|(gateway|worker)-.*");
            registrars.check();
        });
    }

    private static void strike(Scenario scenario, String victims) {
        Simulation sim = scenario.sim;
        scenario.loaded = false;
        sim.runFor(Duration.ofSeconds(1));
        List<String> nodes = sim.config().nodes().stream().map(NodeSpec::name).toList();
        Map<Boolean, List<String>> struck =
                nodes.stream().collect(Collectors.partitioningBy(name -> name.matches(victims)));
        FaultInjector faults = new FaultInjector(sim, struck.get(true), struck.get(false));
        faults.start(Duration.ofMillis(sim.random().nextInt(200, 900)));
        faults.startDelays(Duration.ofMillis(sim.random().nextInt(500, 3000)));
        sim.runFor(FAULTS);
        faults.stop();
        sim.runUntil(scenario::areVotersReady);
        sim.runFor(Duration.ofSeconds(2));
    }
}
