package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives each worker of a local cluster cores of its own, and all other processes the rest. It needs Linux. */
public record Pinning(List<String> workerCores, List<String> otherCores) {
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** The workers get the last of the cores that this process may use. */
    public static Pinning forWorkers(int workers, int coresEach) throws IOException {
        List<String> cores = Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .flatMap(line ->
                        Stream.of(line.substring(ALLOWED.length()).strip().split(",")))
                .map(span -> span.split("-"))
                .flatMap(ends -> IntStream.rangeClosed(
                                Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
                        .mapToObj(Integer::toString))
                .toList();
        int others = cores.size() - workers * coresEach;
        require(
                others > 0,
                workers + " workers and the other nodes need more than this machine's " + cores.size() + " cores");
        return new Pinning(
                cores.subList(others, cores.size()).stream()
                        .gather(Gatherers.windowFixed(coresEach))
                        .map(own -> String.join(",", own))
                        .toList(),
                cores.subList(0, others));
    }

    public void apply(LocalCluster cluster) throws IOException {
        apply(cluster, Role.WORKER);
    }

    /** The same with the nodes of another role in place of the workers. */
    public void apply(LocalCluster cluster, Role role) throws IOException {
        String shared = String.join(",", otherCores);
        Iterator<String> own = workerCores.iterator();
        pin(ProcessHandle.current(), shared);
        for (NodeSpec node : cluster.config().nodes()) {
            pin(cluster.processes().find(node.name()).orElseThrow(), node.role() == role ? own.next() : shared);
        }
    }

    private static void pin(ProcessHandle process, String cores) throws IOException {
        Process taskset = new ProcessBuilder(
                        "taskset", "--all-tasks", "--pid", "--cpu-list", cores, Long.toString(process.pid()))
                .redirectOutput(Redirect.DISCARD)
                .start();
        require(taskset.onExit().join().exitValue() == 0, "taskset couldn't pin process " + process.pid());
    }
}
