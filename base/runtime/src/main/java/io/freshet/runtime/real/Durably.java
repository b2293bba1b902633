package io.freshet.runtime.real;

import io.freshet.core.Check;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * Changes to files that survive a loss of power once they return. Each syncs the thing itself and the folder that names it,
 * since a file system without a journal saves neither for the other.
 */
public final class Durably {
    public static final FileAttribute<Set<PosixFilePermission>> PRIVATE_FOLDER =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private Durably() {}

    /** Creates a folder unless it exists, and those above it, which don't get the attributes. */
    public static Path createFolder(Path folder, FileAttribute<?>... attributes) throws IOException {
        if (!Files.isDirectory(folder)) {
            createFolder(parentOf(folder));
            Files.createDirectories(folder, attributes);
            syncWithName(folder);
        }
        return folder;
    }

    /** Creates or replaces a file at once. Only its owner can read it. */
    public static void writePrivately(Path file, byte[] content) throws IOException {
        Path draft = Files.createTempFile(parentOf(file), "draft", ".tmp");
        try {
            sync(Files.write(draft, content));
            move(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    public static Path move(Path from, Path to) throws IOException {
        Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        syncWithName(to);
        sync(parentOf(from));
        return to;
    }

    public static void delete(Path file) throws IOException {
        Files.delete(file);
        sync(parentOf(file));
    }

    /** Saves a file or folder that was just made. */
    public static void syncWithName(Path path) throws IOException {
        sync(path);
        sync(parentOf(path));
    }

    /**
     * Also saves which inodes are in use, which syncing a file doesn't on ext4 without a journal. Its repair after a loss of
     * power can otherwise write over new folders. Java has no call for this.
     */
    public static void syncFileSystem(Path path) throws IOException {
        Process sync = new ProcessBuilder("sync", "-f", path.toAbsolutePath().toString()).start();
        if (sync.onExit().join().exitValue() != 0) {
            throw new IOException("cannot sync the file system of " + path);
        }
    }

    static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }

    private static Path parentOf(Path path) {
        return Check.notNull(path.toAbsolutePath().getParent(), "the folder of " + path);
    }
}
