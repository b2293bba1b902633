package io.freshet.cli.cluster;

import static io.freshet.cli.CommandException.require;

import io.freshet.runtime.config.ClusterConfig;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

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

    /** Waits for other commands that start or stop this cluster's nodes. Closing the channel lets the next one in. */
    FileChannel lock() throws IOException {
        Path file = Files.createDirectories(root.resolve("run")).resolve("lock");
        FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        channel.lock();
        return channel;
    }

    /** Replaces a file at once. Only its owner can read it. */
    static void writePrivately(Path file, String text) throws IOException {
        Path draft = Files.createTempFile(file.getParent(), "draft", ".tmp");
        Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
    }
}
