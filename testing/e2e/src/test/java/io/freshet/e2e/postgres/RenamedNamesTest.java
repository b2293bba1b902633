package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A statement that follows DDL in PostgreSQL goes by the new names. */
class RenamedNamesTest {
    private static final String SWAP_SCHEMAS =
            "ALTER SCHEMA public RENAME TO x; ALTER SCHEMA next RENAME TO public; ALTER SCHEMA x RENAME TO next";
    private static final String SWAP =
            "ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging";

    @Test
    void aQueryNeverReadsTheSchemaThatUsedToHaveTheName() {
        try (Following database = Following.start(
                "deployed",
                Following.shared(1),
                "CREATE TABLE prices (id int PRIMARY KEY); INSERT INTO prices VALUES (0)",
                "CREATE SCHEMA next CREATE TABLE prices (id int PRIMARY KEY); INSERT INTO next.prices VALUES (1)")) {
            database.read("TABLE deployed.prices");
            for (int turn = 1; turn <= 4; turn++) {
                database.write(SWAP_SCHEMAS);
                assertThat(database.read("TABLE deployed.prices"))
                        .as("turn " + turn)
                        .containsExactly("" + turn % 2);
            }
        }
    }

    @Test
    void aQueryOrAViewNeverReadsWhatUsedToHaveTheName() throws SQLException {
        try (Following database = Following.start(
                        "exchanged",
                        Following.shared(1),
                        "CREATE TABLE prices (id int PRIMARY KEY, net int); INSERT INTO prices VALUES (1, 0)",
                        "CREATE TABLE staging (id int PRIMARY KEY, net int); INSERT INTO staging VALUES (1, 1)");
                Connection upstream = database.connect(database.primary);
                Connection freshet = Following.freshet().connect(1)) {
            Following.rows(freshet, "SET statement_timeout = '2min'", "TABLE exchanged.prices");
            for (int turn = 1; turn <= 6; turn++) {
                Following.rows(upstream, SWAP);
                List<String> shown = turn <= 3
                        ? Following.rows(freshet, "SELECT net FROM exchanged.prices")
                        : Following.rows(
                                freshet,
                                "CREATE MATERIALIZED VIEW exchanged_" + turn + " AS SELECT net FROM exchanged.prices",
                                "TABLE exchanged_" + turn);
                assertThat(shown).as("turn " + turn).containsExactly("" + turn % 2);
            }
            Following.rows(upstream, "ALTER TABLE prices ADD gross int DEFAULT 7");
            assertThat(database.read("SELECT gross FROM exchanged.prices")).containsExactly("7");
        }
    }

    @Test
    void aViewOrAGrantWaitsForAStandbyThatIsBehindOnlyIfItsNamesHaveChanged() throws Exception {
        try (PostgresCluster servers = new PostgresCluster();
                Following database = Following.start(
                        "belated",
                        servers,
                        "CREATE TABLE prices (id int PRIMARY KEY, net int); INSERT INTO prices VALUES (1, 0)",
                        "CREATE TABLE staging (id int PRIMARY KEY, net int); INSERT INTO staging VALUES (1, 1)",
                        "CREATE TYPE tier AS ENUM ('low'); CREATE TABLE tiers (id int PRIMARY KEY, tier tier)",
                        "CREATE TABLE other (id int PRIMARY KEY)");
                Connection freshet = Following.freshet().connect(1)) {
            String create = "CREATE MATERIALIZED VIEW belated_prices AS SELECT net FROM belated.prices";
            Following.rows(freshet, "SET statement_timeout = '2min'", "TABLE belated.prices");
            long snapshots = database.snapshots();
            Following.rows(freshet, "ALTER SOURCE belated RESYNC");
            TestCluster.await("belated takes a new snapshot", () -> database.snapshots() > snapshots);
            database.read("TABLE belated.prices");
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            database.write(SWAP, "ALTER TYPE tier RENAME VALUE 'low' TO 'base'");
            Following.rows(freshet, "CREATE MATERIALIZED VIEW belated_other AS TABLE belated.other");
            Following.rows(freshet, "CREATE ROLE belated", "GRANT SELECT ON belated.tiers TO belated");
            Following.rows(freshet, "REVOKE SELECT ON ALL TABLES IN SCHEMA belated FROM belated");
            Following.rows(freshet, "SET statement_timeout = '2s'");
            for (String statement : List.of(
                    create,
                    "GRANT SELECT ON belated.prices TO belated",
                    "CREATE MATERIALIZED VIEW belated_label AS SELECT 'low'::belated.tier")) {
                assertThatThrownBy(() -> Following.rows(freshet, statement)).hasMessageContaining("statement timeout");
            }

            servers.standby().execute("postgres", "SELECT pg_wal_replay_resume()");
            assertThat(Following.rows(freshet, "SET statement_timeout = '2min'", create, "TABLE belated_prices"))
                    .containsExactly("1");
        }
    }

