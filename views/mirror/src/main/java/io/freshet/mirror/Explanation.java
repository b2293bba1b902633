package io.freshet.mirror;

import io.freshet.catalog.Catalog;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.follow.FollowedView;
import io.freshet.mirror.follow.Request;
import io.freshet.plan.read.Wanted;
import java.util.concurrent.CompletableFuture;

/** Asks a view how a read would go, without making it. */
record Explanation(Expr condition, Filter filter, Wanted wanted, CompletableFuture<ViewContents.Outlook> answer)
        implements Request {
    @Override
    public boolean attempt(FollowedView view, Moment moment) {
        ViewContents.Outlook outlook = view.contents().explain(condition, filter, wanted);
        return outlook != null && answer.complete(outlook);
    }

    @Override
    public boolean leaves(Catalog catalog) {
        return false;
    }

    @Override
    public SqlState whenOutlived() {
        return SqlState.UNDEFINED_TABLE;
    }

    @Override
    public boolean isAbandoned() {
        return answer.isDone();
    }

    @Override
    public void fail(SqlError error) {
        answer.completeExceptionally(error.toException());
    }
}
