package io.freshet.capture;

import io.freshet.runtime.disk.Disk;

/**
 * Judges whether a node's disk has room to open a source. To replay a log takes disk, and a node that died of that at every
 * start would host no other source, nor hear of a drop. A start deletes the scratch files, but the replay makes them again, so
 * their space is not counted as free. That is remembered through further starts, as the name of an empty file.
 */
final class OpeningRoom {
    private static final String FOLDER = "scratch-owed";

    private final Disk disk;
    private final long reserveBytes;
    private long owedBytes;

    /** @param clearedBytes what this start has freed of scratch files */
    OpeningRoom(Disk disk, long reserveBytes, long clearedBytes) {
        this.disk = disk;
        this.reserveBytes = reserveBytes;
        long remembered =
                disk.list(FOLDER).stream().mapToLong(Long::parseLong).max().orElse(0);
        this.owedBytes = Math.max(remembered, clearedBytes);
        if (clearedBytes > remembered && isNearlyFull() && disk.freeBytes() >= reserveBytes) {
            disk.open(FOLDER + "/" + clearedBytes).close();
        }
    }

    private boolean isNearlyFull() {
        return freeBytes() < reserveBytes;
    }

    /** Whether to open a source whose files take this much. */
    boolean suffices(long sourceBytes) {
        return freeBytes() >= Math.min(reserveBytes, sourceBytes);
    }

    /** Every source that had scratch files has been opened, or one of them is gone. */
    void forgetScratch() {
        if (owedBytes > 0) {
            owedBytes = 0;
            disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
        }
    }

    private long freeBytes() {
        return Math.max(0, disk.freeBytes() - owedBytes);
    }
}
