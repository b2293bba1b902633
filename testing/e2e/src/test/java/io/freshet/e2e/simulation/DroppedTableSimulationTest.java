package io.freshet.e2e.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import io.freshet.source.SourceProbe;
import java.util.Collection;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DroppedTableSimulationTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTableIsFreedThoughItsGatewayNeverToldTheSource(boolean controllersRestart) {
        Scenario scenario = new Scenario(3);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlGateways gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.doomed (id int PRIMARY KEY)");
        gateways.run("CREATE TABLE a.kept (id int PRIMARY KEY)");
        gateways.run("INSERT INTO a.doomed VALUES (1), (2), (3), (4), (5), (6), (7)");
        gateways.run("INSERT INTO a.kept VALUES (1), (2), (3), (4), (5)");
        SourceProbe probe = SourceProbe.connect(sim.tool("probe"), "a");
        SqlClient client = SqlClient.patient(sim, gateways, "gateway-1");

        client.query("DROP TABLE a.doomed", _ -> {});
        sim.runUntil(() -> gateways.catalog().table("a", "doomed").isEmpty());
        sim.node("gateway-1").kill();
        sim.runFor(ofSeconds(1));
        assertThat(rowCounts(sim, probe)).contains(7L, 5L);
        if (controllersRestart) {
            sim.config().names(Role.CONTROLLER).forEach(name -> sim.node(name).restart());
        }

        sim.runFor(ofSeconds(15));
        assertThat(rowCounts(sim, probe)).contains(5L).doesNotContain(7L);
    }

    private static Collection<Long> rowCounts(Simulation sim, SourceProbe probe) {
        Optional<SourceProbe.Summary> summary = sim.await(done -> probe.summarize(ofSeconds(2), done));
        return summary.orElseThrow().rowCounts().values();
    }
}
