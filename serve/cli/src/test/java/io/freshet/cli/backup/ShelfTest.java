package io.freshet.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.catalog.Catalog;
import io.freshet.cli.CommandException;
import io.freshet.cli.backup.BackupFolder.Manifest;
import io.freshet.cli.bucket.Bucket;
import io.freshet.cli.cluster.Layout;
import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.testkit.S3Server;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups on a real S3 server: made, abandoned, damaged and pruned at random, beside a list of those that must be whole. */
class ShelfTest {
    private static final BackupKey KEY = new BackupKey("A".repeat(43) + "=\r\n");
    private static final PrintWriter QUIET = new PrintWriter(Writer.nullWriter());
    private static final int ROW_BYTES = 100_000;

    /** Enough for three parts of one file, or five pieces. */
    private static final int MANY_ROWS = 350;

    private static S3Server server;
    private static Bucket bucket;

    /** What a backup was given: rows of random bytes. */
    private record Content(long seed, int rows) {}

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException, InterruptedException {
        server = new S3Server(folder);
        System.setProperty("aws.endpointUrl", server.endpoint());
        System.setProperty("aws.region", "us-east-1");
        System.setProperty("aws.accessKeyId", S3Server.ACCESS_KEY);
        System.setProperty("aws.secretAccessKey", S3Server.SECRET_KEY);
        System.setProperty("aws.disableEc2Metadata", "true");
        bucket = new Bucket(S3Server.BUCKET);
    }

