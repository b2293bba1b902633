package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.machines.LayoutDrift;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Where things are in a cluster's folder.
 *
 * @param root a real path, so that every command spells it the same way
 */
public record ClusterFolder(Path root) {
    private static final Pattern FIXED_NAMES =
            Pattern.compile("cluster\\.json|url|logs|run|loaded-restore|history-\\d+");

    /** The folder of a cluster that exists. */
    public static ClusterFolder open(Path path) throws IOException {
        require(
                Files.exists(path.resolve(ClusterConfig.FILE_NAME)),
                "there is no cluster in " + path + ": make one with freshet up");
        return new ClusterFolder(path.toRealPath());
    }

    /** A folder that may not exist yet. If it is made here, only its owner can enter it. */
    public static ClusterFolder create(Path path) throws IOException {
        require(!Files.exists(path) || Files.isDirectory(path), path + " is not a folder");
        return new ClusterFolder(
                Durably.createFolder(path, Durably.PRIVATE_FOLDER).toRealPath());
    }

    public Path configFile() {
        return root.resolve(ClusterConfig.FILE_NAME);
    }

    public Path urlFile() {
        return root.resolve("url");
    }

    public Path nodeFolder(String node) {
        return root.resolve(node);
    }

    public Path logFile(String node) {
        return logFolder().resolve(node + ".log");
    }

    Path logFolder() {
        return root.resolve("logs");
    }

    /** It exists until {@code restore --new-history} has loaded everything. */
    public Path unfinishedMark() {
        return root.resolve("unfinished-restore");
    }

    /** A new history on several machines has it from when everything is loaded until its gateways have joined. */
    public Path loadedMark() {
        return root.resolve("loaded-restore");
    }

    /** The names that a new cluster and its nodes make here. */
    public Predicate<String> ownNames() throws IOException {
        List<NodeSpec> nodes =
                Files.exists(configFile()) ? ClusterConfig.load(configFile()).nodes() : List.of();
        return FIXED_NAMES
                .asMatchPredicate()
                .or(name -> nodes.stream().anyMatch(node -> node.name().equals(name)));
    }

    Path pidFile(String node) {
        return root.resolve("run").resolve(node + ".pid");
    }

    Path keeperFile(String node) {
        return root.resolve("run").resolve(node + ".keeper");
    }

    private Path leftMark(String node) {
        return root.resolve("run").resolve(node + ".left");
    }

    /** Whether a node of this name has been taken out of the folder's file, at any time. */
    public boolean hasSeenLeave(String node) {
        return Files.exists(leftMark(node));
    }

    /** Waits for other commands that start or stop this cluster's nodes. Closing the channel lets the next one in. */
    FileChannel lock() throws IOException {
        return awaitLock("lock");
    }

    /** Waits for other backups, each of which would wake the voter that the other is copying. */
    public FileChannel lockForCopy() throws IOException {
        return awaitLock("copy.lock");
    }

    private FileChannel awaitLock(String name) throws IOException {
        FileChannel channel = openLock(name);
        channel.lock();
        return channel;
    }

    private FileChannel openLock(String name) throws IOException {
        Path file = Durably.createFolder(root.resolve("run")).resolve(name);
        return FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    /** Keeps agents out of the folder, until the lock's channel is closed. */
    public FileLock lockForAgent() throws IOException {
        return tryLockForAgent()
                .orElseThrow(() -> new CommandException(
                        "an agent is running in " + root + ": stop that first, and its nodes stop with it"));
    }

    public boolean hasAgent() throws IOException {
        Optional<FileLock> lock = tryLockForAgent();
        if (lock.isPresent()) {
            lock.get().channel().close();
        }
        return lock.isEmpty();
    }

    private Optional<FileLock> tryLockForAgent() throws IOException {
        FileChannel channel = openLock("agent.lock");
        FileLock lock = channel.tryLock();
        if (lock == null) {
            channel.close();
        }
        return Optional.ofNullable(lock);
    }

    /** Whether this is the file of a new history on several machines, which gets its gateways once it has been loaded. */
    public static boolean awaitsGateways(ClusterConfig config) {
        return config.get(ClusterSetting.HISTORY_BASE) > 0
                && config.names(Role.GATEWAY).isEmpty();
    }

    /**
     * Keeps a new history's file from being run on the folders of the old cluster, or of an earlier attempt. The restore
     * would add its rows to theirs.
     */
    public void claimForNewHistory(ClusterConfig config) throws IOException {
        Path claim = root.resolve("history-" + config.get(ClusterSetting.HISTORY_BASE));
        if (Files.exists(claim)) {
            return;
        }
        for (NodeSpec node : config.nodes()) {
            Path data = nodeFolder(node.name());
            require(
                    FileTrees.files(data).isEmpty(),
                    data + " holds another cluster's data, and a new history needs empty folders: move it away");
        }
        Durably.writePrivately(claim, new byte[0]);
    }

    /** Saves a new cluster's file, unless the folder has anything of another cluster. */
    public void found(ClusterConfig config) throws IOException {
        require(!Files.exists(configFile()), root + " holds a cluster already");
        for (NodeSpec node : config.nodes()) {
            Path data = nodeFolder(node.name());
            require(!Files.exists(data), data + " exists, but " + ClusterConfig.FILE_NAME + " is missing beside it");
        }
        config.save(configFile());
    }

    /**
     * Puts the membership in the cluster file, unless that has a later one, and returns the file. Nodes that have left are
     * stopped and set aside first, since only the file as it was still names them.
     */
    public ClusterConfig saveMembership(Membership membership) throws IOException {
        return saveMembership(membership, LayoutDrift::follow);
    }

    /** The same, with what makes the new file of the old one. */
    public ClusterConfig saveMembership(
            Membership membership, BiFunction<ClusterConfig, Membership, ClusterConfig> follow) throws IOException {
        try (FileChannel _ = lock()) {
            ClusterConfig file = ClusterConfig.load(configFile());
            if (!membership.isNewsTo(file.membership())) {
                return file;
            }
            ClusterConfig next = follow.apply(file, file.membership().merge(membership));
            List<String> left = file.nodes().stream()
                    .filter(node -> next.find(node.name())
                            .filter(heir -> heir.joined() == node.joined())
                            .isEmpty())
                    .map(NodeSpec::name)
                    .toList();
            new NodeProcesses(this).kill(left);
            for (String node : left) {
                setAside(node);
                Durably.writePrivately(leftMark(node), new byte[0]);
            }
            if (Files.exists(urlFile())) {
                saveUrl(next);
            }
            next.save(configFile());
            return next;
        }
    }

    /** Moves a node's data aside, if it has a folder, so that a later node of that name starts empty. */
    public Optional<Path> setAside(String node) throws IOException {
        Path aside = root.resolve(node + ".left-" + Instant.now().toEpochMilli());
        if (!Files.exists(nodeFolder(node))) {
            return Optional.empty();
        }
        FixedFolders.vacate(nodeFolder(node), aside);
        return Optional.of(aside);
    }

    public void saveUrl(ClusterConfig config) throws IOException {
        Durably.writePrivately(urlFile(), (Logins.url(config) + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** It is written in place, which works on a full disk. A pid means nothing after a loss of power, so it is not synced. */
    static void writePid(Path file, long pid) throws IOException {
        try (FileChannel channel = FileChannel.open(
                file,
                Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
            channel.truncate(channel.write(StandardCharsets.US_ASCII.encode(pid + "\n")));
        }
    }
}
