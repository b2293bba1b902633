package io.freshet.runtime.disk;

import java.util.List;
import java.util.OptionalInt;

/** The format that a folder had when a node converted it. It names the last release that read what the folder held by then. */
public final class FormerFormat {
    private static final String PREFIX = "converted-from-";

    private FormerFormat() {}

    /** It is done before the folder's format is raised. */
    public static void note(Disk disk, int format) {
        disk.open(PREFIX + format).close();
    }

    /** A conversion that was cut short may have left an earlier one. */
    public static OptionalInt of(Disk disk) {
        return notes(disk).stream()
                .mapToInt(name -> Integer.parseInt(name.substring(PREFIX.length())))
                .max();
    }

    public static void forget(Disk disk) {
        notes(disk).forEach(disk::delete);
    }

    private static List<String> notes(Disk disk) {
        return disk.list("").stream()
                .filter(name -> name.matches(PREFIX + "\\d{1,9}"))
                .toList();
    }
}
