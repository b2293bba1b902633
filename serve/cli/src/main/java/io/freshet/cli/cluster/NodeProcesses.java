package io.freshet.cli.cluster;

import io.freshet.cli.CommandException;
import io.freshet.cli.node.NodeMain;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.ProcessStop;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Starts, finds and signals the processes of a cluster's nodes. It relies on Linux's {@code /proc}. */
public final class NodeProcesses {
    private static final long MAX_LOG_BYTES = 64 << 20;
    private static final Duration EXIT_LIMIT = Duration.ofSeconds(60);

    private final ClusterFolder folder;

    NodeProcesses(ClusterFolder folder) {
        this.folder = folder;
    }

    /** The node's process. A pid counts only while its command line is that node's, since pids are used again. */
    public Optional<ProcessHandle> find(String node) {
        return find(node, folder.pidFile(node));
    }

    private Optional<ProcessHandle> find(String node, Path pidFile) {
        try {
            long pid = Long.parseLong(Files.readString(pidFile).strip());
            Optional<ProcessHandle> process = ProcessHandle.of(pid);
            String commandLine = new String(Files.readAllBytes(proc(pid, "cmdline")), StandardCharsets.UTF_8);
            return process.filter(_ -> commandLine.endsWith(String.join("\0", identity(node)) + "\0"));
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** Starts a node in a session of its own, where the terminal's signals don't reach it. */
    public Process spawn(NodeSpec spec, ClusterConfig config) throws IOException {
        Process process = spawn(spec, config, List.of(), List.of());
        try {
            ClusterFolder.writePid(folder.pidFile(spec.name()), process.pid());
        } catch (IOException e) {
            // Nobody could find it to stop it.
            end(List.of(process.toHandle()));
            throw e;
        }
        return process;
    }

    /** Starts a node under a {@link Keeper}, and gives that, which ends as the node does until it is told to {@link #keep} it. */
    Process spawnKept(NodeSpec spec, ClusterConfig config, List<String> moreJvmOptions) throws IOException {
        Files.deleteIfExists(folder.pidFile(spec.name()));
        return spawn(spec, config, Keeper.prefix(folder, spec.name()), moreJvmOptions);
    }

    /** Returns when others can {@link #find} the node, or it has ended. */
    void awaitSpawned(String node, Process keeper) {
        CommandException.require(
                Poll.until(() -> find(node).isPresent() || !keeper.isAlive(), EXIT_LIMIT), node + " didn't start");
    }

    /** Tells the keeper of a running node to start it again when it ends by itself. */
    void keep(String node) throws IOException {
        Optional<ProcessHandle> keeper = find(node).flatMap(ProcessHandle::parent);
        if (keeper.isPresent()) {
            ClusterFolder.writePid(folder.keeperFile(node), keeper.get().pid());
        }
    }

    /** Ends the keepers of these nodes, so that none of them is started again. */
    void dismissKeepers(List<String> nodes) {
        end(nodes.stream()
                .flatMap(node -> find(node, folder.keeperFile(node)).stream())
                .toList());
    }

    private Process spawn(NodeSpec spec, ClusterConfig config, List<String> prefix, List<String> moreJvmOptions)
            throws IOException {
        String node = spec.name();
        Path log = folder.logFile(node);
        Durably.createFolder(folder.logFolder());
        trimLog(node);
        Durably.createFolder(folder.nodeFolder(node), Durably.PRIVATE_FOLDER);
        List<String> command = new ArrayList<>(List.of("setsid"));
        command.addAll(prefix);
        Machine machine = Machine.current().plannedFor(config);
        command.add(System.getProperty("java.home") + "/bin/java");
        command.addAll(JvmOptions.of(spec, config, machine));
        command.addAll(moreJvmOptions);
        command.addAll(List.of("-cp", System.getProperty("java.class.path")));
        command.addAll(identity(node));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(log.toFile().getParentFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(log.toFile()));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        return builder.start();
    }

    /** Sets a long log aside. It is copied and cut, since a running node has it open. */
    public void trimLog(String node) throws IOException {
        Path log = folder.logFile(node);
        if (log.toFile().length() > MAX_LOG_BYTES) {
            Files.copy(log, log.resolveSibling(node + ".log.old"), StandardCopyOption.REPLACE_EXISTING);
            Files.write(log, new byte[0]);
        }
    }

    /**
     * Kills nodes, paused ones too, and returns when their files and ports are free. Nodes have no orderly way to stop:
     * what they acknowledged is on disk already, and so every start exercises the recovery that a crash needs.
     */
    public void kill(List<String> nodes) {
        dismissKeepers(nodes);
        end(nodes.stream().map(this::find).flatMap(Optional::stream).toList());
    }

    private static void end(List<ProcessHandle> processes) {
        processes.forEach(ProcessHandle::destroyForcibly);
        if (!Poll.until(() -> processes.stream().allMatch(NodeProcesses::hasEnded), EXIT_LIMIT)) {
            throw new CommandException("some nodes are still running " + EXIT_LIMIT.toSeconds() + " s after SIGKILL");
        }
    }

    /** A node's pause. Closing it wakes the node, and fails if something else has woken or ended that meanwhile. */
    public interface Pause extends Closeable {}

    /** Returns when every thread has stopped, so that the node's files no longer change. */
    public Pause pause(String node) throws IOException {
        ProcessHandle process = find(node).orElseThrow(() -> new CommandException(node + " is not running"));
        ProcessStop stop = new ProcessStop(process.pid());
        if (!Poll.until(() -> isStopped(process) || hasEnded(process), EXIT_LIMIT) || hasEnded(process)) {
            stop.close();
            throw new CommandException(node + " didn't stop");
        }
        return () -> {
            boolean lasted = isStopped(process);
            stop.close();
            CommandException.require(lasted, node + " didn't stay paused");
        };
    }

    private List<String> identity(String node) {
        return List.of(
                NodeMain.class.getName(),
                folder.configFile().toString(),
                node,
                folder.nodeFolder(node).toString());
    }

    /** In a container nobody may reap an orphan, so a zombie whose other threads are gone counts as ended. */
    public static boolean hasEnded(ProcessHandle process) {
        try {
            String status = Files.readString(proc(process.pid(), "status"));
            return !process.isAlive() || (status.contains("State:\tZ") && status.matches("(?s).*Threads:\t[01]\n.*"));
        } catch (IOException e) {
            return true;
        }
    }

    private static boolean isStopped(ProcessHandle process) {
        try (Stream<Path> threads = Files.list(proc(process.pid(), "task"))) {
            for (Path thread : threads.toList()) {
                if (!Files.readString(thread.resolve("status")).contains("State:\tT")) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            return false; // A thread has just ended.
        }
    }

    private static Path proc(long pid, String file) {
        return Path.of("/proc", Long.toString(pid), file);
    }
}
