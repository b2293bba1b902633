package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.admin.Readings;
import io.freshet.runtime.config.Role;
import io.freshet.sim.Simulation;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Views stall while readers go on asking for moments, and then catch up in few steps. */
class BacklogSimulationTest {
    private static final int WRITES = 200;
    private static final Duration GAP = Duration.ofMillis(100);

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient writer = SqlClient.patient(sim, gateways, "gateway-1");
    private final SqlClient reader =
            SqlClient.patient(sim, gateways, "gateway-2").waiting(Duration.ofMinutes(2));

    @BeforeEach
    void begin() {
        scenario.loaded = false;
        scenario.subscribers.forEach(each -> scenario.execute("DROP MATERIALIZED VIEW " + each.view.name()));
        succeed(writer, "CREATE TABLE a.counter (id int PRIMARY KEY, n int); INSERT INTO a.counter VALUES (1, 0)");
        succeed(writer, "CREATE TABLE b.one (k int PRIMARY KEY); INSERT INTO b.one VALUES (1)");
        succeed(writer, "CREATE MATERIALIZED VIEW counted AS TABLE a.counter");
        succeed(writer, "CREATE MATERIALIZED VIEW ones AS TABLE b.one");
        succeed(reader, "TABLE counted; TABLE ones");
        sim.runFor(Duration.ofSeconds(5));
    }

    @Test
    void momentsOfTransactionsThatHaveEndedAreLeaptOver() {
        scenario.lagReplicas(Duration.ofMinutes(1));
        write(WRITES, () -> succeed(reader, "BEGIN READ ONLY; TABLE ones; COMMIT"));

        assertThat(stepsToCatchUp()).isBetween(1.0, WRITES / 5.0);
    }

    @Test
    void anOpenTransactionKeepsItsMoment() {
        SqlClient patient = SqlClient.patient(sim, gateways, "gateway-1");
        Runnable other = () -> succeed(reader, "BEGIN READ ONLY; TABLE ones; COMMIT");
        scenario.lagReplicas(Duration.ofMinutes(1));
        write(WRITES / 2, other);
        succeed(patient, "BEGIN READ ONLY; TABLE ones");
        write(WRITES / 2, other);

        assertThat(stepsToCatchUp()).isBetween(1.0, WRITES / 5.0);
        assertThat(succeed(patient, "SELECT n FROM counted")).isEqualTo(String.valueOf(WRITES / 2));
    }

    @Test
    void aLiveQueryAsksForFewMomentsWhileItsViewsStall() {
        List<SqlClient.Answer> ended = new ArrayList<>();
        reader.query("COPY (SUBSCRIBE (SELECT n FROM counted WHERE id IN (SELECT k FROM ones))) TO STDOUT", ended::add);
        write(10, () -> {});
        scenario.lagReplicas(Duration.ofMinutes(1));
        write(WRITES, () -> {});

        assertThat(stepsToCatchUp()).isBetween(1.0, WRITES / 8.0);
        assertThat(ended).isEmpty();
    }

    private void write(int times, Runnable afterEach) {
        for (int i = 0; i < times; i++) {
            succeed(writer, "UPDATE a.counter SET n = n + 1");
            afterEach.run();
            sim.runFor(GAP);
        }
    }

    /** For each of the two views, which are in different groups. */
    private double stepsToCatchUp() {
        MeterRegistry counted = new SimpleMeterRegistry();
        for (String worker : sim.config().names(Role.WORKER)) {
            ((CompositeMeterRegistry) scenario.envOf(worker).metrics()).add(counted);
        }
        scenario.lagReplicas(Duration.ZERO);
        sim.runFor(Duration.ofSeconds(2));
        assertThat(succeed(writer, "SELECT n FROM counted")).isEqualTo(succeed(writer, "SELECT n FROM a.counter"));
        return counted.get(Readings.LEASED_STEPS).counter().count() / 2;
    }

    private static @Nullable String succeed(SqlClient client, String sql) {
        SqlClient.Answer answer = client.run(sql);
        assertThat(answer.state()).as(answer.message()).isNull();
        return answer.value();
    }
}
