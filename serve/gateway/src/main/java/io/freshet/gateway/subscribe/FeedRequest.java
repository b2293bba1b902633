package io.freshet.gateway.subscribe;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.live.LiveQuery;
import io.freshet.gateway.live.LiveRequest;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.plan.Plan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A subscription that is ready to start.
 *
 * @param views those that it reads. The first has the rows that the client gets.
 * @param after the client's frontier, as it was shown
 */
public record FeedRequest(
        List<ViewDef> views,
        Terms terms,
        Manner manner,
        @Nullable Frontier after,
        Source source) {
    /** Where its updates come from. */
    public sealed interface Source {
        /** The moment's frontier that the client resumes from. */
        @Nullable
        Frontier after();
    }

    record Steps(SubscriptionRequest request) implements Source {
        @Override
        public @Nullable Frontier after() {
            return request.after();
        }
    }

    record Live(LiveRequest request) implements Source {
        @Override
        public @Nullable Frontier after() {
            return request.after();
        }
    }

    /** For the steps of one view. It fails with 72000 if it can't resume from there. */
    public static FeedRequest ofView(
            Cluster cluster, ViewDef view, Expr filter, Terms terms, Manner manner, @Nullable Frontier after) {
        return new FeedRequest(
                List.of(view),
                terms,
                manner,
                after,
                new Steps(new SubscriptionRequest(
                        view,
                        filter,
                        terms.resumed(after, List.of(view), cluster),
                        terms.atLeast(manner.minFrontier(), cluster),
                        manner.progressInterval(),
                        manner.everyStep() ? SubscriptionRequest.Steps.EVERY : SubscriptionRequest.Steps.MERGED)));
    }

    /** The same for live queries. See {@link LiveRequest}. */
    public static FeedRequest ofLive(
            Cluster cluster,
            Catalog catalog,
            List<LiveQuery> queries,
            boolean inOrder,
            Terms terms,
            Manner manner,
            @Nullable Frontier after) {
        if (manner.everyStep()) {
            throw SqlException.unsupported("freshet.every_step for a live query");
        }
        List<ViewDef> views = queries.stream()
                .flatMap(query -> query.plan().find(Plan.ViewScan.class).stream())
                .map(Plan.ViewScan::viewId)
                .distinct()
                .map(id -> catalog.view(id).orElseThrow())
                .toList();
        return new FeedRequest(
                views,
                terms,
                manner,
                after,
                new Live(new LiveRequest(
                        catalog,
                        queries,
                        terms.resumed(after, views, cluster),
                        terms.atLeast(manner.minFrontier(), cluster),
                        manner.progressInterval(),
                        inOrder)));
    }
}
