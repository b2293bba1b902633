package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.bench.drive.Parallel;
import io.freshet.cli.CommandException;
import io.freshet.cli.node.NodeMain;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.Readiness;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The nodes under one folder, and the commands that start and stop them. */
public final class LocalCluster {
    /** Long enough to replay a big cluster's logs. A node that fails ends the wait at once. */
    private static final Duration START_LIMIT = Duration.ofMinutes(10);
    /** How long a node that was killed an instant ago may take to let go of its pid and ports. */
    private static final Duration DYING_LIMIT = Duration.ofSeconds(3);

    private static final int MOST_STARTED_AT_ONCE = 64;

    private final ClusterFolder folder;
    private final ClusterConfig config;
    private final NodeProcesses processes;
    private final List<String> extraJvmOptions = new ArrayList<>();

    private LocalCluster(ClusterFolder folder, ClusterConfig config) {
        this.folder = folder;
        this.config = config;
        this.processes = new NodeProcesses(folder);
    }

    public static LocalCluster open(Path path) throws IOException {
        ClusterFolder folder = ClusterFolder.open(path);
        return new LocalCluster(folder, ClusterConfig.load(folder.configFile()));
    }

    /** Writes a new cluster's file, and starts nothing. */
    public static LocalCluster create(Path path, ClusterConfig config) throws IOException {
        Ports.requireFree(config.nodes());
        ClusterFolder folder = ClusterFolder.create(path);
        try (FileChannel _ = folder.lock()) {
            folder.found(config);
        }
        return new LocalCluster(folder, config);
    }

    public ClusterFolder folder() {
        return folder;
    }

    public ClusterConfig config() {
        return config;
    }

    public NodeProcesses processes() {
        return processes;
    }

    public boolean isRunning() {
        return config.nodes().stream()
                .anyMatch(node -> processes.find(node.name()).isPresent());
    }

    /** Whether these nodes keep their data here, and not on other machines or in folders that something else has chosen. */
    public boolean holds(List<String> nodes) {
        Predicate<String> hasFolder = node -> Files.exists(folder.nodeFolder(node));
        return nodes.stream().allMatch(hasFolder)
                || (config.runsInOneFolder()
                        && config.names(Role.CONTROLLER).stream().anyMatch(hasFolder));
    }

    /** Those of these nodes that a command has started from this folder, and that still run. An agent's are its own. */
    public List<String> startedHere(Collection<String> nodes) throws IOException {
        return folder.hasAgent()
                ? List.of()
                : nodes.stream()
                        .filter(node -> processes.find(node).isPresent())
                        .toList();
    }

    /**
     * Whether this folder has only a copy of the file, of a cluster that an agent, a supervisor or another folder runs on this
     * machine. A node that was started here would leave its real folder behind, to come back stale.
     */
    public boolean isRunByOthers() throws IOException {
        List<String> all = config.nodes().stream().map(NodeSpec::name).toList();
        if (!config.runsInOneFolder() || !startedHere(all).isEmpty()) {
            return false;
        }
        try (Admin admin = new Admin(config)) {
            return !admin.reports(all).isEmpty();
        }
    }

    /** This cluster with a changed file. Nodes read it when they start, so none may be running. */
    public LocalCluster reconfigure(ClusterConfig changed) throws IOException {
        if (changed.equals(config)) {
            return this;
        }
        try (FileChannel _ = folder.lock()) {
            require(!isRunning(), "the cluster is running with other options: stop it with freshet down first");
            changed.save(folder.configFile());
        }
        return new LocalCluster(folder, changed);
    }

    /** This cluster with a later membership, which its file has already. */
    public LocalCluster with(ClusterConfig later) {
        LocalCluster changed = new LocalCluster(folder, later);
        changed.extraJvmOptions.addAll(extraJvmOptions);
        return changed;
    }

    /** Starts those of these nodes that have no process, and doesn't wait for them. */
    public void startStopped(List<String> names) throws IOException {
        try (FileChannel _ = folder.lock()) {
            keep(spawn(names.stream()
                            .filter(name -> processes.find(name).isEmpty())
                            .map(config::node)
                            .toList())
                    .keySet());
        }
    }

    /** Makes the nodes that are started from here on end when this process does, even if it is killed. */
    public void tieNodesToThisProcess() {
        tieNodesTo(ProcessHandle.current().pid());
    }

    /** The same for another process. */
    public void tieNodesTo(long pid) {
        extraJvmOptions.add("-D" + NodeMain.OWNER_PROPERTY + "=" + pid);
    }

    /** Starts every node that isn't running, and returns when the cluster serves. */
    public void up() throws IOException {
        requireFinished();
        up(_ -> true);
    }

    /** The same without the gateways, so that no client gets in. */
    public void upWithoutGateways() throws IOException {
        up(node -> node.role() != Role.GATEWAY);
    }

