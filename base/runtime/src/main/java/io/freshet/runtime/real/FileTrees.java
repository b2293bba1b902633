package io.freshet.runtime.real;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Operations on a folder and everything in it. */
public final class FileTrees {
    private FileTrees() {}

    /** Does nothing if there is no such folder. */
    public static void delete(Path root) throws IOException {
        for (Path path : Files.exists(root) ? walk(root).reversed() : List.<Path>of()) {
            Files.deleteIfExists(path);
        }
    }

    public static void copy(Path from, Path to) throws IOException {
        for (Path path : walk(from)) {
            Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
        }
    }

    /** Returns when it would all survive a loss of power. */
    public static void sync(Path root) throws IOException {
        for (Path path : walk(root)) {
            Durably.sync(path);
        }
        Durably.syncWithName(root);
    }

    /** The files in a folder at any depth, in order of their names. A file stands for itself, and a missing one for none. */
    public static List<Path> files(Path root) throws IOException {
        return Files.exists(root)
                ? walk(root, FileVisitOption.FOLLOW_LINKS).stream()
                        .filter(path -> !Files.isDirectory(path))
                        .sorted()
                        .toList()
                : List.of();
    }

    /** What deleting a folder would free: the size of the files that have no link outside it. */
    static long ownBytes(Path root) throws IOException {
        Map<Object, Integer> links = new HashMap<>();
        long bytes = 0;
        for (Path path : Files.exists(root) ? walk(root) : List.<Path>of()) {
            if (Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
                    && links.merge(Files.getAttribute(path, "fileKey"), 1, Integer::sum)
                            .equals(Files.getAttribute(path, "unix:nlink"))) {
                bytes += Files.size(path);
            }
        }
        return bytes;
    }

    private static List<Path> walk(Path root, FileVisitOption... options) throws IOException {
        try (Stream<Path> paths = Files.walk(root, options)) {
            return paths.toList();
        }
    }
}
