package io.freshet.e2e.postgres;

import static io.freshet.e2e.postgres.Following.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.e2e.TestCluster;
import io.freshet.servers.PostgresCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** DDL that leaves a server looking as it would after something harmless. */
class PostgresEvidenceTest {
    private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t VALUES (1, 1)";
    private static final String REWRITE = "ALTER TABLE t ALTER n TYPE int USING n * 100";
    private static final String ALL = "SELECT * FROM $.t";

    @Test
    void aNewPartitionsDefaultIsNotThatOfOlderRows() {
        try (Following source = Following.start(
                "defaulted",
                Following.shared(2),
                "CREATE TABLE t (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t1 PARTITION OF t DEFAULT",
                "INSERT INTO t VALUES (1)")) {
            source.read("TABLE defaulted.t");
            source.write("""
                    ALTER TABLE t ADD n int; CREATE TABLE t2 (id int PRIMARY KEY); ALTER TABLE t2 ADD n int DEFAULT 5;
                    ALTER TABLE t ATTACH PARTITION t2 FOR VALUES IN (2)""");
            source.assertSame("defaulted.t", ALL);
        }
    }

    @Test
    void aMoveToAnotherTablespaceDoesNotPassARewriteForATruncate() {
        String move = "; ALTER TABLE t SET TABLESPACE %1$s; ALTER INDEX t_pkey SET TABLESPACE %1$s";
        String unlogged = "ALTER TABLE t SET UNLOGGED; UPDATE t SET n = n + 1; ALTER TABLE t SET LOGGED";
        String refill = "TRUNCATE t; INSERT INTO t VALUES (2, 2); ";
        String awayAndBack = move.formatted("other") + move.formatted("pg_default");
        try (PostgresCluster servers = new PostgresCluster("allow_in_place_tablespaces = on");
                Following source = Following.start("moved", servers, TABLE, "CREATE TABLESPACE other LOCATION ''")) {
            source.createView("moved_v", ALL);
            source.assertSame("moved_v", ALL);
            source.write(refill);
            source.assertSame("moved_v", ALL);
            // The second keeps the first's file, which was made a megabyte earlier, in another file of the log.
            source.write(refill + "SELECT pg_switch_wal(); " + Following.FILL_LOG + "; " + refill);
            source.assertSame("moved_v", ALL);
            assertThat(source.copies()).isEmpty();
            for (String change : List.of(
                    unlogged + awayAndBack,
                    refill + REWRITE + awayAndBack,
                    refill + unlogged + awayAndBack,
                    refill + unlogged + move.formatted("other"))) {
                source.write(change);
                source.assertSame("moved_v", ALL);
            }
        }
    }

    @Test
    void theProofOfATruncateHoldsNoOtherTableUp() throws SQLException {
        String forEach = "DO $$ BEGIN FOR i IN 1..100 LOOP EXECUTE format('%s', 't' || i); END LOOP; END $$";
        try (PostgresCluster servers = new PostgresCluster("max_wal_senders = 6");
                Following source = Following.prepare(
                        "emptied", servers, TABLE, forEach.formatted("CREATE TABLE %I (id int PRIMARY KEY)"))) {
            run(servers.createSourceOnPrimary("emptied"));
            source.createView("emptied_v", ALL);
            source.assertSame("emptied_v", ALL);
            source.write("INSERT INTO t1 VALUES (1)", forEach.formatted("TRUNCATE %I"));
            assertThat(source.read("TABLE emptied.t1")).isEmpty();
            assertThat(source.copies()).isEmpty();

            List<Connection> senders = takeFreeSenders(source);
            try {
                source.write("TRUNCATE t1; INSERT INTO t1 VALUES (2); INSERT INTO t VALUES (2, 2)");
                assertThat(run(
                                "SET statement_timeout = '30s'",
                                "SET freshet.min_frontier = '" + source.positionAfterCommits() + "'",
                                "TABLE emptied_v"))
                        .containsExactly("1|1", "2|2");
            } finally {
                for (Connection sender : senders) {
                    sender.close();
                }
            }
            source.assertSame("emptied.t1", "TABLE t1");
        }
    }

