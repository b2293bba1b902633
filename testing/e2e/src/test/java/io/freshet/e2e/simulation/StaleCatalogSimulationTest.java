package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleCatalogSimulationTest {
    /** The error looks like one of a stale plan, which makes the statement that is running at the time be tried again. */
    @ParameterizedTest
    @ValueSource(strings = {"SELECT 1", "INSERT INTO a.t VALUES (-1, 0, 0) RETURNING id", "SELECT count(*) FROM b.t"})
    void aQueuedWritesErrorIsNotLostWhenALaterStatementIsRetried(String later) {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlGateways gateways = new SqlGateways(scenario);
        gateways.run("CREATE TABLE a.doomed (id int PRIMARY KEY)");
        SqlClient stale = SqlClient.patient(sim, gateways, "gateway-1");
        SqlClient other = SqlClient.patient(sim, gateways, "gateway-2");
        assertThat(stale.run("BEGIN").state()).isNull();

        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-1"));
        assertThat(other.run("DROP TABLE a.doomed").state()).isNull();
        sim.after(Duration.ofMillis(100), sim.network()::heal);

        assertThat(stale.run("INSERT INTO a.doomed VALUES (1); " + later).state())
                .isEqualTo("42P01");
        assertThat(stale.run("SELECT 1").state()).isEqualTo("25P02");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP ROLE leaver",
                "REVOKE ALL ON a.t FROM leaver",
                "ALTER ROLE leaver NOLOGIN",
                "CREATE OR REPLACE VIEW shown AS SELECT id FROM a.t WHERE false"
            })
    void takingRightsWaitsForEveryGatewayAndNamesThoseThatItMissed(String taking) {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlClient admin = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");
        assertThat(admin.run(
                                "CREATE USER leaver; CREATE USER other; GRANT ALL ON a.t TO leaver; CREATE VIEW shown AS SELECT id FROM a.t")
                        .state())
                .isNull();
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));

        assertThat(admin.run(taking).state()).isNull();
        assertThat(admin.notices).singleElement().asString().contains("WARNING", "gateway-2 could not be reached");

        Duration healed = sim.elapsed().plusSeconds(2);
        sim.after(Duration.ofSeconds(2), sim.network()::heal);
        assertThat(admin.run("DROP ROLE other").state()).isNull();
        assertThat(sim.elapsed()).isGreaterThan(healed);
        assertThat(admin.notices).hasSize(1);
    }

    @Test
    void noAdvisoryLockIsGivenWhileAGatewayThatMayHoldItIsCutOff() {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlGateways gateways = new SqlGateways(scenario);
        gateways.run("SELECT count(*) FROM pg_class");
        SqlClient holder = SqlClient.patient(sim, gateways, "gateway-2");
        SqlClient rival = SqlClient.patient(sim, gateways, "gateway-1");
        String take = "SELECT pg_try_advisory_lock(1)";
        assertThat(holder.run(take).value()).isEqualTo("t");

        sim.network().cut((from, to) -> from.startsWith("gateway-") && to.startsWith("gateway-"));
        sim.runFor(Duration.ofMinutes(1));
        assertThat(rival.run(take).state()).isEqualTo("57P03");
        assertThat(rival.run("SELECT count(*) FROM pg_locks").value()).isEqualTo("0");
        assertThat(rival.notices).singleElement().asString().contains("gateway-2 can't be reached");

        sim.network().heal();
        sim.runFor(Duration.ofSeconds(10));
        assertThat(rival.run(take).value()).isEqualTo("f");
        holder.hangUp();
        sim.runFor(Duration.ofSeconds(1));
        assertThat(rival.run(take).value()).isEqualTo("t");
    }
}
