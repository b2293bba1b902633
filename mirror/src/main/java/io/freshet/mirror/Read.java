package io.freshet.mirror;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Past;
import io.freshet.mirror.follow.Request;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read that waits for its view to cover a frontier.
 *
 * @param pinned the moment to read at, with that frontier; or null for the view's latest
 */
record Read(
        Env env, Filter filter, Frontier atLeast, @Nullable Moment pinned, CompletableFuture<ViewRows> answer)
        implements Request {
    @Override
    public boolean attempt(FollowedView view, Moment latest) {
        if (!latest.frontier().covers(atLeast) || !view.prepare(filter)) {
            return false;
        }
        List<RowBatch> all =
                pinned == null && filter.keepsEveryRow() ? view.contents().lazyRows() : null;
        if (all != null) {
            answer.complete(new ViewRows(latest, all));
            return true;
        }
        switch (pinned == null ? new Past.Known(Changes.NONE) : view.since(atLeast)) {
            case Past.Recalling _ -> {
                return false;
            }
            case Past.Known(Changes later) ->
                run(new Query(filter, view.contents().candidates(filter), later), pinned == null ? latest : pinned);
            case Past.Unknown _ ->
                fail(new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "view \"" + view.ref().name() + "\" has no version at this transaction's frontier \"" + atLeast
                                + "\": it was filled later, or that version is no longer kept"));
        }
        return true;
    }

    @Override
    public boolean isAbandoned() {
        return answer.isDone();
    }

    @Override
    public void fail(SqlError error) {
        answer.completeExceptionally(error.toException());
    }

    private void run(Query query, Moment moment) {
        var _ = query.run(env).whenComplete((rows, failure) -> {
            if (failure == null) {
                answer.complete(new ViewRows(moment, rows));
            } else {
                answer.completeExceptionally(failure);
            }
        });
    }
}
