package io.freshet.store;

import io.freshet.consensus.Bookmark;
import io.freshet.consensus.ReplicatedGroup;
import io.freshet.runtime.disk.Disk;
import java.util.ArrayList;
import java.util.List;

/**
 * How a voter knows that its folder was put back from a backup: the restore leaves an empty file in it. Such a shard
 * has forgotten some of the frontiers that it published and the tokens that it issued. So it serves nothing until the
 * controller has told it the latest moment, and then shows only later versions and issues only later tokens.
 */
public final class RestoreMarks {
    private static final String FOLDER = "restored";
    private static final String FORKED = FOLDER + "/forked";
    /** Every voter has this mark, because an empty shard may be one that has lost all its disks. */
    private static final String EMPTY_START = "";

    private RestoreMarks() {}

    /**
     * The file to create in the folder of each of a shard's voters, before any of them starts.
     *
     * @param restore the same for all of them, and never used before, such as a random number
     */
    public static String path(long restore) {
        return FOLDER + "/" + Long.toHexString(restore);
    }

    /** Stands for a loss of steps that was noticed at this place in the shard's log. */
    public static String ofLoss(Bookmark lost) {
        return "lost-" + Long.toHexString(lost.reign()) + "-" + lost.index();
    }

    /** A restore forks the shard's log, so each begins a new history, which the folders from before it are no part of. */
    static void forkHistory(Disk disk) {
        for (String mark : disk.list(FOLDER)) {
            if (!disk.exists(FORKED + "/" + mark)) {
                ReplicatedGroup.leaveHistory(disk);
                disk.open(FORKED + "/" + mark).close();
            }
        }
    }

    static List<String> read(Disk disk) {
        List<String> marks = new ArrayList<>(disk.list(FOLDER));
        marks.add(EMPTY_START);
        return List.copyOf(marks);
    }
}
