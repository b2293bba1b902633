package io.freshet.gateway.http;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.rows.JsonRows;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.rows.RowSource;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.FeedWriter;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.mirror.SubscriptionRequest;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.ViewDef;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code /views/NAME} and {@code /views/NAME/changes}. */
final class ViewRoutes {
    private final Cluster cluster;
    private final Feeds feeds;

    private record Contents(ViewDef view, ViewRows rows) {}

    ViewRoutes(Cluster cluster, Feeds feeds) {
        this.cluster = cluster;
        this.feeds = feeds;
    }

    CompletableFuture<Done> read(Job job, Exchange exchange, String name, User user) {
        return cluster.withCurrentCatalog(job, () -> {
                    ViewRequest request = ViewRequest.parse(exchange, cluster.catalog(), name, user);
                    CompletableFuture<ViewRows> read = job.await(cluster.mirror()
                            .read(request.view(), request.filter(), cluster.minFrontier(request.settings())));
                    return cluster.failingRows()
                            .name(job, user, List.of(request.view()), read)
                            .thenApply(rows -> new Contents(request.view(), rows));
                })
                .thenCompose(contents -> send(job, exchange, contents));
    }

    private static CompletableFuture<Done> send(Job job, Exchange exchange, Contents contents) {
        job.memory().add(contents.rows.ownBytes());
        Output body = exchange.begin(Exchange.JSON);
        JsonRows format = new JsonRows(contents.view.columns());
        // Between rows this holds what goes before the next one: at first the opening, and then a comma.
        StringBuilder text = Json.openRows(contents.rows.moment().frontier(), "rows", new StringBuilder());
        return new RowCursor(RowSource.of(contents.rows.rows()))
                .read(
                        job,
                        RowCursor.ALL,
                        row -> {
                            ByteBufUtil.writeUtf8(body.buffer(), format.append(row, text));
                            text.setLength(0);
                            text.append(',');
                        },
                        () -> body.room(job))
                .thenCompose(count -> {
                    ByteBufUtil.writeUtf8(body.buffer(), (count == 0 ? text : "") + "]}\n");
                    return exchange.end();
                });
    }

    CompletableFuture<Done> follow(Job job, Exchange exchange, String name, User user) {
        return cluster.withCurrentCatalog(job, () -> {
                    ViewRequest request = ViewRequest.parse(exchange, cluster.catalog(), name, user);
                    SubscriptionRequest subscription = new SubscriptionRequest(
                            request.view(),
                            request.filter(),
                            request.after(),
                            cluster.minFrontier(request.settings()),
                            request.settings().progressInterval());
                    return feeds.open(job, user, subscription, lag -> {
                        if (exchange.hasBegun()) {
                            exchange.body().write(Events.lag(lag));
                            exchange.body().flush();
                        }
                    });
                })
                .thenCompose(feed -> stream(job, exchange, feed));
    }

    private static CompletableFuture<Done> stream(Job job, Exchange exchange, Feed feed) {
        Output body = exchange.begin(Events.CONTENT_TYPE);
        exchange.flushHeaders();
        return FeedWriter.stream(job, feed, new Events(feed.view()), body).exceptionallyCompose(failure -> {
            body.write(Events.error(HttpFailure.of(failure)));
            return exchange.end();
        });
    }
}
