package io.freshet.e2e.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.disk.Inheritance;
import io.freshet.sim.SimDisk;
import io.freshet.sim.Simulation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Data and definitions that a group could not hold. The simulation fails if a node throws. */
class OversizeSimulationTest {
    private static final long RESERVE_BYTES = 1 << 20;

    private final Scenario scenario =
            new Scenario(3, 1, config -> config.withSetting("consensus.disk_reserve_bytes", RESERVE_BYTES));
    private final Simulation sim = scenario.sim;
    private final SqlGateways sql = new SqlGateways(scenario);
    private final SqlClient client = SqlClient.patient(sim, sql, "gateway-1");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        run("CREATE TABLE a.docs (id int PRIMARY KEY, body text)");
        run("CREATE MATERIALIZED VIEW neighbour AS SELECT count(*) FROM a.docs");
    }

    @Test
    void aCountThatOverflowsInTheStoreStopsOnlyItsView() {
        run("INSERT INTO a.docs SELECT generate_series(1, 1440)");
        run("CREATE MATERIALIZED VIEW crossed AS SELECT 1 AS one"
                + " FROM a.docs t1, a.docs t2, a.docs t3, a.docs t4, a.docs t5, a.docs t6");
        sim.runFor(ofSeconds(10));
        run("INSERT INTO a.docs SELECT generate_series(1441, 1460)");

        assertNeighbourSoonCounts(1460);
        sim.runFor(ofSeconds(5));
        assertThat(waitingFor("crossed")).contains("bigint can count");
        sim.config().names(Role.STORE).forEach(store -> sim.node(store).restart());
        run("INSERT INTO a.docs VALUES (0)");
        assertNeighbourSoonCounts(1461);
    }

    @Test
    void aRowThatIsTooLongFailsItsViewUntilItIsMended() {
        run("CREATE MATERIALIZED VIEW wide AS SELECT b AS b1, b AS b2, b AS b3, b AS b4, b AS b5"
                + " FROM (SELECT repeat('x', id) AS b FROM a.docs) d");
        run("INSERT INTO a.docs VALUES (14000000)");
        assertNeighbourSoonCounts(1);
        assertThat(client.run("SELECT count(*) FROM wide").state()).isEqualTo("54000");

        run("UPDATE a.docs SET id = 2");
        sim.runFor(ofSeconds(2));
        assertThat(run("SELECT b5 FROM wide")).isEqualTo("xx");
    }

    @Test
    void aViewThatOutgrowsNearlyFullDisksStopsAloneAndGoesOnWhenThereIsRoom() {
        run("CREATE MATERIALIZED VIEW padded AS SELECT id, repeat('x', 2000) FROM a.docs");
        sim.runFor(ofSeconds(10));
        List<SimDisk> disks = sim.config().names(Role.STORE).stream()
                .map(store -> sim.node(store).disk())
                .toList();
        disks.forEach(disk -> disk.setCapacity(disk.usedBytes() + RESERVE_BYTES * 3 / 4));
        sim.runFor(ofSeconds(1));
        run("INSERT INTO a.docs SELECT generate_series(1, 2000)");

        assertNeighbourSoonCounts(2000);
        sim.runFor(ofSeconds(5));
        assertThat(waitingFor("padded")).contains("disks are nearly full");
        assertThat(scenario.areVotersReady()).isTrue();
        disks.forEach(disk -> disk.setCapacity(Long.MAX_VALUE));
        sim.runFor(ofSeconds(35));
        assertThat(run("SELECT count(*) FROM padded")).isEqualTo("2000");
    }

    @Test
    void aShardWhoseDisksAnEarlierReleaseFilledStartsAndTakesADrop() {
        run("CREATE MATERIALIZED VIEW padded AS SELECT id, repeat('x', 2000) FROM a.docs");
        run("INSERT INTO a.docs SELECT generate_series(1, 2000)");
        sim.runFor(ofSeconds(5));
        for (String store : sim.config().names(Role.STORE)) {
            sim.node(store).kill();
            SimDisk disk = sim.node(store).disk();
            ReplicatedGroup.leaveHistory(disk);
            Inheritance.mark(disk);
            disk.setCapacity(Math.max(disk.usedBytes(), RESERVE_BYTES / 2));
        }
        sim.config().names(Role.STORE).forEach(store -> sim.node(store).restart());

        run("DROP MATERIALIZED VIEW padded");
        run("INSERT INTO a.docs VALUES (0)");
        sim.runFor(ofSeconds(5));
        assertNeighbourSoonCounts(2001);
        assertThat(scenario.areVotersReady()).isTrue();
    }

    @Test
    void aTransactionWithTooMuchDdlIsRefusedWhole() {
        run("BEGIN");
        for (int i = 0; i < 6; i++) {
            run("CREATE TABLE a.t" + i + " (id int PRIMARY KEY, body text DEFAULT repeat('x', 12000000))");
        }
        assertThat(client.run("COMMIT").state()).isEqualTo("54000");
        assertThat(sql.catalog().table("a", "t0")).isEmpty();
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
