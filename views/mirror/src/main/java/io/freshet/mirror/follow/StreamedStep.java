package io.freshet.mirror.follow;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.runtime.Env;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A step whose parts arrive while it is still being computed. They hold rows that no moment has, so nobody is given them, and the view goes
 * on serving its old version. But each is cut down to what the view's watcher needs as it comes, and once the store has applied the
 * step only that has to be added up.
 */
final class StreamedStep {
    private static final long TURN_BYTES = 2L * Batches.PIECE_BYTES;

    private final Env env;
    private final List<RowBatch> parts = new ArrayList<>();

    /** What the watcher needs of the first so many parts, while its breadth is this. */
    private final List<RowBatch> narrowed = new ArrayList<>();

    private long breadth;
    private boolean abandoned;

    StreamedStep(Env env) {
        this.env = env;
    }

    void add(int index, RowBatch part, @Nullable Watcher watcher) {
        Check.that(index == parts.size(), "part %d of a step follows %d others", index, parts.size());
        parts.add(part);
        if (watcher != null) {
            narrowSome(watcher, 2L * part.byteSize());
        }
    }

    /** Gives the watcher its changes, added up, a few in each turn of the loop. Then it gives {@code done} all the parts. */
    void finish(@Nullable Watcher watcher, Consumer<List<RowBatch>> done) {
        if (abandoned) {
            return;
        }
        if (watcher == null) {
            done.accept(parts);
        } else if (!narrowSome(watcher, TURN_BYTES)) {
            env.schedule(Duration.ZERO, () -> finish(watcher, done));
        } else if (Batches.byteSize(narrowed) <= Batches.PIECE_BYTES) {
            passOn(RowSum.of(narrowed), 0, watcher, done);
        } else {
            ParallelSum.of(env, List.copyOf(narrowed), sum -> passOn(sum, 0, watcher, done));
        }
    }

    /** Nothing is called back after this. */
    void abandon() {
        abandoned = true;
    }

    /** Goes through about so many bytes of the parts, and returns whether none is left. */
    private boolean narrowSome(Watcher watcher, long bytes) {
        if (breadth != watcher.breadth()) {
            breadth = watcher.breadth();
            narrowed.clear();
        }
        for (long left = bytes; left > 0 && narrowed.size() < parts.size(); ) {
            RowBatch part = parts.get(narrowed.size());
            narrowed.add(watcher.narrow(part));
            left -= part.byteSize();
        }
        return narrowed.size() == parts.size();
    }

    private void passOn(List<RowBatch> sum, int from, Watcher watcher, Consumer<List<RowBatch>> done) {
        if (abandoned) {
            return;
        }
        int next = from;
        for (long bytes = 0; next < sum.size() && bytes < TURN_BYTES; next++) {
            watcher.onChanges(sum.get(next));
            bytes += sum.get(next).byteSize();
        }
        int rest = next;
        if (rest == sum.size()) {
            done.accept(parts);
        } else {
            env.schedule(Duration.ZERO, () -> passOn(sum, rest, watcher, done));
        }
    }
}
