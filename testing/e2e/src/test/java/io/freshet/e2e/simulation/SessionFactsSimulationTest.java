package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a session has to remember from one transaction, or one message, to the next. */
class SessionFactsSimulationTest {
    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient client = SqlClient.patient(sim, gateways, "gateway-1");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        gateways.run("CREATE TABLE a.tickets (number bigint PRIMARY KEY)");
        gateways.run("CREATE MATERIALIZED VIEW drawn AS SELECT count(*) AS n FROM a.tickets");
        gateways.run("TABLE drawn");
    }

    @Test
    void aViewHasItsCommitsOnEveryLoop() {
        scenario.lagReplicas(Duration.ofMillis(100));
        for (int ticket = 1; ticket <= 20; ticket++) {
            assertThat(client.run("BEGIN; TABLE drawn").value()).isEqualTo(String.valueOf(ticket - 1));
            client.run("INSERT INTO a.tickets VALUES (" + ticket + "); COMMIT");
        }
        assertThat(client.moves()).isGreaterThan(2);
    }

    @Test
    void soDoesASubscriptionInABlock() {
        assertThat(client.run("BEGIN; INSERT INTO a.tickets VALUES (1); COMMIT;"
                                + " BEGIN; DECLARE c CURSOR FOR SUBSCRIBE drawn; FETCH 1 FROM c")
                        .state())
                .isNull();

        assertThat(client.rows.getFirst()).endsWith("1", "1");
    }

    @Test
    void itsEndDoesNotDenyACommitThatAwaitsItsSync() {
        assertThat(endAfter("BEGIN", "INSERT INTO a.tickets VALUES (1)", "COMMIT"))
                .isEqualTo("40003");
        assertThat(endAfter("BEGIN", "INSERT INTO a.tickets VALUES (2)")).isEqualTo("57P01");

        assertThat(gateways.run("SELECT sum(number) FROM a.tickets")).isEqualTo("1");
    }

    private String endAfter(String... statements) {
        client.hangUp();
        client.run("DELETE FROM a.tickets WHERE number = 0");
        String pid = client.run("SELECT pg_backend_pid()").value();
        client.pipe(statements);
        sim.runFor(Duration.ofMillis(500));
        gateways.run("SELECT pg_terminate_backend(" + pid + ")");
        sim.runFor(Duration.ofMillis(500));
        return client.errors.getLast();
    }
}
