package io.freshet.runtime.disk;

/**
 * Tells whether a folder was once written by a release of format 2 or 3. Those could lose rows when they read a snapshot
 * of a spilled map, so whatever they copied or computed from one must be made again.
 *
 * <p>Each part of a node that has such data names it, and settles it once it is durably gone or rebuilt. A crash before
 * that leaves it pending, so the rebuilding must be safe to repeat.
 */
public final class Inheritance {
    private static final String MARK = "inherited";

    private Inheritance() {}

    /** Records that an earlier release wrote this folder. It is done before the folder's format is raised. */
    public static void mark(Disk disk) {
        disk.open(MARK).close();
    }

    /** Whether the folder came from an earlier release, and this part of it has not been settled since. */
    public static boolean isPending(Disk disk, String part) {
        return disk.exists(MARK) && !disk.exists(settled(part));
    }

    /** Durably records that nothing is left in this part of what the earlier release made. */
    public static void settle(Disk disk, String part) {
        if (isPending(disk, part)) {
            disk.open(settled(part)).close();
        }
    }

    private static String settled(String part) {
        return MARK + "-and-rebuilt-" + part;
    }
}
