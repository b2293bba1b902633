package io.freshet.runtime.real;

import io.freshet.runtime.disk.Inheritance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The version of everything in a node's folder, kept as the name of an empty file, which no torn write or flipped bit
 * can change. A build opens no later version than it writes, so it never misreads another's data.
 */
public final class FolderFormat {
    /** Raise it with any change to a stored format that this build's readers could not take both ways. */
    public static final int VERSION = 5;

    /** This build reads the files of every version since this one as they are, and replaces them as it goes on. */
    private static final int OLDEST = 2;

    /** Folders before this version may hold what their release computed wrongly: see {@link Inheritance}. */
    private static final int FIRST_TRUSTED = 4;

    /** Folders of this version had no stamp. */
    private static final String UNSTAMPED = "1";

    private static final String PREFIX = "format-";

    /** A restore may leave its mark in a folder that is otherwise empty. */
    private static final Set<String> NOT_DATA = Set.of("lock", "lost+found", "restored");

    private FolderFormat() {}

    /**
     * Stamps an empty folder or that of an earlier release, and checks any other. One rename does it, before any data
     * is written, so a crash leaves a folder that is wholly of the old version or is marked as the new.
     *
     * @throws IOException with a one-line message, if the folder is of another version
     */
    static void check(Path folder) throws IOException {
        List<String> names;
        try (Stream<Path> entries = Files.list(folder)) {
            names = entries.map(entry -> entry.getFileName().toString())
                    .filter(name -> !NOT_DATA.contains(name))
                    .toList();
        }
        if (names.isEmpty()) {
            new FolderDisk(folder).open(PREFIX + VERSION).close();
        } else if (!names.contains(PREFIX + VERSION)) {
            String found = names.stream()
                    .filter(name -> name.startsWith(PREFIX))
                    .map(name -> name.substring(PREFIX.length()))
                    .findFirst()
                    .orElse(UNSTAMPED);
            if (IntStream.range(OLDEST, VERSION).mapToObj(Integer::toString).anyMatch(found::equals)) {
                FolderDisk disk = new FolderDisk(folder);
                if (Integer.parseInt(found) < FIRST_TRUSTED) {
                    Inheritance.mark(disk);
                }
                disk.rename(PREFIX + found, PREFIX + VERSION);
                return;
            }
            throw new IOException(folder + " holds data of format " + found + ", and this build reads formats " + OLDEST
                    + " to " + VERSION + ": run the version of Freshet that wrote it");
        }
    }
}
