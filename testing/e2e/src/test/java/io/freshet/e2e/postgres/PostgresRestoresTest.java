package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With no slot to prove it, a server is still followed only if it has the history that the views have shown. */
class PostgresRestoresTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    private static final String ALL = "SELECT * FROM $.t";
    private static final String DROP_SLOT =
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE database IS NOT NULL";

    /** The copy is older than the source, so it has no slot, and its log passes the old head before Freshet sees it. */
    @ParameterizedTest
    @ValueSource(strings = {"kept_log", "recycled_log", "only_snapshot"})
    void aRestoreThatLosesTheSlotTooStopsTheSourceUntilAnOperatorAcceptsIt(String name) throws SQLException {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = alone(name, servers)) {
            PostgresServer server = servers.primary();
            server.stop("fast");
            server.saveFiles();
            server.startAgain();
            source.write("INSERT INTO t VALUES (2)");
            follow(source);
            if (!name.equals("only_snapshot")) {
                insertAndCheck(source, 3);
            }
            List<String> shown = run("TABLE " + name + "_v");

            servers.cut();
            server.stop("immediate");
            server.restoreFiles();
            server.startAgain();
            source.write("INSERT INTO t VALUES (10)", "INSERT INTO t VALUES (11)", "SELECT pg_switch_wal()");
            if (name.equals("recycled_log")) {
                recycleLog(source);
            }
            servers.heal();
            source.awaitStatus("waiting_for", name.equals("kept_log") ? "erased commits" : "may have been restored");
            assertThat(source.status("state")).isEqualTo("stopped");
            assertThat(source.snapshots()).isOne();
            assertThat(run("TABLE " + name + "_v")).isEqualTo(shown);
            // The server has given that position to another commit.
            assertThatThrownBy(() -> run(
                            "SET statement_timeout = '300ms'",
                            "SET freshet.min_frontier = '" + name + ":" + (Long.parseLong(source.status("head")) - 1000)
                                    + "'",
                            "TABLE " + name + "_v"))
                    .hasMessageStartingWith("57014");
            try (Connection unasked = Following.freshet().connect(2)) {
                assertThatThrownBy(() -> Following.rows(
                                unasked,
                                "SET statement_timeout = '1s'",
                                "SET freshet.min_frontier = '%s:%d'"
                                        .formatted(name, Long.parseLong(source.status("head")) - 1000),
                                "TABLE " + name + "_v"))
                        .hasMessageContaining("statement timeout");
            }

            run("ALTER SOURCE " + name + " RESYNC");
            insertAndCheck(source, 12);
        }
    }

    @Test
    void aLostSlotCostsOnlyASnapshotIfTheServerCantHaveBeenRestored() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = alone("unrestored", servers)) {
            PostgresServer server = servers.primary();
            follow(source);
            insertAndCheck(source, 2);

            // Its log files have the last commit.
            servers.cut();
            server.stop("immediate");
            server.startAgain();
            source.write(DROP_SLOT);
            servers.heal();
            insertAndCheck(source, 3);
            insertAndCheck(source, 4);

            // They don't, but a session with it has lasted all along.
            source.write("ALTER ROLE freshet NOLOGIN");
            source.write("""
                    DO $$ BEGIN
                      WHILE EXISTS (SELECT FROM pg_replication_slots) LOOP
                        BEGIN
                          PERFORM pg_terminate_backend(active_pid), pg_drop_replication_slot(slot_name) FROM pg_replication_slots;
                        EXCEPTION WHEN object_in_use THEN END;
                      END LOOP;
                    END $$""");
            recycleLog(source);
            source.write("ALTER ROLE freshet LOGIN");
            insertAndCheck(source, 5);
            assertThat(source.snapshots()).isEqualTo(3);

            // None has. It has the same start time, but so has a machine that is restored with its memory.
            servers.cut();
            source.write(
                    "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE usename = 'freshet'",
                    DROP_SLOT);
            recycleLog(source);
            servers.heal();
            source.awaitStatus("waiting_for", "may have been restored");
            assertThat(source.status("state")).isEqualTo("stopped");
            run("ALTER SOURCE unrestored RESYNC");
            insertAndCheck(source, 6);
        }
    }

    @Test
    void aPrimaryThatIsRestoredBehindItsStandbyStopsTheSource() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("stranded", servers, TABLE)) {
            PostgresServer server = servers.primary();
            source.createView("stranded_v", ALL);
            insertAndCheck(source, 2);
            server.stop("fast");
            server.saveFiles();
            server.startAgain();
            insertAndCheck(source, 3);

            servers.relay(server).cut();
            server.stop("immediate");
            servers.standby().set("primary_conninfo", "");
            server.restoreFiles();
            server.startAgain();
            source.write("INSERT INTO t VALUES (10)", "SELECT pg_switch_wal()");
            servers.heal();
            source.awaitStatus("waiting_for", "erased commits");
            assertThat(run("TABLE stranded_v")).containsExactly("1", "2", "3");
        }
    }

    private static Following alone(String name, PostgresCluster servers) {
        Following source = Following.prepare(name, servers, TABLE);
        servers.standby().stop("immediate");
        servers.primary().await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)");
        source.write("SELECT pg_drop_replication_slot('" + PostgresCluster.STANDBY + "')");
        return source;
    }

    private static void follow(Following source) {
        run(source.servers.createSourceOnPrimary(source.name));
        source.createView(source.name + "_v", ALL);
        source.assertSame(source.name + "_v", ALL);
    }

    private static void insertAndCheck(Following source, int id) {
        source.write("INSERT INTO t VALUES (" + id + ")");
        source.assertSame(source.name + "_v", ALL);
    }

    private static void recycleLog(Following source) {
        source.write("SELECT pg_switch_wal()", "CHECKPOINT", "SELECT pg_switch_wal()", "CHECKPOINT");
    }
}
