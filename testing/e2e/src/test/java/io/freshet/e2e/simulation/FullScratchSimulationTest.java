package io.freshet.e2e.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.runtime.config.Role;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Views that fit neither a node's memory nor its disk. The simulation fails if a node throws. */
class FullScratchSimulationTest {
    private final Scenario scenario = new Scenario(
            3, 0, config -> config.withSetting("storage.memory_bytes", 1 << 20).withSetting("placement.min_ranges", 1));
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final SqlClient client = SqlClient.patient(sim, sql, "gateway-1");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        run("CREATE TABLE a.docs (id int PRIMARY KEY, body text)");
        run("CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM a.docs");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aViewSaysThatItsWorkersDisksAreFullAndFindsTheOneWithRoom(int withRoom) {
        run("INSERT INTO a.docs SELECT generate_series(1, 2000)");
        List<SimDisk> disks = fillDisksOf(Role.WORKER);
        run("CREATE MATERIALIZED VIEW padded AS SELECT id, repeat('x', 2000) FROM a.docs");
        sim.runFor(ofSeconds(5));
        for (int look = 0; look < 100; look++) {
            sim.runFor(ofMillis(20));
            assertThat(waitingFor("padded")).contains("disk is full");
        }

        disks.get(withRoom).setScratchFull(false);
        sim.runFor(ofSeconds(40));
        assertThat(waitingFor("padded")).isNull();
        assertNeighbourSoonCounts(2000);
    }

    @Test
    void aGatewayWithoutRoomForAViewRefusesOnlyItsReaders() {
        run("INSERT INTO a.docs SELECT generate_series(1, 2000)");
        run("CREATE MATERIALIZED VIEW padded AS SELECT id, repeat('x', 2000) FROM a.docs");
        List<SimDisk> disks = fillDisksOf(Role.GATEWAY);
        assertThat(client.run("SELECT count(*) FROM padded").state()).isEqualTo("53100");
        assertNeighbourSoonCounts(2000);

        disks.forEach(disk -> disk.setScratchFull(false));
        assertThat(run("SELECT count(*) FROM padded")).isEqualTo("2000");
    }

    @Test
    void aGatewayWithoutRoomForWhatALongTransactionNeedsGoesOn() {
        run("INSERT INTO a.docs VALUES (0, '')");
        run("CREATE MATERIALIZED VIEW padded AS SELECT id, repeat('x', 2000) FROM a.docs");
        SqlClient reader = SqlClient.patient(sim, sql, "gateway-1");
        assertThat(reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")
                        .state())
                .isNull();
        assertThat(reader.run("SELECT count(*) FROM padded").value()).isEqualTo("1");
        sim.node("gateway-1").disk().refuseMaps();
        for (int first = 1; first < 2000; first += 20) {
            run("INSERT INTO a.docs SELECT generate_series(%d, %d)".formatted(first, first + 19));
            sim.runFor(ofMillis(200));
        }
        assertThat(reader.run("SELECT count(*) FROM padded"))
                .satisfiesAnyOf(
                        answer -> assertThat(answer.value()).isEqualTo("1"),
                        answer -> assertThat(answer.state()).isIn("53100", "72000"));
        assertNeighbourSoonCounts(2001);
        assertThat(run("SELECT count(*) FROM padded")).isEqualTo("2001");
    }

    private List<SimDisk> fillDisksOf(Role role) {
        List<SimDisk> disks = sim.config().names(role).stream()
                .map(name -> sim.node(name).disk())
                .toList();
        disks.forEach(disk -> disk.setScratchFull(true));
        return disks;
    }

    private void assertNeighbourSoonCounts(int rows) {
        sim.runFor(ofSeconds(2));
        assertThat(run("SELECT * FROM neighbour")).isEqualTo(Integer.toString(rows));
    }

    private @Nullable String waitingFor(String view) {
        return scenario.clients()
                .controller()
                .waitingFor(sql.catalog().view(view).orElseThrow().id());
    }

    private @Nullable String run(String statement) {
        SqlClient.Answer answer = client.run(statement);
        assertThat(answer.state()).as(answer.message()).isNull();
        return answer.value();
    }
}
