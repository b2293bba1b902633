package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.Relay;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Changes that the stream gives in part, late or not at all. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class PostgresChangesTest {
    private static final String ALL = "SELECT * FROM $.t";
    private static final Following FREEING = Following.start(
            "freeing",
            Following.shared(1),
            "CREATE TABLE t (id int PRIMARY KEY); CREATE TABLE gone (id int PRIMARY KEY)");

    /** A copy is freed half a minute after its last use, so the other tests run meanwhile. */
    @BeforeAll
    static void dropATableWhoseViewSharedAGroup() {
        run(
                "CREATE MATERIALIZED VIEW freeing_v AS TABLE freeing.t; CREATE MATERIALIZED VIEW freeing_gone AS TABLE freeing.gone");
        FREEING.assertSame("freeing_gone", "TABLE gone");
        TestCluster.await(
                "the views are settled",
                () -> run("SELECT bool_and(settled) FROM freshet.views WHERE name LIKE 'freeing%'")
                        .equals(List.of("t")));
        run("DROP MATERIALIZED VIEW freeing_gone");
        FREEING.write("DROP TABLE gone");
    }

    @AfterAll
    static void dropItsSource() {
        FREEING.close();
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void aViewGoesOnAfterTheTableOfADroppedNeighbourIsFreed() {
        TestCluster.await(
                "the copy is freed",
                () -> Following.logs().anyMatch(line -> line.contains("Freeing an unused copy of source freeing")));
        FREEING.write("INSERT INTO t VALUES (1)");
        FREEING.assertSame("freeing_v", ALL);
    }

    /** The server spills a row's out-of-line values, and a stream of the open transaction would then not hear of the rollback. */
    @Test
    void aSavepointThatWasSpilledAndRolledBackLeavesNothing() throws SQLException {
        String ids = "SELECT id FROM $.t";
        try (Following source = Following.start(
                        "undone",
                        Following.shared(1),
                        "CREATE TABLE t (id int PRIMARY KEY, body text STORAGE EXTERNAL)");
                Connection open = source.connect(source.primary)) {
            source.createView("undone_v", ids);
            source.assertSame("undone_v", ids);
            Following.rows(
                    open,
                    "BEGIN",
                    "INSERT INTO t VALUES (0, 'kept')",
                    "SAVEPOINT attempt",
                    "INSERT INTO t VALUES (1, repeat('x', 10000000))");
            source.assertSame("undone_v", ids);
            Following.rows(open, "ROLLBACK TO attempt", "COMMIT");
            assertThat(source.read("TABLE undone_v")).containsExactly("0");
        }
    }

    @Test
    void aViewOfWholeRowsHasTheirColumnsAtEveryFrontier() {
        String documents = "SELECT to_jsonb(t) FROM $.t";
        try (Following source =
                Following.start("documents", Following.shared(1), "CREATE TABLE t (id int PRIMARY KEY)")) {
            source.createView("documents_v", documents);
            source.assertSame("documents_v", documents);
            for (String change : List.of(
                    "ALTER TABLE t ADD n int; INSERT INTO t VALUES (1, 7)",
                    "ALTER TABLE t RENAME n TO m",
                    "ALTER TABLE t ADD k int DEFAULT 3",
                    "ALTER TABLE t DROP m")) {
                source.write(change);
                source.assertSame("documents_v", documents);
            }
        }
    }

    @Test
    void theLimitOnARowCountsTheValuesThatAnUpdateLeavesAlone() {
        String narrow = "SELECT length(a) AS a, length(b) AS b, n FROM $.t";
        try (Following source = Following.start(
                "growing",
                Following.shared(1),
                "CREATE TABLE t (id int PRIMARY KEY, a text, b text, c text, n int); INSERT INTO t (id) VALUES (1)")) {
            source.createView("growing_v", narrow);
            source.assertSame("growing_v", narrow);
            for (String column : List.of("a", "b", "c")) {
                source.write("UPDATE t SET " + column + " = repeat('x', 6000000), n = 1");
            }
            source.assertSame("growing_v", narrow);
            assertThatThrownBy(() -> source.read("SELECT length(c) FROM growing.t"))
                    .hasMessageContainingAll("54000", "growing.t.c has a value that makes its row bigger");
            source.write("UPDATE t SET n = 2");
            source.assertSame("growing_v", narrow);
            assertThat(source.copies()).isEmpty();
            source.write("UPDATE t SET a = 'short'");
            assertThat(source.read("SELECT length(c) FROM growing.t")).containsExactly("6000000");

            source.write("UPDATE t SET c = repeat('x', 12000000)");
            assertThatThrownBy(() -> source.read("SELECT length(c) FROM growing.t"))
                    .hasMessageContaining("54000");
            source.write("UPDATE t SET c = 'short'");
            assertThat(source.read("SELECT c FROM growing.t")).containsExactly("short");
        }
    }

    @Test
    void aReadOfATableWaitsForItsLeastFrontierHoweverLongTheSourceIsSilent() {
        PostgresCluster servers = Following.shared(1);
        Relay relay = servers.relay(servers.primary());
        try (Following source = Following.prepare("silent", servers, "CREATE TABLE t (id int PRIMARY KEY)")) {
            run(servers.createSourceOnPrimary("silent"));
            assertThat(source.read("TABLE silent.t")).isEmpty();
            relay.cut();
            source.write("INSERT INTO t VALUES (1)");
            var told = CompletableFuture.supplyAsync(() -> source.read("TABLE silent.t"));

            for (int i = 0; i < 2; i++) {
                assertThatThrownBy(() -> run("TABLE silent.t")).hasMessageContaining("57P03");
            }
            relay.heal();

            assertThat(told.join()).containsExactly("1");
        } finally {
            relay.heal();
        }
    }

    @Test
    void aChangeThatCannotBeSentStopsTheSourceUntilItIsResynced() {
        try (Following source = Following.prepare(
                "unsent",
                Following.shared(1),
                "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)",
                "DROP PUBLICATION freshet; CREATE PUBLICATION freshet FOR TABLE t WHERE (100 / id > 1)")) {
            run(source.servers.createSourceOnPrimary("unsent"));
            source.createView("unsent_v", ALL);
            source.assertSame("unsent_v", ALL);
            source.write("INSERT INTO t VALUES (3)");
            TestCluster.await(
                    "the last commit is taken", () -> run("TABLE unsent_v").contains("3"));
            source.write("INSERT INTO t VALUES (0)", "DELETE FROM t WHERE id = 0");
            source.awaitStatus("waiting_for", "can't send a change");
            LongSupplier streams = () -> Following.logs()
                    .filter(line -> line.contains("Decoding source unsent "))
                    .count();
            long before = streams.getAsLong();
            for (int i = 0; i < 30; i++) {
                assertThat(source.status("state")).isEqualTo("stopped");
            }
            assertThat(streams.getAsLong()).isEqualTo(before).isLessThan(3 + source.changesOfLeader());
            source.write("INSERT INTO t VALUES (2)");
            run("ALTER SOURCE unsent RESYNC");
            source.assertSame("unsent_v", ALL);
        }
    }

    @Test
    void aTableCanBeAttachedToAnotherWhileBothHaveTheHold() {
        try (Following source = Following.start(
                "attaching",
                Following.shared(1),
                "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY RANGE (id)",
                "CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")) {
            source.createView("attaching_v", ALL);
            run("ALTER SOURCE attaching INSTALL HOLD USING '" + source.primary.url("attaching") + "'");
            source.write("ALTER TABLE t ATTACH PARTITION later DEFAULT", "INSERT INTO t VALUES (2)");
            source.assertSame("attaching_v", ALL);
            run("ALTER SOURCE attaching REMOVE HOLD");
            assertThat(source.query(source.primary, "SELECT tgname FROM pg_trigger"))
                    .isEmpty();
        }
    }

    @Test
    void ddlDuringASnapshotWaitsNoLongerThanTheCopying() {
        String table =
                "CREATE TABLE %1$s (id int PRIMARY KEY, pad text); INSERT INTO %1$s SELECT i, repeat('x', 1000) FROM generate_series(1, 35000) i";
        String totals = "SELECT count(*), count(note) AS notes FROM $.second";
        PostgresCluster servers = Following.shared(1);
        Relay relay = servers.relay(servers.primary());
        try (Following source =
                Following.prepare("queued", servers, table.formatted("first"), table.formatted("second"))) {
            relay.setDelay(Duration.ofMillis(10));
            run(servers.createSourceOnPrimary("queued"));
            TestCluster.await(
                    "the snapshot has locked its tables",
                    () -> source.status("state").equals("streaming")
                            || !source.query(source.primary, "SELECT FROM pg_locks WHERE relation = 'second'::regclass")
                                    .isEmpty());
            source.write("SET lock_timeout = '1min'", "ALTER TABLE second ADD note text DEFAULT 'n'");
            source.awaitStatus("state", "streaming");
            source.read("SELECT count(*) FROM queued.second");
            source.assertSame("(" + totals.replace("$", "queued") + ") totals", totals);
        } finally {
            relay.setDelay(Duration.ZERO);
        }
    }
}
