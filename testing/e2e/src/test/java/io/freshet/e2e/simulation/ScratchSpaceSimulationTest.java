package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import org.junit.jupiter.api.Test;

/** A gateway whose disk is full. */
class ScratchSpaceSimulationTest {
    @Test
    void aTransactionThatItCannotSendAgainIsRefusedForTheDisk() {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlClient client = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");
        client.run("CREATE TABLE a.big (id int PRIMARY KEY, body text)");
        sim.node("gateway-1").disk().setCapacity(0);
        client.run("BEGIN; INSERT INTO a.big VALUES (1, '')");
        for (int megabytes = 0; megabytes < 40; megabytes++) {
            assertThat(client.run("DELETE FROM a.big WHERE body = '" + megabytes + "x".repeat(1 << 20) + "'")
                            .state())
                    .isNull();
        }
        sim.config().sourceVoters("a").forEach(voter -> sim.node(voter).restart());

        assertThat(client.run("TABLE a.big; COMMIT").state()).isEqualTo("53100");
        assertThat(client.run("ROLLBACK; SELECT count(*) FROM a.big").value()).isEqualTo("0");
    }
}
