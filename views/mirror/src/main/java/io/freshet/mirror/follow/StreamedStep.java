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

/**
 * A step whose parts arrive while it is still being computed. They are only collected, since they hold rows that no moment has, and
 * the view goes on serving its old version. Once the store has applied the step they are added up, and only the sum goes further.
 */
final class StreamedStep {
    private static final long TURN_BYTES = 2L * Batches.PIECE_BYTES;

    private final Env env;
    private final List<RowBatch> parts = new ArrayList<>();
    private boolean abandoned;

    StreamedStep(Env env) {
        this.env = env;
    }

    void add(int index, RowBatch part) {
        Check.that(index == parts.size(), "part %d of a step follows %d others", index, parts.size());
        parts.add(part);
    }

    /** Gives each batch of the sum to {@code onChanges}, a few in each turn of the loop, and then the whole sum to {@code done}. */
    void finish(Consumer<RowBatch> onChanges, Consumer<List<RowBatch>> done) {
        List<RowBatch> all = List.copyOf(parts);
        parts.clear();
        if (Batches.byteSize(all) <= Batches.PIECE_BYTES) {
            passOn(RowSum.of(all), 0, onChanges, done);
        } else {
            ParallelSum.of(env, all, sum -> passOn(sum, 0, onChanges, done));
        }
    }

    /** Nothing is called back after this. */
    void abandon() {
        abandoned = true;
    }

    private void passOn(List<RowBatch> sum, int from, Consumer<RowBatch> onChanges, Consumer<List<RowBatch>> done) {
        if (abandoned) {
            return;
        }
        int next = from;
        for (long bytes = 0; next < sum.size() && bytes < TURN_BYTES; next++) {
            onChanges.accept(sum.get(next));
            bytes += sum.get(next).byteSize();
        }
        int rest = next;
        if (rest == sum.size()) {
            done.accept(sum);
        } else {
            env.schedule(Duration.ZERO, () -> passOn(sum, rest, onChanges, done));
        }
    }
}
