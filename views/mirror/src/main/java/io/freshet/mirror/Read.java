package io.freshet.mirror;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.mirror.contents.Query;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Past;
import io.freshet.mirror.follow.Request;
import io.freshet.plan.Catalog;
import io.freshet.plan.IndexScan;
import io.freshet.plan.Top;
import io.freshet.plan.ViewDef;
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
        Env env,
        ViewDef definition,
        Expr condition,
        Filter filter,
        Top top,
        Frontier atLeast,
        @Nullable Moment pinned,
        CompletableFuture<ViewRows> answer)
        implements Request {
    @Override
    public boolean attempt(FollowedView view, Moment latest) {
        if (!latest.frontier().covers(atLeast)
                || !definition.isShownAt(latest)
                || (pinned == null && view.isClosed())) {
            return false;
        }
        IndexScan scan = view.contents().chooseIndex(definition, condition, top).orElse(null);
        if (scan == null && !view.prepare(filter)) {
            return false;
        }
        List<RowBatch> all = pinned == null && scan == null && filter.keepsEveryRow()
                ? view.contents().lazyRows()
                : null;
        if (all != null) {
            answer.complete(new ViewRows(latest, all, 0));
            return true;
        }
        switch (pinned == null ? new Past.Known(Changes.NONE) : view.since(atLeast)) {
            case Past.Recalling _ -> {
                return false;
            }
            case Past.Known(Changes later) ->
                run(
                        scan == null
                                ? new Query(filter, view.contents().candidates(filter), later)
                                : view.contents().query(scan, filter, top.rows(), later),
                        pinned == null ? latest : pinned);
            case Past.Unknown _ ->
                fail(new SqlError(
                        SqlState.SERIALIZATION_FAILURE,
                        "view \"" + view.ref().name() + "\" has no version at this transaction's frontier \"" + atLeast
                                + "\": it was filled later, or that version is no longer kept"));
        }
        return true;
    }

    /** The reader has bound the wrong definition, and must plan again or, if it was too early, take a later moment. */
    @Override
    public boolean leaves(Catalog catalog) {
        ViewDef present = catalog.successor(definition).orElse(definition);
        ViewDef counting = pinned == null ? present : catalog.definitionAt(present, pinned.seq());
        if (pinned != null && pinned.seq() <= Math.max(definition.switchSeq(), counting.switchSeq())) {
            fail(FollowedView.replaced(definition.name(), SqlState.SERIALIZATION_FAILURE));
        } else if (counting.id() != definition.id()) {
            fail(FollowedView.replaced(definition.name(), SqlState.UNDEFINED_TABLE));
        }
        return answer.isDone();
    }

    @Override
    public SqlState whenOutlived() {
        return pinned == null ? SqlState.UNDEFINED_TABLE : SqlState.SERIALIZATION_FAILURE;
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
        var _ = query.run(env, () -> !answer.isDone()).whenComplete((rows, failure) -> {
            if (failure == null) {
                answer.complete(new ViewRows(moment, rows, LazyRows.heapBytes(rows)));
            } else {
                answer.completeExceptionally(failure);
            }
        });
    }
}
