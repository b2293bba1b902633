package io.freshet.e2e.commands;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.Program;
import io.freshet.e2e.TestCluster;
import io.freshet.testkit.S3Server;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketBackupTest {
    private static final String SHELF = "s3://" + S3Server.BUCKET + "/nightly";
    private static final String TOTALS = "SELECT count(*), sum(id), max(note) FROM shop.items";

    @TempDir
    private Path scratch;

    private final List<String> environment = new ArrayList<>(List.of("env"));

    @Test
    void aScheduleKeepsBackupsInABucketFromWhichTheClusterComesBack() throws IOException, InterruptedException {
        String key = "--key-file=" + Files.writeString(scratch.resolve("key"), "k".repeat(42) + "A=\n");
        Path restored = scratch.resolve("restored");
        try (S3Server server = new S3Server(scratch.resolve("s3"));
                TestCluster cluster = TestCluster.start(List.of("shop", "depot"))) {
            server.environment().forEach((name, value) -> environment.add(name + "=" + value));
            String dir = "--dir=" + cluster.dir();
            cluster.psql(
                            "CREATE TABLE shop.items (id int PRIMARY KEY, note text)",
                            "INSERT INTO shop.items SELECT n, md5(n::text) FROM generate_series(1, 5000) n",
                            "CREATE MATERIALIZED VIEW totals AS " + TOTALS)
                    .succeeded();
            assertThat(run("backup", dir, key, "--to=s3://no-such/bucket").failed())
                    .contains("NoSuchBucket");
            assertThat(run("restore", dir, key, "--from=" + SHELF).failed()).endsWith("holds no finished backup");
            assertThat(lastBackup(cluster)).isZero();

            long began = Instant.now().getEpochSecond();
            String first = run("backup", dir, key, "--to=" + SHELF).succeeded();
            assertThat(first).contains("Saved 5000 rows", "It is in " + SHELF + "/2");
            TestCluster.await("the backup's metric", () -> lastBackup(cluster) >= began);

            cluster.psql("DELETE FROM shop.items WHERE id % 7 = 0").succeeded();
            String totals = cluster.psql(TOTALS).succeeded();
            Path log = scratch.resolve("log");
            Process schedule = new ProcessBuilder(
                            command("backup", dir, key, "--to=" + SHELF, "--every=1s", "--keep=2"))
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
            try {
                String firstUrl = first.substring(first.indexOf(SHELF));
                TestCluster.await("the first to be pruned", () -> read(log).contains("Deleted " + firstUrl));
            } finally {
                schedule.destroyForcibly().waitFor();
            }

            run("restore", dir, key, "--from=" + SHELF).succeeded();
            assertThat(cluster.psql("TABLE totals").succeeded()).isEqualTo(totals);

            cluster.freshet("down").succeeded();
            try {
                run("restore", "--new-history", "--dir=" + restored, key, "--from=" + SHELF)
                        .succeeded();
                assertThat(cluster.psql("TABLE totals").succeeded()).isEqualTo(totals);
            } finally {
                Program.freshet("down", "--dir", restored);
            }
        }
    }

    private List<String> command(String... arguments) {
        return Stream.of(environment, List.of(Program.FRESHET), List.of(arguments))
                .flatMap(List::stream)
                .toList();
    }

    private Program.Result run(String... arguments) {
        return Program.run(command(arguments));
    }

    private static String read(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long lastBackup(TestCluster cluster) {
        return cluster.metric(1, "freshet_last_backup_timestamp_seconds");
    }
}
