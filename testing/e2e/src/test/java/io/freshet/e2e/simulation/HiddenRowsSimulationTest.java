package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Births;
import io.freshet.core.Frontier;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query is never run on rows from before its reader was let in, or on a table that has ended. */
class HiddenRowsSimulationTest {
    private static final String OPEN =
            "CREATE OR REPLACE VIEW open AS SELECT note FROM loads WHERE depot NOT IN (SELECT depot FROM a.closed)";

    private final Scenario scenario = new Scenario(1);
    private final Simulation sim = scenario.sim;
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient admin = SqlClient.patient(sim, gateways, "gateway-1");
    private final SqlClient reader =
            SqlClient.patient(sim, gateways, "gateway-1").as("ana");

    @BeforeEach
    void define() {
        scenario.loaded = false;
        run("CREATE TABLE a.loads (depot int PRIMARY KEY, note text)");
        run("CREATE TABLE a.closed (depot int PRIMARY KEY)");
        run("INSERT INTO a.loads VALUES (1, 'plain'), (2, 'secret')");
        run("CREATE MATERIALIZED VIEW loads AS TABLE a.loads");
        run("CREATE USER ana PASSWORD '" + SqlClient.PASSWORD + "'; CREATE ROLE staff");
        run("TABLE loads");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        SELECT 1                      | GRANT SELECT ON open TO ana
        SELECT 1                      | GRANT SELECT ON open TO PUBLIC
        GRANT staff TO ana            | GRANT SELECT ON open TO staff
        GRANT SELECT ON open TO staff | GRANT staff TO ana
        """)
    void aFrontierFromBeforeTheRightIsRefused(String early, String late) {
        run(OPEN);
        run(early);
        run("INSERT INTO a.closed VALUES (2)");
        run(late);

        Frontier first = subscribe("");
        assertThat(reader.rows).singleElement().asString().contains("plain");
        Map<String, Long> earlier = first.toMap();
        earlier.merge("a", -1L, Long::sum);
        assertThat(reader.run(declare("AFTER '" + Frontier.of(earlier) + "'")).state())
                .isEqualTo("72000");

        // Another way to the same right takes nothing from the first.
        run("INSERT INTO a.loads VALUES (3, 'new')");
        run("CREATE ROLE other; GRANT SELECT ON open TO other; GRANT other TO ana; " + late);
        subscribe("AFTER '" + first + "'");
        assertThat(reader.rows).singleElement().asString().contains("new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aReaderWaitsForViewsThatAreBehindItsRight(boolean isReplaced) {
        if (isReplaced) {
            run("CREATE VIEW open AS SELECT note FROM loads WHERE depot = 1; GRANT SELECT ON open TO ana");
        }
        scenario.lagReplicas(Duration.ofSeconds(5));
        run("INSERT INTO a.closed VALUES (2)");
        run(OPEN + "; GRANT SELECT ON open TO ana");

        subscribe("");
        assertThat(reader.rows).singleElement().asString().contains("plain");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void soDoesOneWhoseRightCameWithTheRowsThatHide(boolean gatewayDies) {
        scenario.lagReplicas(Duration.ofSeconds(5));
        SqlClient migrator = SqlClient.patient(sim, gateways, "gateway-2");
        List<SqlClient.Answer> answers = new ArrayList<>();
        migrator.query("INSERT INTO a.closed VALUES (2); " + OPEN + "; GRANT SELECT ON open TO ana", answers::add);
        sim.runUntil(() -> gatewayDies ? gateways.catalog().plainView("open").isPresent() : !answers.isEmpty());
        sim.node("gateway-2").kill();
        assertThat(new Births(gateways.catalog()).areDue()).isEqualTo(gatewayDies);

        Map<String, Long> earlier = subscribe("").toMap();
        assertThat(reader.rows).singleElement().asString().contains("plain");
        earlier.merge("a", -1L, Long::sum);
        assertThat(reader.run(declare("AFTER '" + Frontier.of(earlier) + "'")).state())
                .isEqualTo("72000");
    }

    @ParameterizedTest
    @CsvSource({"READ ONLY, loads", "READ ONLY, a.loads", "ISOLATION LEVEL REPEATABLE READ, a.loads"})
    void aBlockFromBeforeTheRightIsRefused(String mode, String input) {
        run("CREATE VIEW open AS SELECT note FROM " + input + " WHERE depot NOT IN (SELECT depot FROM a.closed)");
        run("CREATE TABLE a.own (n int PRIMARY KEY); GRANT SELECT ON a.own TO ana");
        assertThat(reader.run("BEGIN " + mode + "; TABLE a.own").state()).isNull();
        run("INSERT INTO a.closed VALUES (2); INSERT INTO a.own VALUES (1)");
        run("GRANT SELECT ON open TO ana");
        sim.runFor(Duration.ofSeconds(1));

        assertThat(reader.run("TABLE open").state()).as("%s", reader.rows).isEqualTo("40001");
        reader.run("ROLLBACK");
        assertThat(reader.run("BEGIN " + mode + "; SELECT string_agg(note, '') FROM open")
                        .value())
                .isEqualTo("plain");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        REVOKE SELECT ON loads FROM staff | GRANT SELECT ON loads TO staff
        REVOKE staff FROM maker           | GRANT staff TO maker
        REVOKE staff FROM maker           | ALTER VIEW open OWNER TO freshet
        """)
    void aFrontierFromBeforeTheOwnerRegainedItsRightIsRefused(String loss, String regain) {
        run(OPEN + "; GRANT SELECT ON open TO ana");
        run(
                "CREATE ROLE maker IN ROLE staff; GRANT SELECT ON loads, a.closed TO staff; ALTER VIEW open OWNER TO maker");
        run(loss);
        run("INSERT INTO a.loads VALUES (3, 'hidden')");
        run("REFRESH MATERIALIZED VIEW loads");
        run("INSERT INTO a.closed VALUES (2), (3)");
        run(regain);

        Map<String, Long> earlier = subscribe("").toMap();
        earlier.merge("a", -1L, Long::sum);
        assertThat(reader.run(declare("AFTER '" + Frontier.of(earlier) + "'")).state())
                .isEqualTo("72000");
    }

