package io.freshet.mirror.follow;

import io.freshet.catalog.Catalog;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** The requests that wait at one view: for it to be live, for a confirmation, or for a recall. */
final class WaitingRequests {
    private record Waiting(Request request, long confirmation) {}

    private final Recall recall;
    private final List<Waiting> waiting = new ArrayList<>();
    private final List<Waiting> awaitingRecall = new ArrayList<>();

    WaitingRequests(Recall recall) {
        this.recall = recall;
    }

    void add(Request request, long confirmation) {
        waiting.add(new Waiting(request, confirmation));
    }

    /** Whether any is worth an attempt. */
    boolean anyIsDue() {
        return !waiting.isEmpty();
    }

    boolean anyAwaitsRecall() {
        return !awaitingRecall.isEmpty();
    }

    /** Tries those that have had their confirmation. */
    void attempt(FollowedView view, Moment now, LongPredicate isConfirmed) {
        waiting.removeIf(entry ->
                entry.request.isAbandoned() || (isConfirmed.test(entry.confirmation) && settle(entry, view, now)));
    }

    void removeIf(Predicate<Request> test) {
        waiting.removeIf(entry -> test.test(entry.request));
    }

    void stopAwaitingRecall() {
        waiting.addAll(awaitingRecall);
        awaitingRecall.clear();
    }

    /** All that are due now need this confirmation. */
    void require(long confirmation) {
        waiting.replaceAll(entry -> new Waiting(entry.request, confirmation));
    }

    /** Fails all but those that go on at another view. */
    void failAll(Catalog catalog, Function<Request, SqlError> errors) {
        stopAwaitingRecall();
        for (Waiting entry : waiting) {
            if (!entry.request.leaves(catalog)) {
                entry.request.fail(errors.apply(entry.request));
            }
        }
        waiting.clear();
    }

    /** Returns whether the request was answered, or set aside until the recall that it needs has ended. */
    private boolean settle(Waiting entry, FollowedView view, Moment now) {
        int wishes = recall.wishes();
        return entry.request.attempt(view, now) || (recall.wishes() > wishes && awaitingRecall.add(entry));
    }
}