    @AfterAll
    static void stop() {
        bucket.close();
        server.close();
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("simulation.seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void onlyWhatWasReadBackCountsAndOnlyWhatIsSoundIsRestored(long seed) throws IOException {
        Random random = new Random(seed);
        ClusterConfig cluster = cluster();
        TreeMap<String, Content> whole = new TreeMap<>();
        List<String> abandonedToday = new ArrayList<>();
        String prefix = "seed " + seed + "/";
        try (Shelf shelf = shelf(prefix, KEY)) {
            for (int step = 0; step < 25; step++) {
                Content content =
                        new Content(random.nextLong(), random.nextInt(8) == 0 ? MANY_ROWS : random.nextInt(4));
                BucketBackup next = shelf.next(new Series(cluster.secret().hashCode()));
                switch (random.nextInt(6)) {
                    case 0 -> {
                        write(next, cluster, content);
                        abandonedToday.add(next.prefix());
                    }
                    case 1 -> {
                        String old = next.prefix().replaceFirst("/\\d{4}", "/2001");
                        // Its upload is begun, and never ended.
                        bucket.create(old + "a.rows.gz.enc").write(new byte[(16 << 20) + 1]);
                    }
                    case 2 -> {
                        write(next, cluster, content);
                        damage(next, whole, random);
                        assertThatThrownBy(() -> finish(next))
                                .isInstanceOfAny(IOException.class, CommandException.class);
                        abandonedToday.add(next.prefix());
                    }
                    case 3 -> {
                        write(next, cluster, content);
                        finish(next);
                        damage(next, whole, random);
                        assertThatThrownBy(() ->
                                        WholeBackup.open(at(next.prefix())).verifyRows())
                                .isInstanceOfAny(IOException.class, CommandException.class);
                        next.delete();
                    }
                    default -> {
                        write(next, cluster, content);
                        finish(next);
                        whole.put(next.prefix(), content);
                        int keep = 1 + random.nextInt(3);
                        shelf.prune(new Series(cluster.secret().hashCode()), next, keep);
                        while (whole.size() > keep) {
                            assertThat(bucket.list(whole.pollFirstEntry().getKey()))
                                    .isEmpty();
                        }
                        assertThat(bucket.unfinished(prefix)).isEmpty();
                    }
                }
                for (String young : abandonedToday) {
                    assertThat(bucket.list(young)).isNotEmpty();
                }
                if (whole.isEmpty()) {
                    assertThatThrownBy(shelf::latest).hasMessageEndingWith("holds no finished backup");
                } else {
                    assertThat(shelf.latest().prefix()).isEqualTo(whole.lastKey());
                }
            }
        }
        for (Map.Entry<String, Content> kept : whole.entrySet()) {
            Random rows = new Random(kept.getValue().seed);
            WholeBackup backup = WholeBackup.open(at(kept.getKey()));
            assertThat(backup.verifyRows()).isEqualTo(kept.getValue().rows);
            backup.readRows(
                    "a", chunk -> assertThat(chunk.rows()).isEqualTo(chunk.table() == 0 ? row(rows) : RowBatch.EMPTY));
        }
    }

    @Test
    void backupsThatOverlapLeaveTheLatestInWhateverOrderTheyPrune() throws IOException {
        ClusterConfig cluster = cluster();
        Series series = new Series(1);
        try (Shelf shelf = shelf("overlap", KEY)) {
            TreeMap<String, BucketBackup> made = new TreeMap<>();
            for (int i = 0; i < 3; i++) {
                BucketBackup backup = shelf.next(series);
                write(backup, cluster, new Content(i + 1, 1));
                finish(backup);
                made.put(backup.prefix(), backup);
            }

            for (BucketBackup backup : made.values()) {
                shelf.prune(series, backup, 1);
                assertThat(shelf.latest().prefix()).isEqualTo(made.lastKey());
            }
            assertThat(bucket.list("overlap/").keySet()).allMatch(key -> key.startsWith(made.lastKey()));
        }
    }

    @Test
    void noClockDecidesWhichIsTheLatestOrIsPruned() throws IOException {
        ClusterConfig cluster = cluster();
        Series series = new Series(1);
        try (Shelf shelf = shelf("clocks", KEY)) {
            List<String> made = new ArrayList<>();
            for (int daysAhead : List.of(0, 365, 0, 0, -365, 0, 700, 1)) {
                BucketBackup backup = shelf.next(series, Instant.now().plus(Duration.ofDays(daysAhead)));
                write(backup, cluster, new Content(1, 1));
                finish(backup);
                made.add(backup.prefix());

                assertThat(shelf.prune(series, backup, 2).stream().map(BucketBackup::prefix))
                        .isEqualTo(made.size() > 2 ? List.of(made.removeFirst()) : List.of());
                assertThat(shelf.latest().prefix()).isEqualTo(backup.prefix());
            }
        }
    }

    @Test
    void clustersThatShareAPrefixLeaveEachOtherAlone() throws IOException {
        try (Shelf shelf = shelf("shared", KEY)) {
            List<BucketBackup> made = new ArrayList<>();
            for (ClusterConfig cluster : List.of(cluster(), cluster())) {
                assertThat(shelf.lastTime(new Series(cluster.secret().hashCode())))
                        .isEmpty();
                BucketBackup backup = shelf.next(new Series(cluster.secret().hashCode()));
                write(backup, cluster, new Content(1, 1));
                finish(backup);
                assertThat(shelf.prune(new Series(cluster.secret().hashCode()), backup, 1))
                        .isEmpty();
                assertThat(shelf.lastTime(new Series(cluster.secret().hashCode())))
                        .isPresent();
                made.add(backup);
            }

            assertThatThrownBy(shelf::latest)
                    .hasMessageContainingAll(
                            "several clusters",
                            made.get(0).toString(),
                            made.get(1).toString());
            assertThat(WholeBackup.open(at(made.getFirst().prefix())).verifyRows())
                    .isOne();
        }
    }

    @Test
    void nothingIsStoredInTheClearOrOpensWithAnotherKey() throws IOException {
        ClusterConfig cluster = cluster();
        try (Shelf shelf = shelf("secret", KEY);
                Shelf other = shelf("secret", new BackupKey("B".repeat(42) + "A="))) {
            BucketBackup backup = shelf.next(new Series(cluster.secret().hashCode()));
            write(backup, cluster, new Content(1, 1));
            finish(backup);

            for (String object : bucket.list("secret/").keySet()) {
                assertThat(new String(bytesOf(object), StandardCharsets.ISO_8859_1))
                        .doesNotContain(cluster.secret(), BackupFiles.MANIFEST);
            }
            assertThatThrownBy(() -> WholeBackup.open(other.latest())).hasMessageEndingWith("with another key");
            assertThatThrownBy(() -> new BackupKey("open sesame")).hasMessageContaining("32 random bytes");
        }
    }

    private static ClusterConfig cluster() {
        return ClusterConfig.of(new Layout(List.of("a"), 2, 2, 2, 6543).nodes());
    }

    private static Shelf shelf(String prefix, BackupKey key) throws IOException {
        return new Shelf(bucket.urlOf(prefix), key, QUIET);
    }

    private static BucketBackup at(String prefix) throws IOException {
        return new BucketBackup(bucket, prefix, KEY, new Meter(QUIET));
    }

    private static RowBatch row(Random random) {
        byte[] bytes = new byte[ROW_BYTES];
        random.nextBytes(bytes);
        return RowBatch.builder()
                .add(1, new RowBuilder().addBytes(bytes, 0, bytes.length))
                .build();
    }

    private static void write(BucketBackup backup, ClusterConfig cluster, Content content) throws IOException {
        Random random = new Random(content.seed);
        List<SavedRows> chunks = new ArrayList<>();
        for (int i = 0; i < content.rows; i++) {
            chunks.add(new SavedRows(0, row(random)));
        }
        // Two backups without rows would have one file of them, and could trade it.
        chunks.add(new SavedRows((int) content.seed, RowBatch.EMPTY));
        // Half are in pieces, and half in one file, as earlier releases wrote them.
        if (content.seed >= 0) {
            try (PieceWriter file = new PieceWriter(backup, "a")) {
                for (SavedRows chunk : chunks) {
                    file.append(chunk);
                }
                var _ = file.finish();
            }
        } else {
            try (RecordFile<SavedRows> file =
                    new RecordFile<>(backup.create(BackupFiles.rowsOf("a")), SavedRows.class)) {
                for (SavedRows chunk : chunks) {
                    file.append(chunk);
                }
            }
        }
        try (OutputStream out = backup.create(BackupFiles.CONFIG)) {
            out.write(cluster.toJson());
        }
    }

    private static void finish(BucketBackup backup) throws IOException {
        backup.finish(
                new Manifest(Catalog.empty(List.of("a")).snapshot(), Frontier.parse("a:1"), 1),
                checksums -> new WholeBackup(backup, checksums).verifyRows());
    }

    /** Changes a bit of an object, cuts it short, deletes it, or puts another backup's rows in the place of its own. */
    private static void damage(BucketBackup backup, NavigableMap<String, Content> others, Random random)
            throws IOException {
        List<String> objects =
                bucket.list(backup.prefix()).keySet().stream().sorted().toList();
        String object = objects.get(random.nextInt(objects.size()));
        byte[] bytes = bytesOf(object);
        int kind = random.nextInt(others.isEmpty() ? 3 : 4);
        switch (kind) {
            case 0 -> bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
            case 1 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length));
            case 2 -> bucket.delete(object);
            default -> {
                object = backup.prefix() + "a.rows.gz.enc";
                bytes = bytesOf(others.lastKey() + "a.rows.gz.enc");
            }
        }
        if (kind != 2) {
            try (OutputStream out = bucket.create(object)) {
                out.write(bytes);
            }
        }
    }

    private static byte[] bytesOf(String object) throws IOException {
        try (InputStream in = bucket.open(object, bucket.list(object).get(object))) {
            return in.readAllBytes();
        }
    }
}
