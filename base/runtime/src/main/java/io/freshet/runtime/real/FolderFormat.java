package io.freshet.runtime.real;

import io.freshet.core.Versions;
import io.freshet.runtime.config.SpokenVersion;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.FormerFormat;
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
 * can change. It is the cluster version that the node has spoken, whichever build ran it, so the earlier build opens the folder
 * until the version is raised. A build opens no later version than it speaks, so it never misreads another's data.
 */
public final class FolderFormat {
    private static final Versions OWN = Versions.OF_THIS_BUILD;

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
        if (names.contains(PREFIX + Versions.FIRST)) {
            // This build may have been stopped just before its rename, and 0.4.0 have converted the folder since.
            FormerFormat.forget(new FolderDisk(folder));
        }
        if (names.isEmpty()) {
            new FolderDisk(folder).open(PREFIX + OWN.oldest()).close();
        } else if (IntStream.rangeClosed(OWN.oldest(), OWN.newest()).noneMatch(own -> names.contains(PREFIX + own))) {
            String found = names.stream()
                    .filter(name -> name.startsWith(PREFIX))
                    .map(name -> name.substring(PREFIX.length()))
                    .findFirst()
                    .orElse(UNSTAMPED);
            if (IntStream.range(OLDEST, OWN.oldest())
                    .mapToObj(Integer::toString)
                    .anyMatch(found::equals)) {
                FolderDisk disk = new FolderDisk(folder);
                if (Integer.parseInt(found) < FIRST_TRUSTED) {
                    Inheritance.mark(disk);
                }
                FormerFormat.note(disk, Integer.parseInt(found));
                // Not the oldest version, since the release before would open the folder, and misread it.
                disk.rename(PREFIX + found, PREFIX + OWN.newest());
                return;
            }
            throw new IOException(folder + " holds data of format " + found + ", and this build reads formats " + OLDEST
                    + " to " + OWN.newest() + ": run the version of Freshet that wrote it");
        }
    }

    /** Tells the process of the version that its folder has, and from now on stamps the folder before the process speaks a higher one. */
    public static void follow(Disk disk, SpokenVersion spoken) {
        spoken.hear(stampOf(disk));
        spoken.stampWith(version -> {
            int stamp = stampOf(disk);
            if (stamp < version) {
                disk.open(PREFIX + stamp).close();
                disk.rename(PREFIX + stamp, PREFIX + version);
            }
        });
    }

    private static int stampOf(Disk disk) {
        return disk.list("").stream()
                .filter(name -> name.matches(PREFIX + "\\d{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max()
                .orElse(Versions.FIRST);
    }
}
