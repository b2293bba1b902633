package io.freshet.store.shard;

import io.freshet.core.Moment;
import io.freshet.store.protocol.FencingToken;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The kept steps of one lease. It outlives the lease for as long as some view's past runs through it. */
final class Timeline {
    private final FencingToken token;
    private final Deque<AppliedStep> steps = new ArrayDeque<>();
    private @Nullable Moment evicted;

    Timeline(FencingToken token, @Nullable Moment evicted) {
        this.token = token;
        this.evicted = evicted;
    }

    FencingToken token() {
        return token;
    }

    /** Where the last step that is no longer kept ended, or null if all are kept. */
    @Nullable
    Moment evicted() {
        return evicted;
    }

    void append(AppliedStep step) {
        steps.addLast(step);
    }

    AppliedStep evictOldest() {
        AppliedStep step = steps.removeFirst();
        evicted = step.moment();
        return step;
    }

    Iterator<AppliedStep> newestFirst() {
        return steps.descendingIterator();
    }
}
