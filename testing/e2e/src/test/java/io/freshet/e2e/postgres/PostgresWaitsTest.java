package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a source, or a read of it, must wait for, and what it need not. */
class PostgresWaitsTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)";
    private static final String ALL = "SELECT * FROM $.t";

    @Test
    void aLoadIntoANewPartitionHoldsNoViewUp() throws SQLException {
        try (Following source = Following.prepare(
                        "loading",
                        Following.shared(0),
                        "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id)",
                        "CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1)");
                Connection job = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary("loading"));
            source.createView("loading_v", ALL);
            source.assertSame("loading_v", ALL);
            Following.rows(
                    job,
                    "BEGIN; CREATE TABLE t2 PARTITION OF t FOR VALUES IN (2); COMMIT; BEGIN; INSERT INTO t VALUES (2)");
            source.write("INSERT INTO t VALUES (1)");
            source.assertSame("loading_v", ALL);
            Following.rows(job, "COMMIT");
            source.assertSame("loading_v", ALL);
        }
    }

    /** Its chunks grow over the rows that the filter turns down at once. The server then ends one, in the midst of its rows. */
    @Test
    void aChunkThatTurnsOutSlowIsEndedAndMadeSmaller() {
        try (Following source = Following.prepare(
                "dear",
                Following.shared(1),
                "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 400000)",
                "DROP PUBLICATION freshet",
                "CREATE PUBLICATION freshet FOR TABLE t WHERE (CASE WHEN id > 375000 THEN md5(repeat('x', 100000 + id % 2)) <> '' AND id % 1000 = 0 END)")) {
            run(source.servers.createSourceOnPrimary("dear"));
            assertThat(source.read("SELECT count(*) FROM dear.t")).containsExactly("25");
            assertThat(Following.logs().filter(line -> line.contains("Copying dear.t ")))
                    .as("setbacks")
                    .isEmpty();
        }
    }

    @Test
    void aReadWaitsForALabelThatHasJustBeenAdded() {
        try (Following source = Following.start(
                "newlabel",
                Following.shared(2),
                "CREATE TYPE step AS ENUM ('first'); CREATE TABLE t (id int PRIMARY KEY, s step)")) {
            source.createView("newlabel_v", ALL);
            for (int id = 0; id < 6; id++) {
                source.assertSame("newlabel_v", ALL);
                source.write(
                        "ALTER TYPE step ADD VALUE 's" + id + "'",
                        "INSERT INTO t VALUES (%1$d, 's%1$d')".formatted(id));
                assertThat(source.read("SELECT id FROM %s WHERE s = 's%d'"
                                .formatted(id % 2 == 0 ? "newlabel_v" : "newlabel.t", id)))
                        .containsExactly(Integer.toString(id));
            }
            assertThatThrownBy(() -> source.read("SELECT FROM newlabel_v WHERE s = 'never'"))
                    .hasMessageStartingWith("22P02");
        }
    }

    @Test
    void thePositionOfAnAsynchronousCommitReadsItEvenAtAPagesHeader() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.start("unflushed", servers, TABLE)) {
            source.createView("unflushed_v", ALL);
            source.assertSame("unflushed_v", ALL);
            source.write("SET synchronous_commit = off", "INSERT INTO t VALUES (2)", "SELECT pg_switch_wal()");
            String position = source.query(source.primary, "SELECT pg_current_wal_insert_lsn() - '0/0'")
                    .getFirst();
            assertThat(run(
                            "SET statement_timeout = '10s'",
                            "SET freshet.min_frontier = 'unflushed:" + position + "'",
                            "TABLE unflushed_v"))
                    .containsExactly("1", "2");
        }
    }

    @Test
    void aPromotionThatLosesOnlyAnOpenTransactionsLogNeedsNoOperator() throws SQLException {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare("shortened", servers, TABLE)) {
            PostgresServer heir = servers.addStandby("heir");
            run(servers.createSource("shortened")
                    .replace("publication '", "standby '" + servers.url(heir, "shortened") + "', publication '"));
            source.createView("shortened_v", ALL);
            source.assertSame("shortened_v", ALL);
            // Either may be decoded, and a server that has restarted proves its history by its slot.
            for (PostgresServer standby : List.of(heir, servers.standby())) {
                standby.await("EXISTS (SELECT FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL)");
            }
            heir.await("pg_last_wal_replay_lsn() - '0/0' >= " + source.status("head"));
            heir.stop("fast");
            try (Connection open = source.connect(source.primary)) {
                Following.rows(open, "BEGIN", "INSERT INTO t SELECT generate_series(100, 50000)");
                source.assertSame("shortened_v", ALL);
                source.primary.stop("immediate");
            }
            heir.startAgain();
            heir.promote();
            source.primary = heir;
            source.write("INSERT INTO t VALUES (2)");
            TestCluster.await("the row is there", () -> run("TABLE shortened_v").contains("2"));
        }
    }

    @Test
    void aSlotOnAnotherClusterGoesAndAHoldThatMayBeLeftIsNamed() throws SQLException {
        try (PostgresCluster before = new PostgresCluster();
                PostgresCluster after = PostgresCluster.withSystemId(7);
                Following source = Following.prepare("upgraded", before, TABLE);
                Connection freshet = Following.freshet().connect(1);
                Statement drop = freshet.createStatement()) {
            run(before.createSourceOnPrimary("upgraded"));
            source.read("TABLE upgraded.t");
            assertThatThrownBy(() -> run("ALTER SOURCE upgraded REMOVE HOLD USING '"
                            + before.primary().url("postgres") + "'"))
                    .hasMessageStartingWith("22023");
            String slot = source.query(
                            source.primary,
                            "SELECT slot_name FROM pg_replication_slots WHERE database = 'upgraded' AND NOT temporary")
                    .getFirst();
            Following.prepare(
                    "upgraded", after, TABLE, "SELECT pg_create_logical_replication_slot('" + slot + "', 'pgoutput')");
            run("ALTER SOURCE upgraded SET (primary '" + after.url(after.primary(), "upgraded") + "')");
            after.primary().await("NOT EXISTS (SELECT FROM pg_replication_slots WHERE database = 'upgraded')");

            after.primary().stop("fast");
            drop.execute("DROP SOURCE upgraded");
            assertThat((Iterable<Throwable>) drop.getWarnings())
                    .anyMatch(notice ->
                            String.valueOf(notice.getMessage()).contains("DROP SCHEMA IF EXISTS freshet_hold_"));
        }
    }
}
