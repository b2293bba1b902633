package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.Node;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A query whose scans are too big for one request. */
class SplitReadsSimulationTest {
    private static final String QUERY = "SELECT max(x.n) - max(y.n) + max(length(x.body || y.body))"
            + " FROM a.wide x JOIN a.wide y ON x.id = y.id + 0 WHERE x.id >= 0 AND y.id > -2";

    @Test
    void aLoneQueryDoesNotConflictWhenThePrimaryChangesBetweenItsScans() {
        Scenario scenario = new Scenario(1, 1, config -> config.withSetting("source.transaction_bytes", 100_000));
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlGateways sql = new SqlGateways(scenario);
        SqlClient reader = SqlClient.patient(sim, sql, "gateway-1");
        SqlClient rival = SqlClient.patient(sim, sql, "gateway-2");
        reader.run("CREATE TABLE a.wide (id int PRIMARY KEY, n int, body text)");
        for (int id = 0; id < 7; id++) {
            rival.run("INSERT INTO a.wide VALUES (" + id + ", 0, repeat('x', 10000))");
        }
        sim.network().setDelay(ofMillis(5), ofMillis(5));

        for (int millis = 0; millis < 80; millis += 8) {
            List<SqlClient.Answer> answers = new ArrayList<>();
            reader.query(QUERY, answers::add);
            sim.runFor(ofMillis(millis));
            sim.network().cut((from, to) -> from.equals("gateway-1") && to.startsWith("a-"));
            sim.config().sourceVoters("a").stream()
                    .map(sim::node)
                    .filter(voter -> voter.instance(Node.class).status().leader())
                    .toList()
                    .forEach(SimNode::restart);
            assertThat(rival.run("UPDATE a.wide SET n = n + 1 WHERE id = 0").state())
                    .isNull();
            sim.network().heal();
            sim.runUntil(() -> !answers.isEmpty());
            assertThat(answers).containsExactly(new SqlClient.Answer(null, "", "20000"));
            sim.runFor(ofMillis(1500));
        }
    }
}
