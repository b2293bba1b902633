package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StaleCatalogSimulationTest {
    /** Each name ends with a round's number. */
    private static final String RIGHTS = """
            CREATE USER ana# PASSWORD '%s'; CREATE ROLE team#; GRANT team# TO ana#; CREATE ROLE maker#; CREATE SCHEMA open#; CREATE SCHEMA shut#;
            CREATE VIEW base# AS SELECT n FROM generate_series(1, 3) n; CREATE FUNCTION few#() RETURNS int LANGUAGE sql RETURN 3;
            CREATE VIEW shown# AS SELECT n FROM base# WHERE n <= few#(); CREATE VIEW open#.inner_view AS SELECT 1;
            CREATE VIEW mine# AS SELECT 1; ALTER VIEW mine# OWNER TO ana#; CREATE VIEW lent# AS TABLE base#; ALTER VIEW lent# OWNER TO maker#;
            GRANT SELECT ON base# TO maker#; GRANT SELECT ON shown#, lent#, open#.inner_view TO team#; GRANT USAGE ON SCHEMA open# TO team#""".formatted(SqlClient.PASSWORD);

    private static final List<String> READS = List.of(
            "SELECT count(*) FROM shown#",
            "SELECT count(*) FROM open#.inner_view",
            "SELECT count(*) FROM mine#",
            "SELECT count(*) FROM lent#");

    private static final List<String> NARROWINGS = List.of(
            "REVOKE SELECT ON shown# FROM team#",
            "REVOKE team# FROM ana#",
            "REVOKE USAGE ON SCHEMA open# FROM team#",
            "REVOKE SELECT ON base# FROM maker#",
            "DROP VIEW shown#",
            "DROP VIEW base# CASCADE",
            "DROP SCHEMA open# CASCADE",
            "DROP OWNED BY team#",
            "ALTER VIEW shown# SET SCHEMA shut#",
            "ALTER VIEW mine# OWNER TO maker#",
            "REASSIGN OWNED BY ana# TO maker#",
            "CREATE OR REPLACE VIEW base# AS SELECT n FROM generate_series(1, 2) n",
            "CREATE OR REPLACE FUNCTION few#() RETURNS int LANGUAGE sql RETURN 1",
            "CREATE VIEW next# AS SELECT 1 AS n; GRANT SELECT ON next# TO team#; ALTER VIEW shown# RENAME TO old#; ALTER VIEW next# RENAME TO shown#");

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
                "DROP ROLE IF EXISTS leaver",
                "REVOKE ALL ON a.t FROM leaver",
                "ALTER ROLE leaver NOLOGIN",
                "DROP VIEW IF EXISTS shown",
                "BEGIN; DROP VIEW IF EXISTS shown; COMMIT",
                "BEGIN; DROP VIEW shown; CREATE VIEW shown AS SELECT 1; COMMIT",
                "ALTER VIEW owned OWNER TO freshet",
                "BEGIN; REASSIGN OWNED BY other TO freshet; COMMIT",
                "CREATE OR REPLACE VIEW shown AS SELECT id FROM a.t WHERE false"
            })
    void takingRightsSucceedsOnlyOnceEveryGatewayHasHeard(String taking) {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlClient admin = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");
        assertThat(admin.run("""
                                CREATE USER leaver; CREATE USER other; GRANT ALL ON a.t TO leaver;
                                CREATE VIEW shown AS SELECT id FROM a.t; GRANT SELECT ON shown TO other;
                                CREATE VIEW older AS SELECT 1; CREATE VIEW owned AS SELECT 1; ALTER VIEW owned OWNER TO other""").state()).isNull();
        sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));

        for (int tries = 0; tries < 2; tries++) {
            SqlClient.Answer answer = admin.run(taking);
            assertThat(answer.state()).isEqualTo("40003");
            assertThat(answer.message()).contains("gateway-2 could not be reached");
        }
        assertThat(admin.run("DROP SOURCE IF EXISTS gone").state()).isEqualTo("40003");
        assertThat(admin.run("ALTER TABLE a.t ADD COLUMN IF NOT EXISTS id int").state())
                .isNull();
        assertThat(admin.run("DROP VIEW older").state()).isEqualTo("40003");
        assertThat(admin.run("DROP VIEW IF EXISTS unmade, older").state()).isEqualTo("40003");
        for (String kind : List.of("TABLE", "VIEW", "MATERIALIZED VIEW", "SCHEMA")) {
            assertThat(admin.run("DROP " + kind + " IF EXISTS unmade CASCADE").state())
                    .isNull();
        }
        assertThat(admin.run("CREATE VIEW own AS SELECT 1").state()).isNull();
        assertThat(admin.run("DROP VIEW own").state()).isNull();

        Duration healed = sim.elapsed().plusSeconds(2);
        sim.after(Duration.ofSeconds(2), sim.network()::heal);
        assertThat(admin.run(taking).state()).isNull();
        assertThat(sim.elapsed()).isGreaterThan(healed);
    }

    @Test
    void aGatewayThatIsPausedOrRefusesConnectionsIsWaitedForUntilItIsBack() {
        Scenario scenario = new Scenario(1);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlClient admin = SqlClient.patient(sim, new SqlGateways(scenario), "gateway-1");
        assertThat(admin.run("CREATE USER leaver; GRANT ALL ON a.t TO leaver").state())
                .isNull();

        sim.node("gateway-2").pause();
        assertThat(admin.run("REVOKE ALL ON a.t FROM leaver").state()).isEqualTo("40003");
        // From afar, this is just like a firewall that refuses connections to one that runs.
        sim.node("gateway-2").kill();
        assertThat(admin.run("REVOKE ALL ON a.t FROM leaver").state()).isEqualTo("40003");
        sim.node("gateway-2").restart();
        Duration before = sim.elapsed();
        assertThat(admin.run("REVOKE ALL ON a.t FROM leaver").state()).isNull();
        assertThat(sim.elapsed().minus(before)).isLessThan(Duration.ofSeconds(2));
    }

    /** Whatever a statement that succeeds has taken from a role on one gateway, the role must not have on the other. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void ddlThatSucceedsIsEnforcedOnAGatewayThatIsCutOff(long seed) {
        Scenario scenario = new Scenario(seed);
        scenario.loaded = false;
        Simulation sim = scenario.sim;
        SqlGateways gateways = new SqlGateways(scenario);
        SqlClient admin = SqlClient.patient(sim, gateways, "gateway-1");
        List<String> steps = new ArrayList<>(NARROWINGS);
        Collections.shuffle(steps, sim.random());
        int round = 0;
        for (String step : steps) {
            String suffix = Integer.toString(round++);
            assertThat(admin.run(RIGHTS.replace("#", suffix)).message()).isEmpty();
            SqlClient near = SqlClient.patient(sim, gateways, "gateway-1").as("ana" + suffix);
            SqlClient far = SqlClient.patient(sim, gateways, "gateway-2").as("ana" + suffix);
            List<String> reads =
                    READS.stream().map(read -> read.replace("#", suffix)).toList();
            List<String> before = seenBy(far, reads);
            assertThat(before).doesNotContain("null");

            sim.network().cut((from, to) -> from.startsWith("controller-") && to.equals("gateway-2"));
            String state = admin.run(step.replace("#", suffix)).state();
            if (state != null) {
                assertThat(state).as(step).isEqualTo("40003");
                sim.network().heal();
                assertThat(admin.run("DROP ROLE IF EXISTS nobody").state()).isNull();
            }
            assertThat(seenBy(far, reads))
                    .as(step)
                    .isEqualTo(seenBy(near, reads))
                    .isNotEqualTo(before);
            sim.network().heal();
        }
    }

    private static List<String> seenBy(SqlClient client, List<String> queries) {
        return queries.stream()
                .map(query -> String.valueOf(client.run(query).value()))
                .toList();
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
