package io.freshet.capture.follow;

import io.freshet.connect.api.Cut;
import io.freshet.core.row.RowBuilder;
import io.freshet.source.log.Changes;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds where a counted part's snapshot meets the stream. The part's changes are held back from when the snapshot is asked for
 * until the stream has passed it. Those that it doesn't see are then made, and so are all that follow.
 */
final class Pin {
    /** @param end where its edits end among those that are held */
    private record Commit(long previous, long position, int id, int end) {}

    final long request;
    private final List<Commit> commits = new ArrayList<>();
    private RowBuilder held = new RowBuilder();
    private boolean met;

    /** Null until the snapshot has been taken. */
    @Nullable
    Cut cut;

    Pin(long request) {
        this.request = request;
    }

    boolean hasMet() {
        return met;
    }

    int heldBytes() {
        return held.length();
    }

    void keep(Changes edit) {
        Changes.append(held, edit.tableId(), edit.key(), edit.oldRow(), edit.newRow());
    }

    /** @param previous how far the stream had come before this commit */
    void onCommit(long previous, long position, int id) {
        if (held.length() > (commits.isEmpty() ? 0 : commits.getLast().end())) {
            commits.add(new Commit(previous, position, id, held.length()));
        }
    }

    /** The held edits that the snapshot doesn't see, or null if there is no telling. */
    byte @Nullable [] meet(Cut taken) {
        RowBuilder unseen = new RowBuilder();
        int start = 0;
        for (Commit commit : commits) {
            Cut.Sight sight =
                    commit.previous() >= taken.upto() ? Cut.Sight.UNSEEN : taken.of(commit.position(), commit.id());
            if (sight == Cut.Sight.UNKNOWN) {
                return null;
            }
            if (sight == Cut.Sight.UNSEEN) {
                unseen.addEncoded(held.data(), start, commit.end() - start);
            }
            start = commit.end();
        }
        met = true;
        held = new RowBuilder();
        commits.clear();
        return unseen.toBytes();
    }
}