    @Test
    void noStatementGoesByANameThatOnlyTheCatalogStillHas() throws Exception {
        try (PostgresCluster servers = new PostgresCluster();
                Following database = Following.start(
                        "unheard",
                        servers,
                        "CREATE TABLE prices (id int PRIMARY KEY); INSERT INTO prices VALUES (0)",
                        "CREATE TABLE staging (id int PRIMARY KEY); INSERT INTO staging VALUES (1)",
                        "CREATE TYPE tier AS ENUM ('low'); CREATE TABLE tiers (id int PRIMARY KEY, tier tier)");
                Connection freshet = Following.freshet().connect(1)) {
            String create = "CREATE MATERIALIZED VIEW unheard_prices AS TABLE unheard.prices";
            String mayRead = "SELECT relname FROM pg_class WHERE relacl::text LIKE '%unheard=r%'";
            database.createView("unheard_tiers", "TABLE $.tiers");
            database.read("TABLE unheard_tiers");
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            servers.standby().await("pg_get_wal_replay_pause_state() = 'paused'");
            database.write(
                    SWAP,
                    "ALTER TABLE tiers RENAME TO archive",
                    "ALTER TYPE tier RENAME VALUE 'low' TO 'base'; ALTER TYPE tier ADD VALUE 'low'");
            Following.rows(freshet, "SET statement_timeout = '20s'", "CREATE ROLE unheard");
            assertThatThrownBy(() -> Following.rows(freshet, "GRANT SELECT ON unheard.tiers TO unheard"))
                    .hasMessageContaining("does not exist");
            Following.rows(freshet, "GRANT SELECT ON ALL TABLES IN SCHEMA unheard TO unheard");
            assertWaits(
                    freshet, "CREATE MATERIALIZED VIEW unheard_low AS SELECT id FROM unheard_tiers WHERE tier = 'low'");

            servers.primary().stop("fast");
            assertWaits(freshet, create);
            Following.rows(freshet, "REVOKE SELECT ON unheard.prices FROM unheard");
            servers.primary().startAgain();
            servers.standby().execute("postgres", "SELECT pg_wal_replay_resume()");
            assertThat(Following.rows(freshet, create, "TABLE unheard_prices")).containsExactly("1");
            assertThat(Following.rows(freshet, mayRead)).containsExactly("archive");
        }
    }

    @Test
    void aLabelInAPlainViewOrAFunctionKeepsItsValueThroughRenamingsAndResyncs() throws Exception {
        try (Following database = Following.start(
                        "relabeled",
                        Following.shared(1),
                        "CREATE TYPE e AS ENUM ('lo', 'hi'); CREATE TABLE t (id int PRIMARY KEY, m e)",
                        "INSERT INTO t VALUES (1, 'lo'), (2, 'hi')");
                Connection freshet = Following.freshet().connect(1)) {
            Following.rows(
                    freshet,
                    "SET statement_timeout = '2min'",
                    "TABLE relabeled.t",
                    "CREATE SCHEMA labels",
                    "SET search_path = labels",
                    "CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (SELECT id FROM relabeled.t WHERE m = 'lo')",
                    "CREATE MATERIALIZED VIEW of_f AS SELECT f()",
                    "CREATE MATERIALIZED VIEW base AS TABLE relabeled.t",
                    "CREATE MATERIALIZED VIEW stored AS SELECT id FROM relabeled.t WHERE m = 'lo'",
                    "CREATE VIEW of_base AS SELECT id FROM base WHERE m = 'lo'",
                    "CREATE VIEW of_table AS SELECT id FROM relabeled.t WHERE m = 'lo'",
                    "CREATE VIEW of_cast AS SELECT 'lo'::relabeled.e AS m");
            for (String step : List.of("resync", "rename", "resync", "rename")) {
                if (step.equals("rename")) {
                    database.write("ALTER TYPE e RENAME VALUE 'lo' TO 'x'; ALTER TYPE e RENAME VALUE 'hi' TO 'lo';"
                            + " ALTER TYPE e RENAME VALUE 'x' TO 'hi'");
                } else {
                    long snapshots = database.snapshots();
                    Following.rows(freshet, "ALTER SOURCE relabeled RESYNC");
                    TestCluster.await("relabeled takes a new snapshot", () -> database.snapshots() > snapshots);
                }
                for (String query : List.of(
                        "SELECT f()",
                        "TABLE of_f",
                        "TABLE of_base",
                        "TABLE stored",
                        "TABLE of_table",
                        "SELECT id FROM relabeled.t JOIN of_cast USING (m)")) {
                    assertThat(Following.rows(freshet, query))
                            .as(query + " after " + step)
                            .containsExactly("1");
                }
            }
            Following.rows(freshet, "DROP SCHEMA labels CASCADE");
        }
    }

    private static void assertWaits(Connection freshet, String statement) throws SQLException {
        assertThatThrownBy(() -> Following.rows(freshet, "SET statement_timeout = '2s'", statement))
                .hasMessageContaining("statement timeout");
        Following.rows(freshet, "SET statement_timeout = '2min'");
    }
}
