package io.freshet.e2e.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.e2e.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class GatewayDiskTest {
    private static final int ROWS = 250_000;
    private static final int BATCH = 25_000;

    /** A blank line after part of an event would give the client that event's id, and it would resume without the rest. */
    @Test
    void anEventThatTheDiskSpoilsMidwayIsNeverEndedAndTheGatewayStartsAgain() throws Exception {
        try (TestCluster cluster =
                        TestCluster.start(List.of("a"), "--set=memory_mb=4000", "--set=storage.memory_bytes=8MB");
                Client client = new Client(cluster.connect(2))) {
            client.run("CREATE TABLE a.big (id integer PRIMARY KEY, note text)");
            for (int first = 0; first < ROWS; first += BATCH) {
                client.run("INSERT INTO a.big SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(%d, %d) n"
                        .formatted(first, first + BATCH - 1));
            }
            client.run("CREATE MATERIALIZED VIEW big AS TABLE a.big");
            assertThat(client.value("SELECT count(*) FROM big")).isEqualTo("" + ROWS);
            awaitRest(cluster.dir().resolve("gateway-2/scratch"));
            spoilTables(cluster.dir().resolve("gateway-2"));

            List<String> lines = firstEvent(cluster);
            assertThat(lines).isNotEmpty().doesNotContain("");

            Path log = cluster.dir().resolve("logs/gateway-2.log");
            TestCluster.await(
                    "the gateway's restart",
                    () -> textOf(log).contains("starts again")
                            && cluster.status("gateway-2").get("ready").asBoolean());
            assertThat(textOf(log)).contains("cannot read");
            assertThat(firstEvent(cluster))
                    .endsWith("")
                    .anySatisfy(line -> assertThat(line.split("diff")).hasSize(ROWS + 1));
        }
    }

    /** A merge that met the damage would rightly stop the gateway before the event began. The last starts 2 s after the view's last change. */
    private static void awaitRest(Path scratch) throws InterruptedException {
        for (Map<String, Long> before = Map.of(); before.isEmpty() || !before.equals(sizesIn(scratch)); ) {
            before = sizesIn(scratch);
            Thread.sleep(Duration.ofSeconds(4));
        }
    }

    private static Map<String, Long> sizesIn(Path folder) {
        return Stream.ofNullable(folder.toFile().listFiles())
                .flatMap(Arrays::stream)
                .collect(Collectors.toMap(File::getName, File::length));
    }

    /** Damages the later rows of each file, so that the first are sent before it shows. */
    private static void spoilTables(Path node) throws IOException {
        try (Stream<Path> files = Files.walk(node)) {
            for (Path table :
                    files.filter(file -> file.toString().endsWith(".sorted")).toList()) {
                try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
                    file.seek(file.length() * 3 / 4);
                    file.writeLong(-1);
                }
            }
        }
    }

    /** The lines up to the first blank one, or as many as came before the stream broke. */
    private static List<String> firstEvent(TestCluster cluster) throws IOException, InterruptedException {
        List<String> lines = new ArrayList<>();
        try (HttpClient http = HttpClient.newHttpClient();
                Stream<String> body = http.send(
                                HttpTest.request(cluster, "/views/big/changes").build(), BodyHandlers.ofLines())
                        .body()) {
            var _ = body.dropWhile(line -> !line.startsWith("id:")).anyMatch(line -> lines.add(line) && line.isEmpty());
            return lines;
        } catch (UncheckedIOException broken) {
            return lines;
        }
    }

    private static String textOf(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
