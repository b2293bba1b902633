package io.freshet.e2e.mysql;

import static io.freshet.e2e.mysql.Shop.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.bench.wire.Endpoint;
import io.freshet.e2e.TestCluster;
import io.freshet.servers.MysqlServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables with awkward keys and rows, and what becomes of tables and their grants at DDL. */
class MysqlTablesTest {
    private static final int ROWS = 40_000;
    private static final String SMALL =
            "CREATE TABLE %1$s (id int PRIMARY KEY, v text); INSERT INTO %1$s VALUES (1, '%1$s')";

    private static Pair servers;
    private static int sources;

    @BeforeAll
    static void start() {
        servers = Pair.of(8, 9);
    }

    @AfterAll
    static void stop() {
        servers.close();
    }

    @BeforeEach
    void renew() {
        servers.renew();
    }

    @ParameterizedTest
    @ValueSource(strings = {"note(8), id", "kind, id DESC", "flags, year, bits, day, id", "note(8), id, hidden"})
    void aCopyHasEveryRowUnderAnyKey(String key) {
        try (Shop shop = new Shop("keyed" + sources++, servers.first())) {
            servers.second().rows("STOP REPLICA");
            shop.write("SET sql_mode = '', cte_max_recursion_depth = " + ROWS, """
                    CREATE TABLE t (id int, note text, kind enum('van', 'ship'), flags set('a', 'b'), year year, bits bit(9), day date,
                      exact float, hidden int INVISIBLE, PRIMARY KEY (%s))""".formatted(key), """
                    INSERT INTO t (id, note, kind, flags, year, bits, day, exact, hidden)
                    WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < %d)
                    SELECT i, concat(elt(1 + crc32(i) %% 2, 'Straße ', 'Strasse '), 100 + crc32(-i) %% 900), i %% 3, i %% 4, i %% 5, i %% 300,
                      elt(1 + i %% 3, '0000-00-00', '2020-00-01', '2020-01-01'), 1000000 + i, -i FROM s""".formatted(ROWS));
            long before = rowsRead(shop);
            assertThat(shop.follow().read("SELECT count(*) FROM $.t WHERE exact = 1000000 + id AND hidden = -id"))
                    .containsExactly("" + ROWS);
            if (!key.contains("hidden")) {
                assertThat(rowsRead(shop) - before).isLessThan(3L * ROWS);
            }
        }
    }

    @Test
    void onlyTheValuesThatDoNotFitInARowFail() {
        try (Shop shop = new Shop("wide", servers.first())) {
            servers.second().rows("STOP REPLICA");
            shop.write(
                    "CREATE TABLE t (id int PRIMARY KEY, a longblob, b longblob, c longblob, l longtext CHARSET latin1, j json, n int)",
                    "INSERT INTO t (id, a, b, c, n) SELECT 1, x, x, x, 1 FROM (SELECT repeat('a', 14000000) x) s");
            shop.follow().assertSame("SELECT id, n, length(a) FROM $.t");
            shop.write(
                    "INSERT INTO t (id, l, n) VALUES (2, repeat(_latin1 X'80', 6000000), 2)",
                    "INSERT INTO t (id, j, n) VALUES (3, json_array(repeat(char(1 USING utf8mb4), 3000000)), 3)");
            shop.assertSame("SELECT id, n FROM $.t");
            for (String value : List.of("length(b)", "length(l)", "j IS NULL")) {
                assertThatThrownBy(() -> shop.read("SELECT " + value + " FROM $.t"), value)
                        .hasMessageStartingWith("54000");
            }
        }
    }

    @Test
    void aShapeThatChangedUnseenIsFoundAtTheNextStatement() {
        try (Shop shop = new Shop("unseen", servers.first())) {
            shop.write(
                    "CREATE TABLE t (id int PRIMARY KEY, state enum('idle', 'moving')); INSERT INTO t VALUES (1, 'idle')");
            shop.follow().assertSame("SELECT id, state FROM $.t");
            shop.write("SET sql_log_bin = 0; ALTER TABLE t MODIFY state enum('moving', 'idle')");
            shop.write("ANALYZE TABLE t", "INSERT INTO t VALUES (2, 'idle')");
            shop.assertSame("SELECT id, state FROM $.t");
        }
    }

