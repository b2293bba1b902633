package io.freshet.mirror.follow;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a streamed step or of a fork. They hold rows that no moment has, so nobody is given them, and the view goes on serving
 * without them. But they are sorted and indexed as they come, so that little is left to do once the store has made a step of them.
 */
final class IncomingDifference {
    /** The rest is sorted once no part has come for this long. */
    private static final Duration PAUSE = Duration.ofMillis(20);

    private final Env env;
    private final long smallBytes;
    private @Nullable ViewContents rows;
    private int parts;
    private boolean isWatchingForPause;

    IncomingDifference(Env env, ViewContents rows, long smallBytes) {
        this.smallBytes = smallBytes;
        this.env = env;
        this.rows = rows;
    }

    /** Null once it has been abandoned. */
    @Nullable
    ViewContents rows() {
        return rows;
    }

    /** Each of its rows once, if they are few. */
    @Nullable
    List<RowBatch> addedUpIfSmall() {
        return rows == null ? null : rows.addedUpWithin(smallBytes);
    }

    void add(int index, RowBatch part) {
        Check.that(index == parts, "part %d of a difference follows %d others", index, parts);
        parts++;
        if (rows != null) {
            rows.load(part);
            watchForPause();
        }
    }

    /** Lets go of its rows, and takes no more. */
    void abandon() {
        rows = null;
    }

    private void watchForPause() {
        if (!isWatchingForPause && rows != null && rows.unsortedBytes() > smallBytes) {
            isWatchingForPause = true;
            int seen = parts;
            env.schedule(PAUSE, () -> {
                isWatchingForPause = false;
                if (parts > seen) {
                    watchForPause();
                } else if (rows != null) {
                    rows.sortAllSoon(() -> rows != null);
                }
            });
        }
    }
}
