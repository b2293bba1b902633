package io.freshet.mirror;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.Changes;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.LazyRows;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Past;
import io.freshet.mirror.follow.Request;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A read that waits for its view to cover a frontier.
 *
 * @param pinned the moment to read at, with that frontier; or null for the view's latest
 * @param reader the loop on which its rows are looked up
 */
record Read(
        ViewDef definition,
        Expr condition,
        Filter filter,
        Wanted wanted,
        Frontier atLeast,
        @Nullable Moment pinned,
        Env reader,
        CompletableFuture<ViewRows> answer)
        implements Request {
    @Override
    public boolean attempt(FollowedView view, Moment latest) {
        if (!latest.frontier().covers(atLeast)
                || !definition.isShownAt(latest)
                || (pinned == null && view.isClosed())) {
            return false;
        }
        switch (pinned == null ? new Past.Known(Changes.NONE) : view.since(atLeast)) {
            case Past.Recalling _ -> {
                return false;
            }
            case Past.Known(Changes later) -> {
                CompletableFuture<List<RowBatch>> rows =
                        view.contents().read(condition, filter, wanted, later, reader, () -> !answer.isDone());
                if (rows == null) {
                    return false;
                }
                pass(rows, pinned == null ? view.shownNow(latest) : pinned);
            }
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
    public boolean needsConfirmation() {
        return pinned == null;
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

    private void pass(CompletableFuture<List<RowBatch>> read, Moment moment) {
        var _ = read.whenComplete((rows, failure) -> {
            if (failure == null) {
                answer.complete(new ViewRows(moment, rows, LazyRows.heapBytes(rows)));
            } else {
                answer.completeExceptionally(failure);
            }
        });
    }
}