    @Test
    void aCopyWaitsForAnOpenMigrationWithoutASender() throws SQLException {
        String exporting = "SELECT 1 FROM pg_replication_slots WHERE temporary AND database = 'migrating'";
        try (Following source = Following.prepare(
                        "migrating", Following.shared(2), TABLE, "CREATE TABLE m (id int PRIMARY KEY)");
                Connection migration = source.connect(source.primary)) {
            run(source.servers.createSourceOnPrimary("migrating"));
            source.createView("migrating_v", ALL);
            source.assertSame("migrating_v", ALL);
            source.primary.await("NOT EXISTS (" + exporting + ")");

            Following.rows(migration, "BEGIN", "ALTER TABLE m ADD n int");
            source.write("CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)");
            for (int round = 0; round < 5; round++) {
                source.write("UPDATE t SET n = n + 1");
                source.assertSame("migrating_v", ALL);
                assertThat(source.query(source.primary, exporting)).isEmpty();
            }
            Following.rows(migration, "COMMIT");
            source.assertSame("migrating.later", "TABLE later");
        }
    }

    @Test
    void aSourceGoesOnOnceItsRoleMayNotAskForTheSystemsIdentifier() {
        try (Following source = Following.start("unnamed", Following.shared(2), TABLE)) {
            source.createView("unnamed_v", ALL);
            source.assertSame("unnamed_v", ALL);
            source.write(
                    "REVOKE EXECUTE ON FUNCTION pg_control_system() FROM PUBLIC",
                    "SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity WHERE datname = 'unnamed' AND usename = 'freshet'",
                    "INSERT INTO t VALUES (2, 2)");
            source.assertSame("unnamed_v", ALL);

            assertThatThrownBy(() ->
                            run(source.servers.createSource("unnamed").replace("SOURCE unnamed", "SOURCE refused")))
                    .hasMessageStartingWith("55000")
                    .hasMessageContaining("run GRANT EXECUTE ON FUNCTION pg_control_system() TO freshet");
        }
    }

    /** The DDL comes between a catalog and the first snapshot, as after a restore. */
    @Test
    void noTwoTablesOrColumnsGetOneIdentity() {
        try (PostgresCluster servers = new PostgresCluster();
                Following source = Following.prepare(
                        "namesakes",
                        servers,
                        "CREATE TABLE t (id int PRIMARY KEY, s varchar(5)); INSERT INTO t VALUES (1, 'old')",
                        "CREATE TABLE c (id int PRIMARY KEY, s varchar(5), x int); INSERT INTO c VALUES (1, 'a', 1)",
                        "CREATE SCHEMA acme CREATE TABLE o (id int PRIMARY KEY)")) {
            // The first snapshot waits for the standby, and matches what CREATE SOURCE has found.
            servers.standby().execute("postgres", "SELECT pg_wal_replay_pause()");
            source.write("INSERT INTO t VALUES (0, 'old')");
            run(servers.createSource("namesakes"));
            servers.cut();
            source.write(
                    "ALTER TABLE t RENAME TO t_old; CREATE TABLE t (id int PRIMARY KEY, s varchar(5))",
                    "INSERT INTO t VALUES (2, 'new')",
                    "ALTER TABLE c RENAME x TO x_old; ALTER TABLE c ADD x int DEFAULT 2",
                    "DROP SCHEMA acme CASCADE; CREATE SCHEMA bolt CREATE TABLE o (id int PRIMARY KEY)");
            servers.standby().execute("postgres", "SELECT pg_wal_replay_resume()");
            source.awaitStandby();
            servers.heal();
            source.awaitStatus("state", "streaming");
            String both = "SELECT t.s, c.s AS cs, c.x FROM $.t, $.c";
            source.createView("namesakes_v", both);
            source.write("ALTER TABLE t ALTER s TYPE varchar(9); ALTER TABLE c ALTER s TYPE varchar(9)");
            source.assertSame("namesakes_v", both);
            assertThat(source.read("TABLE namesakes.bolt_o")).isEmpty();
        }
    }

    @Test
    void aPrimaryKeyThatIsNotTheIdentityDeterminesTheOtherColumnsWhileItLasts() {
        try (Following source = Following.start(
                "two_keys",
                Following.shared(2),
                "CREATE TABLE t (id int PRIMARY KEY, code text NOT NULL UNIQUE)",
                "ALTER TABLE t REPLICA IDENTITY USING INDEX t_code_key; INSERT INTO t VALUES (1, 'a')")) {
            String grouped = "SELECT id, code FROM $.t GROUP BY id";
            source.createView("two_keys_v", grouped);
            source.assertSame("two_keys_v", grouped);

            source.write("ALTER TABLE t DROP CONSTRAINT t_pkey", "INSERT INTO t VALUES (1, 'b')");
            assertThatThrownBy(() -> source.read("TABLE two_keys_v")).hasMessageStartingWith("55000");

            source.write("DELETE FROM t WHERE code = 'a'", "ALTER TABLE t ADD PRIMARY KEY (id)");
            TestCluster.await(
                    "the view recovers",
                    () -> run("SELECT waiting_for FROM freshet.views WHERE name = 'two_keys_v'")
                            .equals(List.of("null")));
            source.assertSame("two_keys_v", grouped);
        }
    }

