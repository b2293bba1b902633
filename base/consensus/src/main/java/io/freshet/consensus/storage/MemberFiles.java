package io.freshet.consensus.storage;

import io.freshet.runtime.disk.Disk;
import io.freshet.runtime.disk.DiskFile;
import java.util.List;
import java.util.stream.Stream;

/** Where a member keeps its data, and what can be done with that before it starts. */
public final class MemberFiles {
    public static final String CHECKPOINTS = "raft/checkpoints";
    static final String ENTRIES = "raft/entries";
    static final String BALLOTS = "raft/ballots";
    static final String MAPS = "/maps";

    private MemberFiles() {}

    public static long byteSize(Disk disk) {
        long bytes = 0;
        for (String path : paths(disk)) {
            try (DiskFile file = disk.open(path)) {
                bytes += file.size();
            }
        }
        return bytes;
    }

    /** A time by the wall clock after which it has stored no entry, or 0. */
    static long lastEntryMicros(Disk disk) {
        return pathsIn(disk, CHECKPOINTS, ENTRIES).stream()
                .mapToLong(disk::writtenMicros)
                .max()
                .orElse(0);
    }

    /** Durably deletes it all, and needs no room for that. A crash meanwhile leaves what looks like a damaged folder. */
    public static void erase(Disk disk) {
        paths(disk).forEach(disk::delete);
    }

    private static List<String> paths(Disk disk) {
        return pathsIn(disk, CHECKPOINTS, CHECKPOINTS + MAPS, ENTRIES, BALLOTS);
    }

    private static List<String> pathsIn(Disk disk, String... folders) {
        return Stream.of(folders)
                .flatMap(folder -> disk.list(folder).stream().map(name -> folder + "/" + name))
                .toList();
    }
}
