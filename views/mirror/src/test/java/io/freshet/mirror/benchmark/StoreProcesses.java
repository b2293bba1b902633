package io.freshet.mirror.benchmark;

import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.NodeProcess;
import io.freshet.store.StoreNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Shards whose voters are processes of their own. */
final class StoreProcesses implements AutoCloseable {
    final ClusterConfig config;
    private final List<Process> processes = new ArrayList<>();

    StoreProcesses(Path folder, int firstPort, int shards) throws IOException {
        List<NodeSpec> nodes = new ArrayList<>();
        for (int i = 0; i < 3 * shards; i++) {
            nodes.add(NodeSpec.store(1 + i / 3, 1 + i % 3, "127.0.0.1", firstPort + i));
        }
        config = ClusterConfig.of(nodes);
        config.save(folder.resolve(ClusterConfig.FILE_NAME));
        for (NodeSpec node : nodes) {
            List<String> command = new ArrayList<>();
            command.add(ProcessHandle.current().info().command().orElseThrow());
            command.addAll(List.of(System.getProperty("storeOptions", "-Xmx2g").split(" ", -1)));
            command.addAll(List.of("-cp", System.getProperty("java.class.path"), StoreProcesses.class.getName()));
            command.addAll(List.of(folder.toString(), node.name()));
            processes.add(new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(folder.resolve(node.name() + ".log").toFile())
                    .start());
        }
    }

    /** Runs one voter until its parent ends. */
    public static void main(String[] args) throws IOException {
        Path folder = Path.of(args[0]);
        ClusterConfig config = ClusterConfig.load(folder.resolve(ClusterConfig.FILE_NAME));
        try (NodeProcess _ = NodeProcess.start(config, args[1], folder.resolve(args[1]), StoreNode::start)) {
            System.in.readAllBytes();
        }
    }

    Duration cpuTime() {
        return processes.stream()
                .map(process -> process.info().totalCpuDuration().orElseThrow())
                .reduce(Duration.ZERO, Duration::plus);
    }

    @Override
    public void close() {
        processes.forEach(Process::destroy);
    }
}