    /** A writer of another table keeps the first snapshot from ending. */
    @Test
    void aKeyThatIsTakenTwiceDuringACopyLosesNoRow() throws SQLException {
        String full =
                "; ALTER TABLE %1$s REPLICA IDENTITY FULL; INSERT INTO %1$s SELECT i, i FROM generate_series(1, 9) i";
        try (Following source = Following.prepare(
                        "renumbered",
                        Following.shared(2),
                        "CREATE TABLE t (id int PRIMARY KEY, n int)" + full.formatted("t"),
                        "CREATE TABLE p (id int, n int) PARTITION BY LIST (n)",
                        "CREATE TABLE p1 PARTITION OF p (PRIMARY KEY (id)) DEFAULT" + full.formatted("p1"),
                        "CREATE TABLE busy (id int PRIMARY KEY)");
                Connection writer = source.connect(source.primary)) {
            Following.rows(writer, "BEGIN", "LOCK busy IN ROW EXCLUSIVE MODE");
            run(source.servers.createSourceOnPrimary("renumbered"));
            source.awaitStatus("snapshot_rows", "18");
            source.write("""
                    ALTER TABLE t DROP CONSTRAINT t_pkey; UPDATE t SET id = id + 1; ALTER TABLE t ADD PRIMARY KEY (id);
                    ALTER TABLE p1 DROP CONSTRAINT p1_pkey; INSERT INTO p VALUES (1, 0); DELETE FROM p WHERE n = 1;
                    ALTER TABLE p1 ADD PRIMARY KEY (id)""");
            Following.rows(writer, "COMMIT");
            source.assertSame("renumbered.t", ALL);
            source.assertSame("renumbered.p", "TABLE p");

            source.write("REINDEX TABLE CONCURRENTLY t", "UPDATE t SET n = 0");
            source.assertSame("renumbered.t", ALL);
            assertThat(source.copies()).isEmpty();
        }
    }

    @Test
    void aPartitionsNewKeyIsNoticed() {
        try (Following source = Following.start(
                "rekeyed",
                Following.shared(2),
                "CREATE TABLE t (id int NOT NULL, n int NOT NULL) PARTITION BY LIST (n)",
                "CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id)) DEFAULT; INSERT INTO t VALUES (1, 1)")) {
            source.createView("rekeyed_v", ALL);
            source.assertSame("rekeyed_v", ALL);
            source.write("ALTER TABLE t1 DROP CONSTRAINT t1_pkey, ADD PRIMARY KEY (n)", "INSERT INTO t VALUES (1, 2)");
            source.assertSame("rekeyed_v", ALL);
        }
    }

    @Test
    void aKeyThatEveryPartitionKeepsServesThroughTheRoot() {
        try (Following source = Following.start(
                "sharing",
                Following.shared(2),
                "ALTER PUBLICATION freshet SET (publish_via_partition_root)",
                "CREATE TABLE t (id int NOT NULL, day int NOT NULL, n int) PARTITION BY LIST (day)",
                "CREATE TABLE t1 PARTITION OF t FOR VALUES IN (1); ALTER TABLE t1 REPLICA IDENTITY FULL",
                "CREATE UNIQUE INDEX key1 ON t1 (day, id) INCLUDE (n); INSERT INTO t VALUES (1, 1, 0), (2, 1, 0)")) {
            source.createView("sharing_v", ALL);
            source.assertSame("sharing_v", ALL);
            source.write(
                    "CREATE TABLE t2 PARTITION OF t (PRIMARY KEY (id, day)) FOR VALUES IN (2)",
                    "INSERT INTO t VALUES (1, 2, 0), (3, 2, 0)");
            source.assertSame("sharing_v", ALL);
            source.write("UPDATE t SET n = 1", "UPDATE t SET id = -id, day = 3 - day", "DELETE FROM t WHERE id = -1");
            source.assertSame("sharing_v", ALL);
        }
    }

    @Test
    void aPartitionsPassingIdentityIsNoticedThroughTheRoot() {
        try (Following source = Following.start(
                "passing_identity",
                Following.shared(2),
                "ALTER PUBLICATION freshet SET (publish_via_partition_root)",
                "CREATE TABLE t (id int, n int NOT NULL, body text STORAGE EXTERNAL) PARTITION BY LIST (id)",
                "CREATE TABLE t1 PARTITION OF t (PRIMARY KEY (id), UNIQUE (n)) DEFAULT",
                "INSERT INTO t SELECT i, i, repeat(i::text, 4000) FROM generate_series(1, 2) i")) {
            source.createView("passing_identity_v", ALL);
            source.assertSame("passing_identity_v", ALL);
            source.write("""
                    ALTER TABLE t1 REPLICA IDENTITY USING INDEX t1_n_key, DROP CONSTRAINT t1_pkey; UPDATE t SET id = 3 - id;
                    ALTER TABLE t1 ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT""");
            source.assertSame("passing_identity_v", ALL);
        }
    }

