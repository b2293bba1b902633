package io.freshet.worker.exchange;

import io.freshet.core.Moment;
import io.freshet.store.publish.RangeOutput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the output of a range and its children into one stream, in which a small step is one piece. */
final class Gather {
    private static final int PIECE_BYTES = 1 << 20;

    private final List<ArrayDeque<RangeOutput>> queues;
    /** For each branch, whether its last piece of the current step has been taken. */
    private final boolean[] finished;

    private List<RangeOutput.ViewChanges> changes = new ArrayList<>();
    private final Set<Long> evicted = new TreeSet<>();
    private long bytes;
    private int open;

    Gather(int branches) {
        this.queues =
                Stream.generate(ArrayDeque<RangeOutput>::new).limit(branches).toList();
        this.finished = new boolean[branches];
        this.open = branches;
    }

    /** Takes a branch's next piece. One branch may be steps ahead of another. */
    void add(int branch, RangeOutput piece) {
        queues.get(branch).add(piece);
    }

    /** The next joined piece, or null until a step is complete or enough of it has gathered. */
    @Nullable
    RangeOutput poll() {
        for (int branch = 0; branch < finished.length; branch++) {
            while (!finished[branch] && !queues.get(branch).isEmpty()) {
                RangeOutput piece = queues.get(branch).remove();
                take(branch, piece);
                if (open == 0 || bytes >= PIECE_BYTES) {
                    return cut(piece.moment());
                }
            }
        }
        return null;
    }

    private void take(int branch, RangeOutput piece) {
        for (RangeOutput.ViewChanges view : piece.changes()) {
            changes.add(view);
            bytes += view.rows().byteSize() + view.errors().byteSize();
        }
        evicted.addAll(piece.evicted());
        if (piece.last()) {
            finished[branch] = true;
            open--;
        }
    }

    private RangeOutput cut(Moment moment) {
        RangeOutput piece = new RangeOutput(moment, changes, open == 0, List.copyOf(evicted));
        evicted.clear();
        changes = new ArrayList<>();
        bytes = 0;
        if (open == 0) {
            Arrays.fill(finished, false);
            open = finished.length;
        }
        return piece;
    }
}
