package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A proxy may find that its client has gone only by passing something on. That takes time, so it must begin long before the commit. */
class ProbesSimulationTest {
    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlClient client = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        true  | SELECT 1                    | SELECT pg_sleep(3); UPDATE a.k SET v = 1
        true  | SELECT 1                    | UPDATE a.k SET v = 1; SELECT pg_sleep(3)
        true  | SELECT 1                    | SELECT pg_sleep(3); COMMENT ON TABLE a.k IS 'old'
        true  | BEGIN; TABLE a.k            | SELECT pg_sleep(3); UPDATE a.k SET v = 1; COMMIT
        true  | BEGIN; UPDATE a.k SET v = 1 | SELECT pg_sleep(3); COMMIT
        false | BEGIN; UPDATE a.k SET v = 1 | SELECT pg_sleep(3); UPDATE a.k SET v = 2
        false | BEGIN                       | SELECT pg_sleep(3); COMMIT
        false | UPDATE a.k SET v = 1        | SELECT pg_sleep(3); SELECT 1
        """)
    void aSlowStatementIsProbedIfChangesMayThenCommit(boolean isProbed, String before, String slow) {
        scenario.loaded = false;
        assertThat(client.run("CREATE TABLE a.k (id int PRIMARY KEY, v int)").state())
                .isNull();
        for (boolean isPipeline : List.of(false, true)) {
            assertThat(client.run(before).state()).isNull();
            List<SqlClient.Answer> answers = new ArrayList<>();
            if (isPipeline) {
                client.pipe(slow.split("; "));
                client.sync(answers::add);
            } else {
                client.query(slow, answers::add);
            }

            assertThat(hearsWithin(400)).isFalse();
            assertThat(hearsWithin(200)).as("as a pipeline: %s", isPipeline).isEqualTo(isProbed);
            assertThat(hearsWithin(60)).isEqualTo(isProbed);
            sim.runUntil(() -> !answers.isEmpty());
            assertThat(answers.getFirst().state()).isNull();
            assertThat(hearsWithin(2000)).isFalse();
            client.run("ROLLBACK");
        }
    }

    private boolean hearsWithin(int millis) {
        client.heardAt.clear();
        sim.runFor(ofMillis(millis));
        return !client.heardAt.isEmpty();
    }
}