    @Test
    void aQueryThatWasNeverPreparedOutlivesANewLabel() throws SQLException {
        Endpoint gateway = Shop.freshet().gateway(1);
        try (Shop shop = new Shop("labelled", servers.first());
                Connection session = DriverManager.getConnection(
                        "jdbc:postgresql://" + gateway + "/freshet?preferQueryMode=simple",
                        gateway.user(),
                        gateway.password())) {
            shop.write("CREATE TABLE t (id int PRIMARY KEY, state enum('idle')); INSERT INTO t VALUES (1, 'idle')");
            shop.follow().assertSame("SELECT id FROM $.t");
            // The query is planned while the DDL is held back.
            Runnable resume = shop.withholdLog();
            shop.write("ALTER TABLE t MODIFY state enum('idle', 'moving')");
            CompletableFuture<Void> resumed =
                    CompletableFuture.runAsync(resume, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));
            assertThat(Shop.rows(session, "SELECT id FROM labelled.t WHERE state = 'idle'"))
                    .containsExactly("1");
            resumed.join();
        }
    }

    @Test
    void aPromotedReplicaThatSkippedACommitBeforeTheSnapshotIsCopied() {
        MysqlServer replica = servers.second();
        try (Shop shop = new Shop("drifted", servers.first())) {
            shop.write(SMALL.formatted("t"));
            replica.catchUpWith(shop.primary);
            replica.rows("STOP REPLICA");
            String before = shop.primary.executed();
            String delete = shop.write(
                            "DELETE FROM t", "SELECT GTID_SUBTRACT(@@global.gtid_executed, '" + before + "')")
                    .getFirst();
            replica.rows("SET gtid_next = '" + delete + "'; BEGIN; COMMIT");
            replica.rows("START REPLICA");
            shop.write("INSERT INTO t VALUES (2, 'later')");
            replica.catchUpWith(shop.primary);
            shop.follow(replica).assertSame("SELECT id FROM $.t");
            promote(shop);
        }
    }

    @Test
    void aTriggerThatWasNeverThereCostsAPromotionNoCopy() {
        try (Shop shop = new Shop("triggerless", servers.first())) {
            shop.write(SMALL.formatted("t"));
            servers.second().catchUpWith(shop.primary);
            shop.follow(servers.second()).assertSame("SELECT id FROM $.t");
            shop.write("-- A migration.\ndrop trigger if exists audit", "/*!50032 DROP TRIGGER IF EXISTS audit */");
            shop.assertSame("SELECT id FROM $.t");
            servers.second().catchUpWith(shop.primary);
            promote(shop);
            assertThat(Shop.logged(".*Taking a snapshot of source triggerless .*"))
                    .hasSize(1);
        }
    }

    /** Whether the crash takes the row is up to InnoDB's timer, so here a write that is not logged stands in for that. */
    @Test
    void aTableIsCopiedIfItWasWrittenUnseenBeforeACrash() {
        try (Shop shop = new Shop("crashed", servers.first())) {
            shop.write(SMALL.formatted("t"), SMALL.formatted("idle"));
            shop.follow().assertSame("SELECT id FROM $.t");
            Runnable resume = shop.withholdLog();
            shop.write("INSERT INTO t VALUES (2, 'lost')", "SET sql_log_bin = 0; DELETE FROM t WHERE id = 2");
            shop.primary.kill();
            shop.primary.start();
            resume.run();
            shop.assertSame("SELECT id FROM $.t");
            assertThat(Shop.logged(".*Copying table idle of source crashed .*")).isEmpty();
        }
    }

    @Test
    void keysThatDifferOnlyByASetsEmptyMemberAreTwoRows() {
        try (Shop shop = new Shop("flagged", servers.first())) {
            String rows = "INSERT INTO t VALUES (%1$d, 0, 10), (%1$d, 1, 20), (%1$d, 2, 30), (%1$d, 3, 40)";
            shop.write(
                    "CREATE TABLE t (id int, flags set('', 'cold'), kg int, PRIMARY KEY (id, flags))",
                    rows.formatted(1));
            shop.follow().assertSame("SELECT id, flags, kg FROM $.t");
            run("CREATE MATERIALIZED VIEW flagged_v AS TABLE flagged.t");
            shop.write(rows.formatted(2), "DELETE FROM t WHERE id = 1 AND kg IN (20, 30)");
            shop.assertSame("SELECT id, flags, kg FROM $.t");
            assertThat(shop.read("TABLE flagged_v")).containsExactlyInAnyOrderElementsOf(shop.write("TABLE t"));
        }
    }

    private static void promote(Shop shop) {
        shop.primary.rows("SET GLOBAL read_only = ON");
        servers.second().promote();
        shop.primary = servers.second();
        shop.write("INSERT INTO t VALUES (9, 'new')");
        shop.assertSame("SELECT id FROM $.t");
    }

    @Test
    void ddlIsReadInItsClientsCharacterSet() {
        try (Shop shop = new Shop("spelt", servers.first())) {
            shop.write(SMALL.formatted("cafÃ©"), SMALL.formatted("café"));
            assertThat(shop.follow().read("TABLE $.\"cafÃ©\"")).hasSize(1);
            shop.write("SET NAMES latin1", "TRUNCATE `café`");
            assertThat(shop.read("TABLE $.\"cafÃ©\"")).isEmpty();
        }
    }

    @Test
    void aServerThatLeavesStatementsOutOfItsLogIsRefused() {
        try (MysqlServer server = MysqlServer.primary(8, "--binlog-do-db=shop");
                Shop shop = new Shop("partial", server)) {
            assertThatThrownBy(shop::follow).hasMessageContainingAll("55000", "binlog-do-db");
        }
    }

    @Test
    void cascadesThatAnOlderServerBeganLeaveTheirTableOut() {
        servers.first().rows("""
                USE shop; CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1), (2), (3);
                CREATE TABLE items (id int PRIMARY KEY, FOREIGN KEY (id) REFERENCES orders (id) ON DELETE CASCADE);
                INSERT INTO items TABLE orders""");
        servers.second().catchUpWith(servers.first());
        servers.second().rows("SET GLOBAL read_only = OFF");
        try (Shop shop = new Shop("cascading", servers.second())) {
            shop.follow().assertSame("SELECT id FROM $.items");
            shop.write("DELETE FROM orders WHERE id = 1");
            shop.assertSame("SELECT id FROM $.items");
            servers.first().rows("DELETE FROM shop.orders WHERE id = 2");
            servers.second().catchUpWith(servers.first());
            shop.assertSame("SELECT id FROM $.orders");
            assertThat(shop.status("left_out")).contains("items is left out");
        }
    }

    @Test
    void aGrantStaysWithItsTableUntilItIsReattached() {
        try (Shop shop = new Shop("granted", servers.first())) {
            shop.write(SMALL.formatted("notes"), SMALL.formatted("salaries"), SMALL.formatted("report"));
            shop.follow();
            run(
                    "CREATE ROLE clerk",
                    "GRANT SELECT ON granted.notes, granted.report TO clerk",
                    "CREATE MATERIALIZED VIEW clerks AS SELECT v FROM granted.notes",
                    "ALTER MATERIALIZED VIEW clerks OWNER TO clerk");
            shop.write("ALTER TABLE notes ADD n int; TRUNCATE report");
            resync(shop);
            assertThat(readAs("clerk", shop, "SELECT v FROM $.notes")).containsExactly("notes");
            assertThat(readAs("clerk", shop, "TABLE clerks")).containsExactly("notes");

            shop.write("RENAME TABLE notes TO old, salaries TO notes; DROP TABLE report");
            assertThat(shop.read("SELECT v FROM $.notes")).containsExactly("salaries");
            shop.write(SMALL.formatted("report"));
            assertThat(shop.read("SELECT v FROM $.report")).containsExactly("report");
            for (String query : List.of("TABLE $.notes", "TABLE $.report", "TABLE clerks")) {
                assertDenied("clerk", shop, query);
            }
            run("ALTER SOURCE granted REATTACH");
            assertThat(readAs("clerk", shop, "TABLE clerks")).containsExactly("salaries");
            assertThat(readAs("clerk", shop, "SELECT v FROM $.report")).containsExactly("report");

            // A stopped source takes none of this, and its next snapshot passes over it.
            shop.write("SET GLOBAL binlog_row_image = MINIMAL");
            shop.awaitStatus("state", "stopped");
            shop.write("RENAME TABLE notes TO next, old TO notes");
            run("ALTER SOURCE granted RESYNC");
            shop.write("SET GLOBAL binlog_row_image = FULL");
            assertThat(shop.read("SELECT v FROM $.notes")).containsExactly("notes");
            assertDenied("clerk", shop, "TABLE $.notes");
            assertThat(readAs("clerk", shop, "SELECT v FROM $.report")).containsExactly("report");
        }
    }

    @Test
    void aDefaultPrivilegeThatWasRevokedDoesNotComeBackByRenaming() {
        try (Shop shop = new Shop("revoked", servers.first())) {
            shop.follow().read("SELECT 1");
            run("CREATE ROLE analyst", "ALTER DEFAULT PRIVILEGES IN SCHEMA revoked GRANT SELECT ON TABLES TO analyst");
            shop.write(SMALL.formatted("salaries"), SMALL.formatted("next"));
            assertThat(readAs("analyst", shop, "SELECT v FROM $.next")).containsExactly("next");
            run("REVOKE SELECT ON revoked.salaries FROM analyst");

            shop.write("RENAME TABLE salaries TO old, next TO salaries", SMALL.formatted("news"));
            assertThat(readAs("analyst", shop, "SELECT v FROM $.news")).containsExactly("news");
            assertDenied("analyst", shop, "TABLE $.old");
            assertDenied("analyst", shop, "TABLE $.salaries");
            shop.write("DROP TABLE salaries", SMALL.formatted("salaries"));
            assertThat(shop.read("SELECT v FROM $.salaries")).containsExactly("salaries");
            assertDenied("analyst", shop, "TABLE $.salaries");
        }
    }

    private static void resync(Shop shop) {
        run("ALTER SOURCE " + shop.name + " RESYNC");
        TestCluster.await(
                "a new snapshot",
                () -> !Shop.logged(".*snapshot of source " + shop.name + " .*an operator asked.*")
                        .isEmpty());
    }

    private static List<String> readAs(String role, Shop shop, String query) {
        return run(shop.awaiting(), "SET ROLE " + role, query.replace("$.", shop.name + "."));
    }

    private static void assertDenied(String role, Shop shop, String query) {
        assertThatThrownBy(() -> readAs(role, shop, query), query).hasMessageStartingWith("42501");
    }

    private static long rowsRead(Shop shop) {
        return Long.parseLong(shop.write("SHOW GLOBAL STATUS LIKE 'Innodb_rows_read'")
                .getFirst()
                .split("\\|", -1)[1]);
    }
}
