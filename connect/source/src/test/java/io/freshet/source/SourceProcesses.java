package io.freshet.source;

import io.freshet.runtime.Env;
import io.freshet.runtime.Node;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** One source's five nodes as processes on this machine, for {@link SourceBenchmark}. */
final class SourceProcesses implements AutoCloseable {
    static final String NAME = "s";

    private static final String HOST = "127.0.0.1";
    /** What {@code freshet up} gives a source's nodes on a big machine. */
    private static final String JVM_OPTIONS = "-Xmx3g -Xms256m -XX:+UseG1GC -XX:MaxNewSize=256m -XX:G1HeapRegionSize=4m"
            + " -XX:MaxGCPauseMillis=10 -XX:ParallelGCThreads=4 -XX:ConcGCThreads=1 -XX:+UseTransparentHugePages"
            + " -XX:GCTimeRatio=4 -XX:MinHeapFreeRatio=10 -XX:MaxHeapFreeRatio=30"
            + " -XX:+PerfDisableSharedMem --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow";

    private final Path folder;
    private final ClusterConfig config;
    private final Map<String, Process> processes = new TreeMap<>();

    /** Starts the nodes. Each system property {@code source.*} becomes a cluster setting. */
    SourceProcesses(Path folder, int firstPort) throws IOException {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int i = 1; i <= 5; i++) {
            int port = firstPort + i;
            nodes.add(i <= 3 ? NodeSpec.sourceVoter(NAME, i, HOST, port) : NodeSpec.replica(NAME, i - 3, HOST, port));
        }
        ClusterConfig cluster = ClusterConfig.of(nodes);
        for (String name : System.getProperties().stringPropertyNames()) {
            cluster = name.startsWith("source.") ? cluster.withSetting(name, System.getProperty(name)) : cluster;
        }
        this.folder = Files.createDirectories(folder);
        this.config = cluster;
        config.save(folder.resolve(ClusterConfig.FILE_NAME));
        for (NodeSpec node : nodes) {
            start(node.name());
        }
    }

    /** Runs one node: the arguments are the cluster's folder and the node's name. */
    public static void main(String[] args) throws IOException, InterruptedException {
        Path folder = Path.of(args[0]);
        ClusterConfig config = ClusterConfig.load(folder.resolve(ClusterConfig.FILE_NAME));
        Function<Env, Node> program =
                config.node(args[1]).role() == Role.SOURCE ? SourceVoterNode::start : ReplicaNode::start;
        NodeProcess.start(config, args[1], folder.resolve(args[1]), program).awaitClose();
    }

    ClusterConfig config() {
        return config;
    }

    /** Starts a node, with any JVM options that the system property {@code node.options} adds. */
    void start(String node) throws IOException {
        List<String> command = new ArrayList<>();
        command.add(ProcessHandle.current().info().command().orElseThrow());
        command.addAll(List.of((JVM_OPTIONS + " " + System.getProperty("node.options", "")).split(" ")));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), SourceProcesses.class.getName()));
        command.addAll(List.of(folder.toString(), node));
        processes.put(
                node,
                new ProcessBuilder(command)
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(
                                folder.resolve(node + ".log").toFile()))
                        .start());
    }

    void kill(String node) {
        processes.remove(node).destroyForcibly().onExit().join();
    }

    /** The CPU time that each running node has used. */
    Map<String, Duration> cpu() {
        Map<String, Duration> used = new TreeMap<>();
        processes.forEach((node, process) ->
                used.put(node, process.info().totalCpuDuration().orElse(Duration.ZERO)));
        return used;
    }

    @Override
    public void close() {
        processes.values().forEach(Process::destroy);
        processes.values().forEach(process -> process.onExit().join());
    }
}
