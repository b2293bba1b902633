package io.freshet.checker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A cluster as one machine can control it. Processes and folders on other machines are left alone, and so is the
 * network unless this machine directs the run: every machine plays the same fault, and does its own part.
 */
public final class Cluster implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path thisBuild = Path.of(System.getProperty("freshet.root"), "freshet");
    private volatile Path command = thisBuild;
    private final Path folder;
    /** This machine's name in the cluster file, or null if the whole cluster is here. */
    private final @Nullable String host;

    private Cluster(Path folder, @Nullable String host) {
        this.folder = folder;
        this.host = host;
    }

    /** Starts a new cluster on this machine, with further options for {@code freshet up}. */
    public static Cluster up(Path folder, List<String> options) throws IOException {
        return up(null, folder, options);
    }

    /** The same, with the {@code freshet} in an earlier release's folder, until {@link #useThisBuild}. */
    public static Cluster up(@Nullable Path release, Path folder, List<String> options) throws IOException {
        Cluster cluster = new Cluster(folder, null);
        if (release != null) {
            cluster.useRelease(release);
        }
        cluster.freshet(List.of("up", "--allow-faults"), options);
        return cluster;
    }

    /** Starts the nodes that a cluster file puts on this host. */
    public static Cluster join(Path folder, Path clusterFile, String host) throws IOException {
        Files.copy(clusterFile, Files.createDirectories(folder).resolve("cluster.json"));
        Cluster cluster = new Cluster(folder, host);
        cluster.startAll();
        return cluster;
    }

    /** Takes a cluster that agents run on other machines. */
    public static Cluster on(Path folder) {
        return new Cluster(folder, "");
    }

    /** Starts a new history from a backup, on this machine. */
    public static Cluster restore(Shelter backup, Path folder, int port) throws IOException {
        Cluster cluster = new Cluster(folder, null);
        run(
                cluster.line(List.of("restore", "--new-history", "--port=" + port, "--from"), backup.words()),
                backup.environment());
        return cluster;
    }

    /** Whether the run's clients are on this machine. Among several, that is the one without nodes. */
    public boolean isDirectedHere() throws IOException {
        return host == null || namesHere().isEmpty();
    }

    public boolean isOfEarlierRelease() {
        return !command.equals(thisBuild);
    }

    public void useThisBuild() {
        command = thisBuild;
    }

    public void useRelease(Path release) {
        command = release.toAbsolutePath().resolve("freshet");
    }

    public boolean isHere(Node node) throws IOException {
        return namesHere().contains(node.name());
    }

    public List<Gateway> gateways() throws IOException {
        String password = file().path("settings").path("password").asText();
        return file().path("nodes")
                .valueStream()
                .filter(node -> node.path("role").asText().equals("gateway"))
                .map(node -> new Gateway(
                        node.path("name").asText(),
                        node.path("host").asText(),
                        node.path("sql_port").asInt(),
                        node.path("http_port").asInt(),
                        password))
                .toList();
    }

    public boolean hasStandbys() throws IOException {
        return file().path("settings").path("standbys").asInt(1) > 0;
    }

    /** How long the sources' logs are kept. */
    public Duration retention() throws IOException {
        return Duration.ofSeconds(
                file().path("settings").path("source.retention_seconds").asInt(900));
    }

    /** A setting as the cluster file has it, or else empty. */
    public String setting(String name) throws IOException {
        return file().path("settings").path(name).asText("");
    }

    public Path folder() {
        return folder;
    }

    public Status status() throws IOException {
        return new Status(JSON.readTree(freshet(List.of("status", "--json"), List.of())));
    }

    /** Returns when the processes are gone. */
    public void kill(List<Node> nodes) throws IOException {
        signal("KILL", nodes);
        while (nodes.stream().anyMatch(Node::runsHere)) {
            Pause.millis(10);
        }
    }

    public void pause(List<Node> nodes) throws IOException {
        signal("STOP", nodes);
    }

    public void resume(List<Node> nodes) throws IOException {
        signal("CONT", nodes);
    }

    public void start(Node node) throws IOException {
        if (isHere(node)) {
            freshet(List.of("start", node.name()), List.of());
        }
    }

    /** Starts a voter again after it was lost for good. */
    public void replace(Node voter) throws IOException {
        if (isHere(voter)) {
            freshet(List.of("replace", voter.name()), List.of());
        }
    }

    /** Changes one of the layout's numbers, as in {@code --workers=5}. */
    public void apply(String option) throws IOException {
        freshet(List.of("apply", option), List.of());
    }

    public void drain(List<String> nodes) throws IOException {
        freshet(List.of("drain"), nodes);
    }

    public void restart() throws IOException {
        freshet(List.of("restart"), List.of());
    }

    public void raiseVersion() throws IOException {
        freshet(List.of("versions", "--raise"), List.of());
    }

    public void backUp(Shelter backup) throws IOException {
        run(line(List.of("backup", "--to"), backup.words()), backup.environment());
    }

    /** Begins a command, and leaves its process and its errors to the caller. */
    public Process begin(String... words) throws IOException {
        return new ProcessBuilder(line(List.of(words), List.of()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    public void restoreStores(Path backup) throws IOException {
        freshet(List.of("restore", "--from", backup.toString()), List.of());
    }

    /** Starts all nodes when none is running. */
    public void startAll() throws IOException {
        if (host == null) {
            freshet(List.of("up", "--allow-faults"), List.of());
            return;
        }
        startAtOnce(namesHere());
    }

    /** Says in the end whether the cluster came to serve, which it won't if it is killed meanwhile. */
    public CompletableFuture<Boolean> startAllAside() {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        startAll();
                        return true;
                    } catch (IOException _) {
                        return false;
                    }
                },
                Thread::startVirtualThread);
    }

    /** Kills every node that {@code up} has started, and returns when they are gone. */
    public void down() throws IOException {
        // The command takes a second to start, which would miss the moment.
        for (File file : Folders.children(folder.resolve("run").toFile())) {
            try {
                String pid = file.getName().endsWith(".pid")
                        ? Files.readString(file.toPath()).strip()
                        : "";
                if (pid.matches("\\d+")) {
                    ProcessHandle.of(Long.parseLong(pid))
                            .filter(process ->
                                    process.info().commandLine().orElse("").contains(folder.toString()))
                            .ifPresent(ProcessHandle::destroyForcibly);
                }
            } catch (NoSuchFileException _) {
                // Its node has ended meanwhile.
            }
        }
        freshet(List.of("down"), List.of());
    }

    /** Starts those of the nodes that are on this machine. */
    public void start(List<Node> nodes) throws IOException {
        startAtOnce(nodes.stream().map(Node::name).filter(namesHere()::contains).toList());
    }

    private void startAtOnce(List<String> names) {
        names.parallelStream().forEach(name -> {
            try {
                freshet(List.of("start", name), List.of());
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    /** Has a worker pause itself as soon as it has a finished delta in hand. */
    public void freeze(Node worker) throws IOException {
        fault(List.of("freeze", worker.name()));
    }

    public void lag(Node replica, int seconds) throws IOException {
        fault(List.of("lag", replica.name(), Integer.toString(seconds)));
    }

    public void isolate(List<Node> nodes) throws IOException {
        fault(Stream.concat(Stream.of("isolate"), nodes.stream().map(Node::name))
                .toList());
    }

    /** Makes a node slow until {@link #heal}, in a way that {@code freshet fault} names. */
    public void sicken(String sickness, Node node) throws IOException {
        fault(List.of(sickness, node.name()));
    }

    public void heal() throws IOException {
        fault(List.of("heal"));
    }

    /** Stops the nodes on this machine. */
    @Override
    public void close() throws IOException {
        kill(status().nodes());
    }

    private JsonNode file() throws IOException {
        return JSON.readTree(folder.resolve("cluster.json").toFile());
    }

    private List<String> namesHere() throws IOException {
        return file().path("nodes")
                .valueStream()
                .filter(node -> host == null || node.path("host").asText().equals(host))
                .map(node -> node.path("name").asText())
                .toList();
    }

    private void fault(List<String> words) throws IOException {
        if (isDirectedHere()) {
            freshet(List.of("fault"), words);
        }
    }

    private static void signal(String name, List<Node> nodes) throws IOException {
        signal(name, nodes.stream().filter(Node::runsHere).mapToLong(Node::pid).toArray());
    }

    public static void signal(String name, long... pids) throws IOException {
        List<String> line = new ArrayList<>(List.of("sh", "-c", "kill -" + name + " \"$@\"", "sh"));
        if (line.addAll(LongStream.of(pids).mapToObj(Long::toString).toList())) {
            run(line, Map.of());
        }
    }

    private String freshet(List<String> words, List<String> more) throws IOException {
        return run(line(words, more), Map.of());
    }

    private List<String> line(List<String> words, List<String> more) {
        List<String> line = new ArrayList<>(List.of(command.toString()));
        line.addAll(words);
        line.addAll(more);
        line.addAll(List.of("--dir", folder.toString()));
        return line;
    }

    private static String run(List<String> line, Map<String, String> environment) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(line);
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", line) + " failed: " + errors.strip());
        }
        return output;
    }
}
