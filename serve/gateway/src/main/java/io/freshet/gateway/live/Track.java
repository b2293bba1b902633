package io.freshet.gateway.live;

import io.freshet.catalog.Catalog;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.mirror.Subscription;
import io.freshet.plan.read.Wanted;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One view or table, as the series over it read it. */
sealed interface Track permits ViewTrack, TableTrack {
    List<String> sources();

    /** The rows that pass, and then their changes, with {@link Subscription#reached}. {@code onReady} may be called on any thread. */
    Subscription follow(Expr filter, Runnable onReady);

    /** The rows that passed at a moment. It completes on any thread, and fails with 40001 if those are not kept. */
    CompletableFuture<List<RowBatch>> readAt(Moment moment, Expr filter, Wanted wanted);

    /** The clocks that wait for it. It is closed once it has had none for a while. */
    Set<Clock> clocks();

    /** Why it can't be followed under this catalog, or null if it can. */
    @Nullable
    SqlError whyGone(Catalog catalog);

    void close();
}