    /** A change of the membership may have outlived its command, and then the cluster's file is behind the controller. */
    private void up(Predicate<NodeSpec> wanted) throws IOException {
        List<NodeSpec> nodes = config.nodes().stream().filter(wanted).toList();
        Map<String, Process> started;
        try (FileChannel _ = folder.lock()) {
            folder.saveUrl(config);
            started = spawn(nodes.stream()
                    .filter(node -> processes.find(node.name()).isEmpty())
                    .toList());
        }
        Optional<Membership> news;
        try (Readiness readiness = Readiness.following(config)) {
            await(started, () -> readiness.news().isPresent() ? Optional.empty() : readiness.whyNotServing(wanted));
            news = readiness.news();
        }
        if (news.isPresent()) {
            with(folder.saveMembership(news.get())).up(wanted);
        } else {
            // An earlier command may have been interrupted between starting a node and keeping it.
            keep(nodes.stream().map(NodeSpec::name).toList());
        }
    }

    /** Stops these nodes and gives them new folders: all of them or, if this fails or is interrupted early, none. */
    public void replaceFolders(List<String> nodes, FolderSwitch.Builder builder) throws IOException {
        try (FileChannel _ = folder.lock()) {
            FolderSwitch change = new FolderSwitch(folder);
            change.prepare(nodes, builder);
            processes.kill(nodes);
            change.decide();
            change.finish();
        }
    }

    /** Makes the folders fit to start nodes on, after a restore that was interrupted. */
    public void settleFolders() throws IOException {
        requireFinished();
        try (FileChannel _ = folder.lock()) {
            new FolderSwitch(folder).finish();
        }
    }

    /** Fails if this is the folder of a new history that has yet to get all of its backup. */
    public void requireFinished() {
        require(
                !Files.exists(folder.unfinishedMark()),
                folder.root() + " holds a restore that has not finished: run that command again");
    }

    /** Returns when the cluster serves, whoever starts its nodes. */
    public void awaitServing() {
        try (Readiness readiness = new Readiness(config)) {
            await(Map.of(), () -> readiness.whyNotServing(_ -> true));
        }
    }

    /** Starts one node, and returns when it answers. It may still have to catch up, which can take its peers. */
    public void start(String name) throws IOException {
        requireFinished();
        NodeSpec node = config.node(name);
        require(
                Files.exists(folder.nodeFolder(name)) || !isRunByOthers(),
                "the cluster runs from other folders: start " + name
                        + " where its folder is, as the others were started");
        Map<String, Process> started;
        try (FileChannel _ = folder.lock()) {
            require(Poll.until(() -> processes.find(name).isEmpty(), DYING_LIMIT), name + " is running already");
            started = spawn(List.of(node));
        }
        try (Readiness readiness = new Readiness(config)) {
            await(started, () -> {
                require(started.values().stream().noneMatch(LocalCluster::hasLeft), name + " has left the cluster");
                return readiness.whyNotAnswering(name);
            });
        }
        processes.keep(name);
    }

    public void down() throws IOException {
        try (FileChannel _ = folder.lock()) {
            processes.kill(ClusterConfig.load(folder.configFile()).nodes().stream()
                    .map(NodeSpec::name)
                    .toList());
        }
    }

    private Map<String, Process> spawn(List<NodeSpec> nodes) throws IOException {
        require(config.layout() == null, "this cluster's nodes are started by freshet agent, on each of its machines");
        new FolderSwitch(folder).finish();
        processes.dismissKeepers(nodes.stream().map(NodeSpec::name).toList());
        if (!Poll.until(() -> Ports.problem(nodes).isEmpty(), DYING_LIMIT)) {
            Ports.requireFree(nodes);
        }

        Map<String, Process> started = new LinkedHashMap<>();
        // One after another, the last would wait for seconds behind the JVMs of the first.
        List<Process> keepers = Parallel.map(
                nodes,
                Math.clamp(nodes.size(), 1, MOST_STARTED_AT_ONCE),
                (_, node) -> processes.spawnKept(node, config, extraJvmOptions));
        for (int i = 0; i < nodes.size(); i++) {
            started.put(nodes.get(i).name(), keepers.get(i));
        }
        started.forEach(processes::awaitSpawned);
        return started;
    }

    private void keep(Collection<String> nodes) throws IOException {
        for (String node : nodes) {
            processes.keep(node);
        }
    }

    private void await(Map<String, Process> started, Supplier<Optional<String>> obstacle) {
        boolean cleared = Poll.until(
                () -> {
                    started.forEach(this::requireAlive);
                    return obstacle.get().isEmpty();
                },
                START_LIMIT);
        if (!cleared) {
            obstacle.get().ifPresent(reason -> {
                throw new CommandException("after " + START_LIMIT.toMinutes() + " minutes, " + reason);
            });
        }
    }

    private static boolean hasLeft(Process node) {
        return !node.isAlive() && node.exitValue() == 0;
    }

    private void requireAlive(String node, Process process) {
        if (!process.isAlive() && !hasLeft(process)) {
            Path log = folder.logFile(node);
            throw new CommandException(
                    node + " stopped with status " + process.exitValue() + " (see " + log + "): " + lastWords(log));
        }
    }

    /** The last line of a log that isn't a frame of a stack trace. */
    private static String lastWords(Path log) {
        try (Stream<String> lines = Files.lines(log)) {
            return lines.filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .reduce("", (_, later) -> later);
        } catch (IOException e) {
            return e.toString();
        }
    }
}
