package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction that reads at a moment, while another changes what its names mean. */
class DdlAndMomentsSimulationTest {
    private static final String MAKE =
            "CREATE TABLE a.loaded (id int PRIMARY KEY, v int); INSERT INTO a.loaded VALUES (1, 5)";
    private static final String SUM = "SELECT sum(v) FROM a.loaded";
    private static final String PRICE = "MATERIALIZED VIEW price AS SELECT sum(v) * %d AS amount FROM a.loaded";

    private final Scenario scenario = new Scenario(1);
    private final SqlGateways gateways = new SqlGateways(scenario);
    private final SqlClient reader = SqlClient.patient(scenario.sim, gateways, "gateway-1");
    private final SqlClient loader = SqlClient.patient(scenario.sim, gateways, "gateway-2");

    @BeforeEach
    void makeTheTable() {
        scenario.loaded = false;
        load(MAKE);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE a.loaded; " + MAKE,
                "ALTER TABLE a.loaded DROP COLUMN v; ALTER TABLE a.loaded ADD COLUMN v int DEFAULT 7"
            })
    void aNameThatMeansSomethingYoungerIsAConflict(String migration) {
        assertThat(reader.run("BEGIN READ ONLY; " + SUM).value()).isEqualTo("5");
        load(migration);
        assertThat(reader.run(SUM).state()).isEqualTo("40001");
        reader.run("ROLLBACK");
        assertThat(reader.run("BEGIN READ ONLY; " + SUM).succeeded()).isTrue();
    }

    @Test
    void aMomentThatItsSourceNoLongerKeepsIsAConflict() {
        Scenario forgetful = new Scenario(
                1,
                1,
                config -> config.withSetting("source.retention_seconds", 1)
                        .withSetting("source.retention_bytes", 20_000)
                        .withSetting("source.window_bytes", 50_000));
        forgetful.loaded = false;
        SqlGateways sql = new SqlGateways(forgetful);
        sql.run(MAKE);
        SqlClient client = SqlClient.patient(forgetful.sim, sql, "gateway-1");
        assertThat(client.run("BEGIN READ ONLY; " + SUM).value()).isEqualTo("5");
        for (int round = 1; round <= 20; round++) {
            sql.run("INSERT INTO a.loaded SELECT %d000 + n, n FROM generate_series(1, 999) n".formatted(round));
            forgetful.sim.runFor(Duration.ofSeconds(1));
        }
        SqlClient.Answer answer = client.run(SUM);
        assertThat(answer.message()).contains("no longer keeps");
        assertThat(answer.state()).isEqualTo("40001");
    }

    @Test
    void aMomentThatNobodyHasSeenIsNoConflict() {
        reader.run("BEGIN READ ONLY; SELECT 1");
        load("DROP TABLE a.loaded; " + MAKE);
        assertThat(reader.run(SUM).value()).isEqualTo("5");
    }

    @Test
    void aNewColumnAndTheTransactionsOwnTableAreNoConflict() {
        String joined = "SELECT sum(v) FROM a.loaded LEFT JOIN b.own USING (id)";
        assertThat(reader.run("BEGIN ISOLATION LEVEL REPEATABLE READ; CREATE TABLE b.own (id int PRIMARY KEY); "
                                + joined)
                        .value())
                .isEqualTo("5");
        reader.run("ROLLBACK; BEGIN READ ONLY; " + SUM);
        load("ALTER TABLE a.loaded ADD COLUMN w int DEFAULT 2");
        assertThat(reader.run("SELECT sum(v + w) FROM a.loaded").value()).isEqualTo("7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"sum(v) * %d FROM a.loaded", "5 * %d"})
    void aViewThatWasMadeAgainIsAConflict(String query) {
        String make = "CREATE MATERIALIZED VIEW price (amount) AS SELECT " + query;
        load(make.formatted(1));
        load("TABLE price");
        assertThat(reader.run("BEGIN READ ONLY; TABLE price").value()).isEqualTo("5");
        load("DROP MATERIALIZED VIEW price; " + make.formatted(2));
        load("TABLE price");
        assertThat(reader.run("TABLE price").state()).isEqualTo("40001");
        assertThat(reader.run("ROLLBACK; BEGIN READ ONLY; TABLE price").value()).isEqualTo("10");
    }

    @Test
    void aNewViewDoesNotShowALaterDefinitionOfItsInput() {
        load("CREATE " + PRICE.formatted(1));
        load("TABLE price");
        assertThat(reader.run("BEGIN READ ONLY; TABLE price").value()).isEqualTo("5");
        load("CREATE OR REPLACE " + PRICE.formatted(2));
        load("CREATE MATERIALIZED VIEW echo AS TABLE price");
        load("TABLE echo");
        assertThat(reader.run("TABLE price").value()).isEqualTo("5");
        assertThat(reader.run("TABLE echo").state()).isEqualTo("40001");
    }

    @Test
    void aViewThatWasMadeBeforeTheFirstReadIsNoConflict() {
        reader.run("BEGIN READ ONLY; SELECT 1");
        load("CREATE " + PRICE.formatted(1));
        load("TABLE price");
        assertThat(reader.run(SUM).value()).isEqualTo("5");
        assertThat(reader.run("TABLE price").value()).isEqualTo("5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"RELEASE s", "ROLLBACK TO s"})
    void aMomentEndsWithTheSavepointThatWasReadOnly(String end) {
        String readOnly = "SAVEPOINT s; SET TRANSACTION READ ONLY; TABLE price";
        load("CREATE " + PRICE.formatted(1));
        load("TABLE price");
        assertThat(reader.run("BEGIN; " + readOnly).value()).isEqualTo("5");
        load("CREATE OR REPLACE " + PRICE.formatted(2));
        assertThat(reader.run("TABLE price").value()).isEqualTo("5");
        assertThat(reader.run(end + "; TABLE price").value()).isEqualTo("10");
        load("UPDATE a.loaded SET v = 6");
        assertThat(reader.run(readOnly).value()).isEqualTo("12");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE a.vacant; CREATE TABLE a.vacant (id int PRIMARY KEY)",
                "ALTER TABLE a.loaded DROP COLUMN v, ADD COLUMN v int DEFAULT 7"
            })
    void aLongBlockDoesNotReadOnPastADropOfWhatItRead(String migration) {
        load("CREATE TABLE a.vacant (id int PRIMARY KEY)");
        String reads = "SELECT id FROM a.loaded WHERE id = 1; ".repeat(10);
        assertThat(reader.run("BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE a.vacant; " + reads + SUM)
                        .value())
                .isEqualTo("5");
        load(migration);
        assertThat(reader.run("SELECT count(*) FROM a.loaded").state()).isEqualTo("40001");
    }

    @Test
    void aViewThatAMigrationMadeAgainIsAConflict() {
        load("CREATE " + PRICE.formatted(1) + "; CREATE MATERIALIZED VIEW echo AS TABLE price");
        load("TABLE echo");
        assertThat(reader.run("BEGIN READ ONLY; TABLE price; SAVEPOINT s").value())
                .isEqualTo("5");
        load("BEGIN; CREATE OR REPLACE MATERIALIZED VIEW price AS SELECT sum(id) * 2 AS amount FROM a.loaded;"
                + " ALTER TABLE a.loaded DROP COLUMN v; COMMIT");
        load("TABLE price; TABLE echo");
        assertThat(reader.run("TABLE price").state()).isEqualTo("40001");
        assertThat(reader.run("ROLLBACK TO s; TABLE echo").state()).isEqualTo("40001");
        assertThat(reader.run("ROLLBACK; BEGIN READ ONLY; TABLE echo").value()).isEqualTo("2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"DROP TABLE a.old", "ALTER TABLE a.old DROP COLUMN fax"})
    void aBlockThatSeesTheLatestReadsOnPastADropButDoesNotWrite(String migration) {
        load("CREATE TABLE a.old (id int PRIMARY KEY, fax text)");
        assertThat(reader.run("BEGIN; TABLE a.old; " + (SUM + "; ").repeat(10)).value())
                .isEqualTo("5");
        load(migration);
        assertThat(reader.run(SUM).value()).isEqualTo("5");
        assertThat(reader.run("DELETE FROM a.loaded; COMMIT").state()).isEqualTo("40001");
    }

    @Test
    void aNewColumnThatWasMadeAgainIsAConflict() {
        reader.run("BEGIN READ ONLY; " + SUM);
        load("ALTER TABLE a.loaded ADD COLUMN w int DEFAULT 1");
        assertThat(reader.run("SELECT w FROM a.loaded").value()).isEqualTo("1");
        load("ALTER TABLE a.loaded DROP COLUMN w, ADD COLUMN w int DEFAULT 2");
        assertThat(reader.run(SUM).value()).isEqualTo("5");
        assertThat(reader.run("SELECT w FROM a.loaded").state()).isEqualTo("40001");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE a.loaded; " + MAKE,
                "ALTER TABLE a.loaded DROP COLUMN v; ALTER TABLE a.loaded ADD COLUMN v int DEFAULT 5"
            })
    void whatABlockItselfMakesAgainIsNoConflict(String migration) {
        String reads = (SUM + "; ").repeat(10);
        SqlClient.Answer answer =
                reader.run("BEGIN ISOLATION LEVEL SERIALIZABLE; " + reads + migration + "; " + reads + "COMMIT");
        assertThat(answer).isEqualTo(new SqlClient.Answer(null, "", "5"));
    }

    private void load(String sql) {
        assertThat(loader.run(sql).state()).isNull();
    }
}
