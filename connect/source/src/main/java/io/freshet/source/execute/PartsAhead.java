package io.freshet.source.execute;

import io.freshet.core.Check;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has helpers compute the parts of a long job, a few ahead of the loop, which takes them in their order. */
final class PartsAhead<T> {
    private static final int MOST_AHEAD = 4;

    private final Helpers helpers;
    private final Iterator<Supplier<T>> work;
    private final Deque<Part<T>> started = new ArrayDeque<>();

    private static final class Part<T> {
        @Nullable
        T result;

        boolean isDone;
    }

    /** @param work it may read only images */
    PartsAhead(Helpers helpers, Iterator<Supplier<T>> work) {
        this.helpers = helpers;
        this.work = work;
        startMore();
    }

    boolean hasMore() {
        return !started.isEmpty();
    }

    /** Whether the next part is still being computed. */
    boolean isWaiting() {
        return hasMore() && !started.getFirst().isDone;
    }

    T take() {
        T result = Check.notNull(started.removeFirst().result, "a part that is done");
        startMore();
        return result;
    }

    private void startMore() {
        while (started.size() < MOST_AHEAD && work.hasNext()) {
            Supplier<T> next = work.next();
            Part<T> part = new Part<>();
            started.add(part);
            helpers.offload(() -> part.result = next.get(), () -> part.isDone = true);
        }
    }
}
