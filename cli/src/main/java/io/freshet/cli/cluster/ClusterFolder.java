package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.status.Logins;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Optional;

/**
 * Where things are in a cluster's folder.
 *
 * @param root a real path, so that every command spells it the same way
 */
public record ClusterFolder(Path root) {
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
        if (!Files.exists(path)) {
            Files.setPosixFilePermissions(Files.createDirectories(path), PosixFilePermissions.fromString("rwx------"));
        }
        return new ClusterFolder(path.toRealPath());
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
        return root.resolve("logs").resolve(node + ".log");
    }

    Path pidFile(String node) {
        return root.resolve("run").resolve(node + ".pid");
    }

    Path keeperFile(String node) {
        return root.resolve("run").resolve(node + ".keeper");
    }

    /** Waits for other commands that start or stop this cluster's nodes. Closing the channel lets the next one in. */
    FileChannel lock() throws IOException {
        Path file = Files.createDirectories(root.resolve("run")).resolve("lock");
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Keeps a second agent out of the folder, until the lock's channel is closed. */
    public FileLock lockForAgent() throws IOException {
        Path file = Files.createDirectories(root.resolve("run")).resolve("agent.lock");
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock();
        if (lock == null) {
            channel.close();
            throw new CommandException("another agent is running in " + root);
        }
        return lock;
    }

    /** Puts the membership in the cluster file, unless that has a later one, and returns the file. The rest is kept. */
    public ClusterConfig saveMembership(Membership membership) throws IOException {
        try (FileChannel _ = lock()) {
            ClusterConfig file = ClusterConfig.load(configFile());
            if (membership.isNewsTo(file.membership())) {
                file = file.with(file.membership().merge(membership));
                file.save(configFile());
            }
            return file;
        }
    }

    /** Renames a node's folder, if it has one, so that a later node of that name starts empty. */
    public Optional<Path> setAside(String node) throws IOException {
        Path aside = root.resolve(node + ".left-" + Instant.now().toEpochMilli());
        return Files.exists(nodeFolder(node)) ? Optional.of(Files.move(nodeFolder(node), aside)) : Optional.empty();
    }

    public void saveUrl(ClusterConfig config) throws IOException {
        writePrivately(urlFile(), Logins.url(config) + "\n");
    }

    /** Replaces a file at once. Only its owner can read it. */
    static void writePrivately(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), "draft", ".tmp");
        Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    }
}
