package io.freshet.mirror;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.plan.read.Access;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import io.freshet.store.ViewStatus;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads and subscriptions. Futures complete on the mirror's threads, so hop to your own before doing any work. They
 * never time out by themselves: cancel one to give up. They fail with a {@code SqlException}: the view's own error,
 * the filter's, or 42P01 if the view has been dropped or replaced.
 *
 * <p>A filter is a boolean over the view's columns, without parameters or {@code now()}; {@code Exprs.TRUE} keeps every
 * row. {@link Access} chooses how its rows are found.
 */
public interface Mirror {
    /** Whether a 42P01 says that the view was dropped or replaced. A filter's own is about a relation. */
    static boolean isOfViewGone(SqlError error) {
        return error.state() == SqlState.UNDEFINED_TABLE && error.message().startsWith("view \"");
    }

    /** Runs a task once the mirror has finished what it is doing, if it is the caller, and otherwise now. */
    void afterTurn(Runnable task);

    /**
     * Reads a view at a frontier no older than any that was shown to anybody before this call. It waits while the view
     * is filling.
     *
     * @param atLeast a frontier to wait for; entries for other sources are ignored
     */
    default CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Frontier atLeast) {
        return read(view, filter, Wanted.ALL, atLeast);
    }

    /** The same, but rows that are not {@code wanted} may be left out. They come in no particular order. */
    default CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Wanted wanted, Frontier atLeast) {
        return read(view, filter, wanted, atLeast, null);
    }

    /** The same, but the rows may be looked up on the {@code reader}'s loop. Readers have many loops, and a view has one. */
    CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Wanted wanted, Frontier atLeast, @Nullable Env reader);

    /** How such a read would find its rows now. It waits as a read does until the mirror has the view. */
    CompletableFuture<ViewContents.Outlook> explain(ViewDef view, Expr filter, Wanted wanted);

    /** Keeps the versions at this moment readable until the pin is closed. */
    Pin pin(Moment moment);

    /**
     * Starts a subscription.
     *
     * @param onReady called on one of the mirror's loops when {@link Subscription#poll} has something for the first time, and
     *     then whenever it has after giving null. It must only hand over to another thread.
     */
    Subscription subscribe(SubscriptionRequest request, Runnable onReady);

    /**
     * Takes each version of the catalog. It ends the reads and subscriptions of dropped views, even if their stores never
     * heard of them, moves the subscribers of replaced ones on, and builds indexes.
     */
    void adopt(Catalog catalog);

    /** Every view's status by id, without following any. Shards that don't answer within a second are left out. */
    CompletableFuture<Map<Long, ViewStatus>> statuses();

    /** Whether the last {@link #statuses} left a shard out. */
    boolean missedAShard();

    /** Follows the views that another gateway does, and completes when it has them or has waited long enough. Call it once. */
    CompletableFuture<?> warmUp();
}
