package io.freshet.checker.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A cluster of processes on this machine. */
public final class LocalCluster implements AutoCloseable {
    private final Path command;
    private final Path folder;

    private LocalCluster(Path command, Path folder) {
        this.command = command;
        this.folder = folder;
    }

    /** Starts a new cluster, with further options for {@code freshet up}. */
    public static LocalCluster start(Path command, Path folder, List<String> options) throws IOException {
        LocalCluster cluster = new LocalCluster(command, folder);
        cluster.freshet(List.of("up", "--allow-faults"), options);
        return cluster;
    }

    public List<Gateway> gateways() throws IOException {
        URI url = URI.create(Files.readString(folder.resolve("url")).strip());
        return status().gateways(Gateway.at(url).password());
    }

    public Status status() throws IOException {
        return new Status(new ObjectMapper().readTree(freshet(List.of("status", "--json"), List.of())));
    }

    /** Returns when the processes are gone. */
    public void kill(List<Node> nodes) throws IOException {
        signal("KILL", nodes);
        for (Node node : nodes) {
            while (isRunning(node)) {
                Pause.millis(10);
            }
        }
    }

    public void pause(List<Node> nodes) throws IOException {
        signal("STOP", nodes);
    }

    public void resume(List<Node> nodes) throws IOException {
        signal("CONT", nodes);
    }

    public void start(Node node) throws IOException {
        freshet(List.of("start", node.name()), List.of());
    }

    /** Starts all nodes after all have died. */
    public void startAll() throws IOException {
        freshet(List.of("up", "--allow-faults"), List.of());
    }

    public void lag(Node replica, int seconds) throws IOException {
        freshet(List.of("fault", "lag", replica.name(), Integer.toString(seconds)), List.of());
    }

    public void isolate(List<Node> nodes) throws IOException {
        freshet(List.of("fault", "isolate"), nodes.stream().map(Node::name).toList());
    }

    public void heal() throws IOException {
        freshet(List.of("fault", "heal"), List.of());
    }

    public Path logs() {
        return folder.resolve("logs");
    }

    @Override
    public void close() throws IOException {
        freshet(List.of("down"), List.of());
    }

    /** A dead process stays listed until its parent collects it, but then it has no command line. */
    public static boolean isRunning(Node node) {
        return ProcessHandle.of(node.pid())
                .flatMap(process -> process.info().command())
                .isPresent();
    }

    private static void signal(String name, List<Node> nodes) throws IOException {
        Stream<String> pids = nodes.stream().filter(LocalCluster::isRunning).map(node -> Long.toString(node.pid()));
        run(Stream.concat(Stream.of("sh", "-c", "kill -" + name + " \"$@\"", "sh"), pids)
                .toList());
    }

    private String freshet(List<String> words, List<String> more) throws IOException {
        List<String> line = new ArrayList<>(List.of(command.toString()));
        line.addAll(words);
        line.addAll(more);
        line.addAll(List.of("--dir", folder.toString()));
        return run(line);
    }

    private static String run(List<String> line) throws IOException {
        Process process = new ProcessBuilder(line).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        String errors = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", line) + " failed: " + errors.strip());
        }
        return output;
    }
}