    @Test
    void soDoesAQuery() {
        scenario.lagReplicas(Duration.ofSeconds(5));
        run("UPDATE a.loads SET note = 'mended' WHERE depot = 2");
        run("CREATE VIEW open AS SELECT note FROM loads WHERE depot = 2; GRANT SELECT ON open TO ana");

        assertThat(admin.run("TABLE open").value()).isEqualTo("secret");
        assertThat(reader.run("TABLE open").value()).isEqualTo("mended");
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE open", "DECLARE c CURSOR FOR SUBSCRIBE open", "COPY (SUBSCRIBE open) TO STDOUT"})
    void anErrorQuotesAValueOnlyToThoseWhoMayReadIt(String read) {
        run("UPDATE a.loads SET note = '7' WHERE depot = 1");
        run("CREATE VIEW open AS SELECT depot FROM loads WHERE note::int > 0; GRANT SELECT ON open TO ana");

        SqlClient.Answer refusal = reader.run(read);
        assertThat(refusal.state()).isEqualTo("22P02");
        assertThat(refusal.message()).doesNotContain("secret");
        assertThat(admin.run(read).message()).contains("secret");
    }

    @Test
    void aRightThatIsGrantedWhileItsSourceIsAwayBeginsOnceThatIsBack() {
        run(OPEN);
        sim.network().cut((from, to) -> from.matches("[ab]-.*") != to.matches("[ab]-.*"));
        sim.runFor(Duration.ofSeconds(3));

        run("GRANT SELECT ON open TO ana");
        assertThat(new Births(gateways.catalog()).await("a")).isTrue();
        sim.network().heal();
        sim.runFor(Duration.ofSeconds(5));
        subscribe("");
        assertThat(new Births(gateways.catalog()).areDue()).isFalse();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        GRANT SELECT ON open TO PUBLIC | GRANT staff TO ana
        GRANT SELECT ON open TO ana    | GRANT SELECT ON open TO PUBLIC
        """)
    void anOldRightOutlastsANewOneThatAwaitsItsSource(String old, String added) {
        run("CREATE VIEW open AS SELECT note FROM loads WHERE depot = 1");
        String earlier = admin.run("TABLE loads; SHOW freshet.frontier").value();
        run("UPDATE a.loads SET note = 'mended'");
        run(old);
        assertThat(reader.run("TABLE open").value()).isEqualTo("mended");
        sim.network().cut((from, to) -> from.matches("[ab]-.*") != to.matches("[ab]-.*"));
        sim.runFor(Duration.ofSeconds(3));

        run(added);
        assertThat(new Births(gateways.catalog()).await("a")).isTrue();
        assertThat(reader.run("TABLE open").value()).isEqualTo("mended");
        assertThat(reader.run(declare("AFTER '" + earlier + "'")).message()).contains("could not read");
    }

    @Test
    void timeIsPartOfABirth() {
        run("CREATE MATERIALIZED VIEW timed AS SELECT * FROM a.loads WHERE now() > to_timestamp(depot)");
        run("TABLE timed");
        String earlier = String.valueOf(admin.run("SHOW freshet.frontier").value());
        sim.runFor(Duration.ofSeconds(3));
        run("CREATE VIEW open AS SELECT note FROM timed; GRANT SELECT ON open TO ana");

        assertThat(reader.run(declare("AFTER '" + earlier + "'")).message()).contains("could not read");
        subscribe("");
    }

    @Test
    void aGatewayThatHasNotHeardOfATablesEndShowsNoLaterMoment() {
        run("INSERT INTO a.closed VALUES (2)");
        run("REFRESH MATERIALIZED VIEW loads");
        SqlClient watcher = SqlClient.patient(sim, gateways, "gateway-2");
        assertThat(watcher.run(
                                "DECLARE c CURSOR FOR SUBSCRIBE"
                                        + " (SELECT note FROM loads WHERE depot NOT IN (SELECT depot FROM a.closed)); FETCH 1 c")
                        .state())
                .isNull();
        sim.network().cut((from, to) -> (from + " " + to).matches("gateway-2 controller.*|controller.* gateway-2"));
        run("DROP TABLE a.closed");
        run("UPDATE a.loads SET note = 'later'");

        List<SqlClient.Answer> answers = new ArrayList<>();
        watcher.query("FETCH 100 c; ".repeat(50), answers::add);
        sim.runFor(Duration.ofSeconds(5));
        sim.network().heal();
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(watcher.rows.toString()).doesNotContain("later", "secret");
        assertThat(answers.getFirst().state()).isEqualTo("42P01");
    }

    @ParameterizedTest
    @ValueSource(strings = {"REVOKE SELECT ON loads FROM ana", "DROP OWNED BY ana; DROP ROLE ana"})
    void aGatewayThatHasNotHeardOfARevocationShowsNoLaterRowOfAView(String revocation) {
        run("GRANT SELECT ON loads TO ana");
        SqlClient watcher = SqlClient.patient(sim, gateways, "gateway-2").as("ana");
        assertThat(watcher.run("DECLARE c CURSOR FOR SUBSCRIBE loads; FETCH 10 c")
                        .state())
                .isNull();
        sim.network().cut((from, to) -> (from + " " + to).matches("gateway-2 controller.*|controller.* gateway-2"));
        assertThat(admin.run(revocation).state()).isEqualTo("40003");
        run("UPDATE a.loads SET note = 'later'");

        List<SqlClient.Answer> answers = new ArrayList<>();
        watcher.query("FETCH 100 c; ".repeat(50), answers::add);
        sim.runFor(Duration.ofSeconds(5));
        assertThat(watcher.rows.toString()).doesNotContain("later");
        sim.network().heal();
        sim.runUntil(() -> !answers.isEmpty());
        assertThat(watcher.rows.toString()).doesNotContain("later");
        assertThat(answers.getFirst().succeeded()).isFalse();
    }

    private void run(String sql) {
        SqlClient.Answer answer = admin.run(sql);
        assertThat(answer.state()).as(answer.message()).isNull();
    }

    private static String declare(String after) {
        return "CLOSE ALL; DECLARE c CURSOR FOR SUBSCRIBE open " + after + "; FETCH 10 c";
    }

    /** Leaves the lines that have rows with the reader, and gives their frontier. */
    private Frontier subscribe(String after) {
        SqlClient.Answer answer = reader.run(declare(after));
        while (answer.succeeded()
                && reader.rows.stream().allMatch(line -> line.get(1).equals("0"))) {
            answer = reader.run("FETCH 10 c");
        }
        assertThat(answer.state()).as(answer.message()).isNull();
        reader.rows.removeIf(line -> line.get(1).equals("0"));
        return Frontier.parse(reader.rows.getFirst().getFirst());
    }
}
