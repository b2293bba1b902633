package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.core.Frontier;
import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    private Path scratch;

    @Test
    void restoresTheViewStoresAndThenAWholeCluster() throws IOException {
        Path backup = scratch.resolve("backup");
        try (TestCluster cluster = TestCluster.start(List.of("shop"))) {
            cluster.psql(
                            "CREATE TABLE shop.items (id int PRIMARY KEY, price numeric)",
                            "INSERT INTO shop.items VALUES (1, 1.50), (2, NULL), (3, 2)",
                            "ALTER TABLE shop.items ADD COLUMN gone text, ADD COLUMN sold boolean DEFAULT true",
                            "ALTER TABLE shop.items DROP COLUMN gone",
                            "CREATE MATERIALIZED VIEW priced AS SELECT price FROM shop.items WHERE false",
                            "CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM priced",
                            "CREATE OR REPLACE MATERIALIZED VIEW priced AS SELECT * FROM shop.items WHERE price > 0 AND sold",
                            "CREATE INDEX by_price ON priced (price)",
                            "SELECT * FROM total")
                    .succeeded();
            assertThat(cluster.freshet("backup", "--to", backup).succeeded()).contains("3 rows", "2 views", "shop:1");
            cluster.psql(
                            "INSERT INTO shop.items VALUES (4, 10)",
                            "SET freshet.min_frontier = 'shop:2'",
                            "SELECT * FROM total")
                    .succeeded();

            cluster.freshet("restore", "--from", backup).succeeded();
            assertThat(cluster.psql("SELECT * FROM total", "SHOW freshet.frontier")
                            .succeeded()
                            .lines())
                    .containsExactly("13.50", "shop:2");

            twoBackupsTakeTurnsAtAVoter(cluster);
            aBackupDoesWithoutAShardThatLacksAVoter(cluster);
            aVoterStartsThoughItsFileHasMissedARestore(cluster, backup);

            cluster.freshet("down").succeeded();
            refusesADamagedBackup(backup);
            startsANewHistory(cluster, backup);
        }
    }

    @Test
    void aNewHistoryHasEveryKindOfDefinition() throws IOException {
        Path backup = scratch.resolve("backup");
        Path dir = scratch.resolve("restored");
        try (TestCluster cluster = TestCluster.start(List.of("shop"))) {
            cluster.psql("""
                            CREATE TABLE shop.items (id int PRIMARY KEY); INSERT INTO shop.items VALUES (4);
                            CREATE ROLE crew; CREATE SCHEMA team AUTHORIZATION crew; GRANT USAGE ON SCHEMA team TO PUBLIC;
                            ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO crew; ALTER DATABASE freshet SET search_path = team;
                            CREATE FUNCTION twice(int) RETURNS int RETURN 2 * $1; CREATE MATERIALIZED VIEW low AS TABLE shop.items;
                            CREATE VIEW middle AS SELECT twice(id) FROM low; CREATE MATERIALIZED VIEW top AS TABLE middle;
                            ALTER TABLE top SET SCHEMA team; COMMENT ON VIEW middle IS 'doubled';
                            ALTER TABLE shop.items OWNER TO crew; REVOKE DELETE ON shop.items FROM crew;
                            REVOKE CREATE ON SCHEMA team FROM crew; ALTER DEFAULT PRIVILEGES FOR ROLE crew REVOKE UPDATE ON TABLES FROM crew""").succeeded();
            String exported = cluster.freshet("export").succeeded();
            cluster.freshet("backup", "--to", backup).succeeded();
            cluster.freshet("down").succeeded();

            Program.freshet("restore", "--new-history", "--from", backup, "--dir", dir)
                    .succeeded();
            try {
                assertThat(Program.freshet("export", "--dir", dir).succeeded()).isEqualTo(exported);
                assertThat(cluster.psql("TABLE top").succeeded()).isEqualTo("8");
                assertThat(exported).contains("REVOKE DELETE", "REVOKE CREATE", "REVOKE UPDATE");
            } finally {
                Program.freshet("down", "--dir", dir).succeeded();
            }
        }
    }

    @Test
    void aCatalogThatSmallChangesHaveTakenPastItsLimitIsRestored() throws IOException, SQLException {
        Path backup = scratch.resolve("backup");
        Path dir = scratch.resolve("restored");
        try (TestCluster cluster = TestCluster.start(List.of("shop"), "--set", "java_options.controller=-Xmx500m")) {
            try (Connection connection = cluster.connect(1);
                    Statement sql = connection.createStatement()) {
                fillCatalog(sql);
                for (int user = 0; user < 10; user++) {
                    sql.execute("CREATE USER u" + user + " PASSWORD 'a secret'");
                }
            }
            String counts = "SELECT (SELECT count(*) FROM information_schema.tables), (SELECT count(*) FROM pg_roles)";
            String before = cluster.psql(counts).succeeded();
            cluster.freshet("backup", "--to", backup).succeeded();
            cluster.freshet("down").succeeded();

            Program.freshet("restore", "--new-history", "--from", backup, "--dir", dir)
                    .succeeded();
            try {
                assertThat(cluster.psql(counts).succeeded()).isEqualTo(before);
            } finally {
                Program.freshet("down", "--dir", dir).succeeded();
            }
        }
    }

    private static void fillCatalog(Statement sql) {
        int tables = 0;
        for (int size = 2_000_000; size >= 600; size /= 5) {
            String column = " (id int PRIMARY KEY, s text DEFAULT '" + "x".repeat(size) + "')";
            try {
                while (true) {
                    sql.execute("CREATE TABLE shop.t" + tables++ + column);
                }
            } catch (SQLException e) {
                assertThat(e.getSQLState()).isEqualTo("54000");
            }
        }
    }

    /** The test stands for a third backup, which is copying a voter. */
    private void twoBackupsTakeTurnsAtAVoter(TestCluster cluster) throws IOException {
        List<CompletableFuture<Program.Result>> backups;
        try (FileChannel _ = LocalCluster.open(cluster.dir()).folder().lockForCopy()) {
            backups = Stream.of("first", "second")
                    .map(name -> CompletableFuture.supplyAsync(
                            () -> cluster.freshet("backup", "--to", scratch.resolve(name)), Thread::startVirtualThread))
                    .toList();
            String inode = ":" + Files.getAttribute(cluster.dir().resolve("run/copy.lock"), "unix:ino") + " ";
            TestCluster.await(
                    "both backups wait or end",
                    () -> waitersFor(inode) == 2 || backups.stream().anyMatch(CompletableFuture::isDone));
            assertThat(backups).as("the backups, while a voter is being copied").noneMatch(CompletableFuture::isDone);
        }
        backups.forEach(backup -> assertThat(backup.join().succeeded()).contains("4 rows"));
    }

    private void aBackupDoesWithoutAShardThatLacksAVoter(TestCluster cluster) {
        Path backup = scratch.resolve("without");
        cluster.kill("store-1-1");
        assertThat(cluster.freshet("backup", "--to", backup).succeeded())
                .contains("4 rows", "Store shard 1 can't spare a voter");

        cluster.freshet("restore", "--from", backup).succeeded();
        assertThat(cluster.psql("SELECT * FROM total").succeeded()).isEqualTo("13.50");
    }

    private static long waitersFor(String inode) {
        return Program.run(List.of("cat", "/proc/locks"))
                .succeeded()
                .lines()
                .filter(lock -> lock.contains("->") && lock.contains(inode))
                .count();
    }

    private void aVoterStartsThoughItsFileHasMissedARestore(TestCluster cluster, Path backup) throws IOException {
        Path copy = Files.createDirectory(scratch.resolve("copy"));
        cluster.config().save(copy.resolve(ClusterConfig.FILE_NAME));
        Program.freshet("restore", "--from", backup, "--dir", copy).succeeded();

        cluster.freshet("restore", "--from", backup).succeeded();
        assertThat(cluster.psql("SELECT * FROM total").succeeded()).isEqualTo("13.50");
    }

    private void refusesADamagedBackup(Path backup) throws IOException {
        Path rows = backup.resolve("shop.rows.gz");
        byte[] whole = Files.readAllBytes(rows);
        byte[] damaged = whole.clone();
        damaged[damaged.length / 2] ^= 1;
        Files.write(rows, damaged);
        Path dir = scratch.resolve("never");

        assertThat(Program.freshet("restore", "--new-history", "--from", backup, "--dir", dir)
                        .failed())
                .contains("is damaged");
        assertThat(dir).doesNotExist();
        Files.write(rows, whole);
    }

    /** The new cluster has the old one's port and password, so the old URL reaches it. */
    private void startsANewHistory(TestCluster old, Path backup) {
        Path dir = scratch.resolve("restored");
        assertThat(Program.freshet("restore", "--from", backup, "--dir", dir).failed())
                .contains("--new-history");
        Program.freshet("restore", "--new-history", "--from", backup, "--dir", dir)
                .succeeded();
        try {
            List<String> answer = old.psql("SELECT * FROM total", "SHOW freshet.frontier")
                    .succeeded()
                    .lines()
                    .toList();
            assertThat(answer.getFirst()).isEqualTo("3.50");
            assertThat(old.psql("SELECT * FROM priced ORDER BY price LIMIT 1", "DROP INDEX by_price")
                            .succeeded()
                            .lines())
                    .containsExactly("1|1.50|t");
            assertThat(Frontier.parse(answer.getLast()).position("shop")).isGreaterThan(1L << 50);
            assertThat(old.psql("\\set VERBOSITY sqlstate", "COPY (SUBSCRIBE total AFTER 'shop:2') TO STDOUT")
                            .failed())
                    .contains("72000");
            assertThat(old.psql(
                                    "CREATE MATERIALIZED VIEW rate AS SELECT 1",
                                    "\\set VERBOSITY sqlstate",
                                    "SET statement_timeout = '20s'",
                                    "COPY (SUBSCRIBE rate AFTER '') TO STDOUT")
                            .failed())
                    .contains("72000");
            assertThat(Program.freshet("restore", "--from", backup, "--dir", dir)
                            .failed())
                    .contains("another cluster");
        } finally {
            Program.freshet("down", "--dir", dir).succeeded();
        }
    }
}
