package io.freshet.source.execute;

import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The rest of a scan of an image, which helpers read and filter. The loop sees only the rows that pass. */
final class LongScan {
    private static final long STRETCH_BYTES = 2 << 20;

    /** The rows of a stretch that pass, and what ended it early. That counts only if the statement gets so far. */
    private record Found(Deque<RowBatch> rows, @Nullable Throwable failure) {}

    private final PartsAhead<Found> parts;
    private Found inHand = new Found(new ArrayDeque<>(), null);

    LongScan(Execution.Inputs inputs, Candidates.All rest, UnaryOperator<RowBatch> filter) {
        this.parts = new PartsAhead<>(
                inputs.work().context().helpers(),
                rest.split(STRETCH_BYTES)
                        .<Supplier<Found>>map(stretch -> () -> find(stretch, filter, inputs.detour()))
                        .iterator());
    }

    boolean hasMore() {
        return !isUsedUp() || parts.hasMore();
    }

    boolean isWaiting() {
        return isUsedUp() && parts.isWaiting();
    }

    /** The next rows that pass, which may be none. */
    RowBatch next(Turn turn) {
        if (isUsedUp()) {
            inHand = parts.take();
        }
        RowBatch rows = inHand.rows.poll();
        if (rows != null) {
            turn.spend(rows.size(), rows.byteSize());
            return rows;
        }
        return switch (inHand.failure) {
            case RuntimeException failure -> throw failure;
            case Error failure -> throw failure;
            case null, default -> RowBatch.EMPTY;
        };
    }

    private boolean isUsedUp() {
        return inHand.rows.isEmpty() && inHand.failure == null;
    }

    private static Found find(Candidates.All stretch, UnaryOperator<RowBatch> filter, Detour detour) {
        Deque<RowBatch> found = new ArrayDeque<>();
        try {
            return detour.offLoop(() -> {
                while (stretch.hasMore()) {
                    RowBatch passed = filter.apply(stretch.nextPage());
                    if (!passed.isEmpty()) {
                        found.add(passed);
                    }
                    Allowance.renew();
                }
                return new Found(found, null);
            });
        } catch (RuntimeException | StackOverflowError failure) {
            return new Found(found, failure);
        }
    }
}
