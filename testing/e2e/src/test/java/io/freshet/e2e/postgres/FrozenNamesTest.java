package io.freshet.e2e.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Names keep their meanings while views are frozen. A lock on the table {@code gate} keeps its copy from ending. */
class FrozenNamesTest {
    private static final PostgresCluster SERVERS = new PostgresCluster();

    private static final String SWAP_LABELS =
            "ALTER TYPE e RENAME VALUE 'lo' TO 'x'; ALTER TYPE e RENAME VALUE 'hi' TO 'lo';"
                    + " ALTER TYPE e RENAME VALUE 'x' TO 'hi'";
    private static final String SWAP_COLUMNS =
            "ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b";

    @AfterAll
    static void stopServers() {
        SERVERS.close();
    }

    @ParameterizedTest
    @CsvSource({
        "frozen_a, labels resync",
        "frozen_b, labels columns resync",
        "frozen_c, columns labels resync",
        "frozen_d, labels labels labels resync",
        "frozen_e, labels columns labels resync",
        "frozen_f, labels columns"
    })
    void everyDefinitionKeepsItsColumnsAndLabels(String name, String steps) throws SQLException {
        try (Following database = follow(name);
                Connection gate = database.connect(database.primary);
                Connection freshet = session(name)) {
            Following.rows(
                    freshet,
                    "CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (SELECT a FROM " + name + ".t WHERE m = 'lo')",
                    "CREATE MATERIALIZED VIEW of_f AS SELECT f() FROM " + name + ".gate",
                    "CREATE MATERIALIZED VIEW stored AS SELECT a FROM " + name + ".t, " + name + ".gate WHERE m = 'lo'",
                    "CREATE MATERIALIZED VIEW over_base AS SELECT a FROM base WHERE m = 'lo'",
                    "CREATE VIEW of_base AS SELECT a FROM base WHERE m = 'lo'",
                    "CREATE VIEW of_table AS SELECT a FROM " + name + ".t WHERE m = 'lo'",
                    "CREATE VIEW of_cast AS SELECT 'lo'::" + name + ".e AS m");
            Following.rows(gate, "BEGIN", "LOCK gate");
            for (String step : steps.split(" ", -1)) {
                if (step.equals("resync")) {
                    resync(database);
                } else {
                    database.write(step.equals("labels") ? SWAP_LABELS : SWAP_COLUMNS);
                    database.read("TABLE " + name + ".t");
                }
            }
            Following.rows(gate, "COMMIT");
            assertAllRead(database, freshet, 11);

            // What has been carried over must last.
            database.write(SWAP_LABELS, SWAP_COLUMNS);
            assertAllRead(database, freshet, 12);
            resync(database);
            assertAllRead(database, freshet, 13);
            Following.rows(freshet, "DROP SCHEMA " + name + "_views CASCADE");
        }
    }

    @Test
    void aNewDefinitionWaitsForTheLabelsThatAFrozenViewIsAboutToHave() throws SQLException {
        try (Following database = follow("thawed");
                Connection gate = database.connect(database.primary);
                Connection freshet = session("thawed")) {
            List<String> creations = List.of(
                    "CREATE MATERIALIZED VIEW stored AS SELECT a FROM base WHERE m = 'lo'",
                    "CREATE VIEW plain AS SELECT a FROM base WHERE m = 'lo'",
                    "CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN (SELECT a FROM base WHERE m = 'lo')");
            Following.rows(gate, "BEGIN", "LOCK gate");
            database.write(SWAP_LABELS);
            database.read("TABLE thawed.t");

            for (String creation : creations) {
                assertThatThrownBy(() -> Following.rows(freshet, "SET statement_timeout = '1s'", creation))
                        .hasMessageContaining("statement timeout");
            }
            Following.rows(gate, "COMMIT");
            Following.rows(freshet, "SET statement_timeout = '2min'");
            for (String creation : creations) {
                Following.rows(freshet, creation);
            }

            for (String query : List.of("TABLE stored", "TABLE plain", "SELECT f()")) {
                assertThat(Following.rows(freshet, query)).as(query).containsExactly("20");
            }
            Following.rows(freshet, "DROP SCHEMA thawed_views CASCADE");
        }
    }

    private static Following follow(String name) {
        Following database = Following.prepare(
                name,
                SERVERS,
                "CREATE TYPE e AS ENUM ('lo', 'hi'); CREATE TABLE t (id int PRIMARY KEY, m e, a int, b int)",
                "INSERT INTO t VALUES (1, 'lo', 10, -10), (2, 'hi', 20, -20)",
                "CREATE TABLE gate (g int PRIMARY KEY, label e); INSERT INTO gate VALUES (1, 'lo')");
        Following.run(SERVERS.createSourceOnPrimary(name));
        return database;
    }

    private static Connection session(String name) throws SQLException {
        Connection freshet = Following.freshet().connect(1);
        Following.rows(
                freshet,
                "SET statement_timeout = '2min'",
                "TABLE " + name + ".t",
                "CREATE SCHEMA " + name + "_views",
                "SET search_path = " + name + "_views",
                "CREATE MATERIALIZED VIEW base AS SELECT m, a, b FROM " + name + ".t, " + name + ".gate");
        return freshet;
    }

    private static void resync(Following database) {
        long snapshots = database.snapshots();
        Following.run("ALTER SOURCE " + database.name + " RESYNC");
        TestCluster.await(database.name + " takes a new snapshot", () -> database.snapshots() > snapshots);
    }

    /** Gives the first row's positive column a new value, which only a definition that has gone on can show. */
    private static void assertAllRead(Following database, Connection freshet, int value) throws SQLException {
        database.write(
                "UPDATE t SET a = CASE WHEN a > 0 THEN %1$d ELSE a END, b = CASE WHEN b > 0 THEN %1$d ELSE b END WHERE id = 1"
                        .formatted(value));
        Following.rows(freshet, "SET freshet.min_frontier = '" + database.positionAfterCommits() + "'");
        for (String query : List.of(
                "TABLE stored",
                "TABLE over_base",
                "TABLE of_f",
                "SELECT f()",
                "TABLE of_base",
                "TABLE of_table",
                "SELECT greatest(a, b) FROM " + database.name + ".t JOIN of_cast USING (m)")) {
            assertThat(Following.rows(freshet, query)).as(query).containsExactly("" + value);
        }
    }
}
