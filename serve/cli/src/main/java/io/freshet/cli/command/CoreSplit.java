package io.freshet.cli.command;

import io.freshet.cli.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Half of this process's cores for the benchmark's PostgreSQL servers, and half for itself and its cluster. Linux may share a core
 * out by sessions, and each of 800 backends is one: see {@code journal/postgres-speed.md}.
 *
 * @param replica those of MySQL's replica
 */
record CoreSplit(List<Integer> servers, List<Integer> replica, List<Integer> rest) {
    private static final int LEAST_CORES = 16;
    private static final int TRIES = 5;
    private static final String ALLOWED = "Cpus_allowed_list:";

    /** None if the halves would be too small to take each other's bursts. */
    static Optional<CoreSplit> ofThisProcess() {
        try {
            return Files.readAllLines(Path.of("/proc/self/status")).stream()
                    .filter(line -> line.startsWith(ALLOWED))
                    .findFirst()
                    .filter(_ -> Runtime.getRuntime().availableProcessors() >= LEAST_CORES)
                    .map(line -> of(line.substring(ALLOWED.length()).strip()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Of a list such as {@code 0-7,12}. */
    static CoreSplit of(String list) {
        List<Integer> cores = Arrays.stream(list.split(","))
                .map(range -> range.split("-", 2))
                .flatMapToInt(ends ->
                        IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1])))
                .boxed()
                .toList();
        return new CoreSplit(
                cores.subList(cores.size() / 2, cores.size()), List.of(), cores.subList(0, cores.size() / 2));
    }

    /** Gives a quarter of the servers' cores to the replica. Its threads wake each other for every commit, and can't wait behind backends each time. */
    CoreSplit withReplicaApart() {
        int shared = servers.size() * 3 / 4;
        return new CoreSplit(servers.subList(0, shared), servers.subList(shared, servers.size()), rest);
    }

    /** For this process, and those that it starts from now on. */
    void leaveServersCores() {
        moveTo(rest);
    }

    <T> T on(List<Integer> cores, Supplier<T> starter) {
        moveTo(cores);
        try {
            return starter.get();
        } finally {
            moveTo(rest);
        }
    }

    private static void moveTo(List<Integer> cores) {
        String list = cores.stream().map(String::valueOf).collect(Collectors.joining(","));
        // It fails if a thread ends while it goes through them.
        CommandException.require(
                IntStream.range(0, TRIES).anyMatch(_ -> taskset(list)),
                "taskset could not move the benchmark to cores " + list);
    }

    private static boolean taskset(String list) {
        try {
            return new ProcessBuilder(
                                    "taskset",
                                    "--all-tasks",
                                    "--pid",
                                    "--cpu-list",
                                    list,
                                    Long.toString(ProcessHandle.current().pid()))
                            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                            .redirectError(ProcessBuilder.Redirect.INHERIT)
                            .start()
                            .onExit()
                            .join()
                            .exitValue()
                    == 0;
        } catch (IOException e) {
            throw new CommandException("--postgres needs taskset, from util-linux: " + e.getMessage());
        }
    }
}
