package io.freshet.cli.cluster;

import io.freshet.runtime.real.Durably;
import io.freshet.runtime.real.FileTrees;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A node's folder may be a mount point or a link, which gives the node a disk of its own. Then only its contents can move. */
final class FixedFolders {
    private FixedFolders() {}

    /** Durably moves what a folder holds to a new one. The folder is then gone or, if it is fixed in its place, empty. */
    static void vacate(Path folder, Path to) throws IOException {
        if (!rename(folder, to)) {
            copyContents(folder, Durably.createFolder(to, Durably.PRIVATE_FOLDER));
            clear(folder);
        }
    }

    static void copyContents(Path from, Path to) throws IOException {
        for (Path entry : contents(from)) {
            Path copy = to.resolve(from.relativize(entry));
            FileTrees.copy(entry, copy);
            FileTrees.sync(copy);
        }
    }

    static void clear(Path folder) throws IOException {
        for (Path entry : contents(folder)) {
            FileTrees.delete(entry);
        }
        Durably.syncWithName(folder);
    }

    /** Returns false, and does nothing, if the folder is fixed. Only trying tells every mount point from a plain folder. */
    static boolean rename(Path folder, Path to) throws IOException {
        if (Files.isSymbolicLink(folder)) {
            return false;
        }
        try {
            Durably.move(folder, to);
            return true;
        } catch (FileSystemException e) {
            if (!Files.isDirectory(folder)) {
                throw e;
            }
            return false;
        }
    }

    private static List<Path> contents(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.filter(entry -> !entry.endsWith("lost+found")).toList();
        }
    }
}
