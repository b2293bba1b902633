package io.freshet.runtime.real;

import io.freshet.core.Versions;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.config.SpokenVersion;
import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.FolderStamp;
import io.freshet.runtime.disk.Inheritance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps a folder's {@link FolderStamp} at the cluster version that the node has spoken, whichever build ran it, so the earlier build opens
 * the folder until the version is raised. A build opens no later version than it speaks, so it never misreads another's data.
 */
public final class FolderFormat {
    private static final Versions OWN = Versions.OF_THIS_BUILD;

    /** This build reads the files of every version since this one as they are, and replaces them as it goes on. */
    private static final int OLDEST = 2;

    /** Folders before this version may hold what their release computed wrongly: see {@link Inheritance}. */
    private static final int FIRST_TRUSTED = 4;

    /** Folders of this version had no stamp. */
    private static final int UNSTAMPED = 1;

    /** A restore may leave its mark in a folder that is otherwise empty. */
    private static final Set<String> NOT_DATA = Set.of("lock", "lost+found", "restored");

    private FolderFormat() {}

    /**
     * Stamps an empty folder or that of an earlier release, and checks any other. One rename does it, before any data
     * is written, so a crash leaves a folder that is wholly of the old version or is marked as the new.
     *
     * @param role the controller is the only one whose log the releases before cluster versions read differently
     * @throws IOException with a one-line message, if the folder is of another version
     */
    static void check(Path folder, Role role) throws IOException {
        FolderDisk disk = new FolderDisk(folder);
        try (Stream<Path> entries = Files.list(folder)) {
            if (entries.allMatch(entry -> NOT_DATA.contains(entry.getFileName().toString()))) {
                new FolderStamp(OWN.oldest(), null).write(disk);
                return;
            }
        }
        int found = FolderStamp.of(disk).map(FolderStamp::version).orElse(UNSTAMPED);
        if (found < OLDEST || found > OWN.newest()) {
            throw new IOException(folder + " holds data of format " + found + ", and this build reads formats " + OLDEST
                    + " to " + OWN.newest() + ": run the version of Freshet that wrote it");
        }
        if (found < FIRST_TRUSTED) {
            Inheritance.mark(disk);
        }
        if (found < OWN.oldest()) {
            boolean isReadByItsRules = role == Role.CONTROLLER && found < Versions.FIRST;
            FolderStamp.change(
                    disk,
                    stamp -> new FolderStamp(
                            OWN.oldest(), isReadByItsRules ? Integer.valueOf(found) : stamp.converting()));
        }
    }

    /** Tells the process of the version that its folder has, and from now on stamps the folder before the process speaks a higher one. */
    public static void follow(Disk disk, SpokenVersion spoken) {
        FolderStamp.of(disk).ifPresent(stamp -> spoken.hear(stamp.version()));
        spoken.stampWith(version -> FolderStamp.change(
                disk, stamp -> new FolderStamp(Math.max(stamp.version(), version), stamp.converting())));
    }
}