    @Test
    void aPartitionsPassingIdentityIsNoticedUnderTheKeysName() {
        String swap = "ALTER TABLE t RENAME id TO x; ALTER TABLE t RENAME n TO id; ALTER TABLE t RENAME x TO n;";
        try (Following source = Following.start(
                "renamed_identity",
                Following.shared(2),
                "ALTER PUBLICATION freshet SET (publish_via_partition_root)",
                "CREATE TABLE t (id int, day int, n int NOT NULL, body text STORAGE EXTERNAL) PARTITION BY LIST (day)",
                "CREATE TABLE t1 (n int NOT NULL, body text STORAGE EXTERNAL, day int, id int, PRIMARY KEY (day, id), UNIQUE (day, n))",
                "ALTER TABLE t ATTACH PARTITION t1 DEFAULT",
                "INSERT INTO t SELECT i, 1, 10 * i, repeat(i::text, 4000) FROM generate_series(1, 2) i")) {
            source.createView("renamed_identity_v", ALL);
            source.assertSame("renamed_identity_v", ALL);
            source.write("ALTER TABLE t1 REPLICA IDENTITY USING INDEX t1_day_n_key, DROP CONSTRAINT t1_pkey;" + swap
                    + "UPDATE t SET n = 3 - n;" + swap
                    + "ALTER TABLE t1 ADD PRIMARY KEY (day, id), REPLICA IDENTITY DEFAULT");
            source.assertSame("renamed_identity_v", ALL);
        }
    }

    @Test
    void aChildThatRejoinsItsParentIsReadByItsPresentColumns() {
        try (Following source = Following.start(
                "rejoined",
                Following.shared(2),
                "CREATE TABLE t (id int PRIMARY KEY, n int); CREATE TABLE c (PRIMARY KEY (id)) INHERITS (t)",
                "INSERT INTO c VALUES (1, 3)")) {
            source.createView("rejoined_v", ALL);
            source.assertSame("rejoined_v", ALL);
            source.write(
                    "ALTER TABLE c NO INHERIT t; ALTER TABLE c RENAME n TO n_old; ALTER TABLE c ADD n int DEFAULT 7;"
                            + " ALTER TABLE c INHERIT t");
            source.assertSame("rejoined_v", ALL);
        }
    }

    @Test
    void aViewsTableNeverPassesItsNameToOneOfAnotherSchema() {
        String tenant =
                "CREATE SCHEMA %1$s CREATE TABLE t (owner text PRIMARY KEY); INSERT INTO %1$s.t VALUES ('%1$s')";
        try (Following source = Following.start("tenants", Following.shared(2), tenant.formatted("acme"))) {
            source.createView("tenants_v", ALL);
            assertThat(source.read("TABLE tenants_v")).containsExactly("acme");
            source.write("DROP SCHEMA acme CASCADE");
            Following.awaitStall("tenants_v", "has been dropped");
            source.write(tenant.formatted("bolt"));
            TestCluster.await(
                    "the table is taken",
                    () -> !run("SELECT table_name FROM information_schema.tables WHERE table_schema = 'tenants'")
                            .isEmpty());
            assertThat(source.read("TABLE tenants.bolt_t")).containsExactly("bolt");
            assertThatThrownBy(() -> source.read("TABLE tenants_v")).hasMessageStartingWith("55000");

            source.write(tenant.formatted("acme"));
            TestCluster.await(
                    "the view recovers",
                    () -> run("SELECT waiting_for FROM freshet.views WHERE name = 'tenants_v'")
                            .equals(List.of("null")));
            assertThat(source.read("TABLE tenants_v")).containsExactly("acme");
        }
    }

    private static List<Connection> takeFreeSenders(Following source) {
        String url = source.primary.jdbcUrl(source.name)
                + "&replication=database&preferQueryMode=simple&assumeMinServerVersion=10";
        List<Connection> taken = new ArrayList<>();
        try {
            while (true) {
                taken.add(DriverManager.getConnection(url));
            }
        } catch (SQLException e) {
            assertThat(e.getMessage()).contains("max_wal_senders");
            return taken;
        }
    }
}
