package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.wire.Endpoint;
import io.freshet.cli.cluster.Layout;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.NodeProcesses;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.real.FileTrees;
import io.freshet.servers.PostgresPrograms;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A cluster of real processes on free ports, run through {@code ./freshet}, with two workers and faults allowed. */
public final class TestCluster implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final int SPARE_PORTS = 16;

    /** What the check's runner asks of the nodes' JVMs. */
    private static final List<String> JAVA_OPTIONS = Stream.ofNullable(System.getProperty("nodes.java_options"))
            .map(options -> "--set=java_options=" + options)
            .toList();

    private final Map<String, NodeProcesses.Pause> pauses = new ConcurrentHashMap<>();
    private final Path dir;
    private final Thread cleanUp = new Thread(this::stopAndDelete);
    private volatile LocalCluster local;

    /** Makes a new folder ready, and gives the further options of {@code up}. */
    private interface Preparation {
        Stream<?> prepare(Path dir) throws IOException;
    }

    private TestCluster(Preparation preparation) {
        try {
            dir = Files.createTempDirectory("freshet-test");
            Runtime.getRuntime().addShutdownHook(cleanUp);
            freshet(Stream.concat(Stream.of("up"), preparation.prepare(dir)).toArray())
                    .succeeded();
            local = LocalCluster.open(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A cluster of the caller's own. Each source costs five processes, so name few. */
    public static TestCluster start(List<String> sources, String... moreOptions) {
        return new TestCluster(_ -> {
            int port = onFreePorts(new Layout(sources, 2, 2, Layout.USUAL_GATEWAYS, Layout.DEFAULT_PORT))
                    .port();
            List<?> options =
                    List.of("--sources", String.join(",", sources), "--workers", 2, "--port", port, "--allow-faults");
            return Stream.of(options, JAVA_OPTIONS, List.of(moreOptions)).flatMap(List::stream);
        });
    }

    /** The cluster whose folder's contents are in this archive, moved to free ports. */
    public static TestCluster unpack(Path archive) {
        return new TestCluster(dir -> {
            Program.run(List.of("tar", "-xzf", archive.toString(), "-C", dir.toString()))
                    .succeeded();
            moveToFreePorts(dir);
            return Stream.empty();
        });
    }

    /** A new history, from a backup of another cluster. */
    public static TestCluster restore(Path backup, TestCluster original) {
        return new TestCluster(dir -> {
            int port = onFreePorts(Layout.of(original.config())).port();
            Program.freshet("restore", "--from", backup, "--dir", dir, "--new-history", "--port", port)
                    .succeeded();
            return Stream.empty();
        });
    }

    /** Returns the first gateway's new port. */
    public static int moveToFreePorts(Path dir) throws IOException {
        Path file = dir.resolve(ClusterConfig.FILE_NAME);
        ClusterConfig kept = ClusterConfig.load(file);
        Layout moved = onFreePorts(Layout.of(kept));
        kept.withNodes(moved.nodes()).save(file);
        return moved.port();
    }

    /**
     * One cluster for all the tests of this JVM that inject no faults, with the sources {@code orders} and
     * {@code shipments}. Don't close it, and give tables and views names that no other test uses.
     */
    public static TestCluster shared() {
        return Shared.CLUSTER;
    }

    /** The layout on ports that are reserved until this JVM ends, as are the next few, for nodes that the test adds. */
    public static Layout onFreePorts(Layout layout) throws IOException {
        Layout roomy = Ports.anywhereFree(layout.choosing(null, layout.workers() + SPARE_PORTS, null));
        return layout.choosing(null, null, roomy.port());
    }

    /** Waits, generously, for something that must come about. */
    public static void await(String what, BooleanSupplier condition) {
        assertThat(Poll.until(condition, PATIENCE)).as(what).isTrue();
    }

    public Path dir() {
        return dir;
    }

    public ClusterConfig config() {
        return local.config();
    }

    /** Runs {@code ./freshet} with these arguments and this cluster's {@code --dir}. */
    public Program.Result freshet(Object... arguments) {
        return Program.freshet(
                Stream.concat(Stream.of(arguments), Stream.of("--dir", dir)).toArray());
    }

    /** The contents of {@code D/url}. */
    public String url() {
        return Logins.url(config());
    }

    /** Where gateway 1 or 2 serves SQL, and the password. Its HTTP port is the next one. */
    public Endpoint gateway(int number) {
        return Logins.gateways(config()).get("gateway-" + number);
    }

    /** A JDBC connection to gateway 1 or 2, with the driver's default settings. */
    public Connection connect(int gateway) throws SQLException {
        Endpoint endpoint = gateway(gateway);
        return DriverManager.getConnection(
                "jdbc:postgresql://" + endpoint + "/freshet", endpoint.user(), endpoint.password());
    }

    /** Runs commands in one {@code psql} session, which prints bare rows and stops at the first error. */
    public Program.Result psql(String... commands) {
        Stream<String> psql =
                Stream.of(PostgresPrograms.find("psql").toString(), url(), "-XAtq", "-v", "ON_ERROR_STOP=1");
        return Program.run(Stream.concat(psql, Stream.of(commands).flatMap(command -> Stream.of("-c", command)))
                .toList());
    }

    /** The output of {@code status --json}. */
    public JsonNode status() {
        try {
            return new ObjectMapper().readTree(freshet("status", "--json").succeeded());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One node's entry in {@link #status}. */
    public JsonNode status(String node) {
        return status().get("nodes")
                .valueStream()
                .filter(each -> each.get("name").asText().equals(node))
                .findFirst()
                .orElseThrow();
    }

    /** The leader of the voters whose names start so, such as {@code orders}, {@code controller} or {@code store-1}. */
    public String leaderOf(String group) {
        return status().get("nodes")
                .valueStream()
                .filter(node -> node.get("leader").asBoolean())
                .map(node -> node.get("name").asText())
                .filter(name -> name.startsWith(group + "-"))
                .findFirst()
                .orElseThrow();
    }

    /** Adds gateways until there are so many. */
    public void growGatewaysTo(int count) throws IOException {
        freshet("apply", "--gateways=" + count).succeeded();
        local = LocalCluster.open(dir);
    }

    /** The sum of a gateway's series whose names start so. */
    public long metric(int gateway, String name) {
        byte[] login = URI.create(url()).getUserInfo().getBytes(StandardCharsets.UTF_8);
        URI metrics = URI.create("http://127.0.0.1:"
                + status("gateway-" + gateway).path("http_port").asInt() + "/metrics");
        HttpRequest request = HttpRequest.newBuilder(metrics)
                .header("Authorization", "Basic " + Base64.getEncoder().encodeToString(login))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
            return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join()
                    .body()
                    .lines()
                    .filter(line -> line.startsWith(name))
                    .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                    .sum();
        }
    }

    public void kill(String node) {
        local.processes().kill(List.of(node));
    }

    public void pause(String node) {
        try {
            pauses.put(node, local.processes().pause(node));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void resume(String node) {
        try {
            NodeProcesses.Pause pause = pauses.remove(node);
            if (pause != null) {
                pause.close();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Starts a stopped node, and waits until it has caught up. */
    public void restart(String node) {
        freshet("start", node).succeeded();
        await(node + " is ready", () -> status(node).get("ready").asBoolean());
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(cleanUp);
        stopAndDelete();
    }

    private void stopAndDelete() {
        try {
            if (Files.exists(dir.resolve(ClusterConfig.FILE_NAME))) {
                LocalCluster.open(dir).down();
            }
            FileTrees.delete(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class Shared {
        static final TestCluster CLUSTER = start(List.of("orders", "shipments"));
    }
}
