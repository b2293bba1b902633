package io.freshet.gateway.http;

import io.freshet.catalog.NameSearch;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.value.JsonText;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.net.Output;
import io.freshet.gateway.rows.ComputedRows;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.subscribe.FeedRequest;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.subscribe.Lag;
import io.freshet.gateway.subscribe.Projection;
import io.freshet.gateway.subscribe.Terms;
import io.freshet.mirror.ViewRows;
import io.freshet.plan.JsonRows;
import io.netty.buffer.ByteBufUtil;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** {@code /views/NAME} and {@code /views/NAME/changes}. */
final class ViewRoutes {
    private final Cluster cluster;
    private final Feeds feeds;

    private record Contents(List<ViewDef> views, Terms terms, ViewRows rows) {
        List<RowBatch> shown() {
            return terms.outputs() == null
                    ? rows.rows()
                    : new Projection(views.getFirst().columns().size(), terms.outputs()).lazily(rows.rows());
        }
    }

    ViewRoutes(Cluster cluster, Feeds feeds) {
        this.cluster = cluster;
        this.feeds = feeds;
    }

    private CompletableFuture<ViewRequest> request(Job job, Exchange exchange, String name, User user) {
        return ViewRequest.parse(job, exchange, cluster, name, user)
                .thenCompose(request -> cluster.minFrontiers()
                        .checkHistories(job, request.settings(), request::sources)
                        .thenCompose(_ ->
                                cluster.names().awaitNames(job, request.terms().premises(), NameSearch.NONE))
                        .thenCompose(_ -> cluster.births()
                                .placeFor(job, request.terms().premises(), user.roleIn(request.catalog())))
                        .thenApply(_ -> request));
    }

    CompletableFuture<Done> read(Job job, Exchange exchange, String name, User user) {
        return cluster.withCurrentCatalog(
                        job,
                        () -> request(job, exchange, name, user).thenCompose(request -> {
                            if (request.live() != null) {
                                FeedRequest live = request.toFeed(cluster, null);
                                return feeds.first(job, user, live)
                                        .thenApply(update -> new Contents(
                                                live.views(),
                                                request.terms(),
                                                new ViewRows(update.moment(), update.changes(), update.heapBytes())));
                            }
                            Frontier least = request.terms()
                                    .atLeast(cluster.minFrontiers().minFrontier(request.settings()), cluster);
                            CompletableFuture<ViewRows> read = cluster.stoppedReads()
                                    .watch(
                                            request.view(),
                                            job.await(cluster.mirror().read(request.view(), request.filter(), least)));
                            return cluster.failingRows()
                                    .name(
                                            job,
                                            user,
                                            List.of(request.view()),
                                            request.terms().discretion().await(() -> read))
                                    .thenApply(rows -> contents(request, rows));
                        }))
                .thenCompose(contents -> send(job, exchange, contents, user));
    }

    private Contents contents(ViewRequest request, ViewRows rows) {
        if (!rows.moment().isNamedBy(request.catalog().version())) {
            throw Cluster.namesChanged();
        }
        return new Contents(List.of(request.view()), request.terms(), cluster.unlessFuture(request.view(), rows));
    }

    private CompletableFuture<Done> send(Job job, Exchange exchange, Contents contents, User user) {
        job.memory().add(contents.rows.ownBytes());
        Output body = exchange.begin(Exchange.JSON);
        JsonRows format = new JsonRows(contents.terms.columns());
        // Between rows this holds what goes before the next one: at first the opening, and then a comma.
        StringBuilder text = Json.openArray("rows", describe(contents, user));
        return new RowCursor(contents.terms.discretion().over(new ComputedRows(contents.shown())))
                .read(
                        job,
                        RowCursor.ALL,
                        row -> {
                            ByteBufUtil.writeUtf8(
                                    body.bufferFor(row, contents.terms.columns().size()), format.append(row, text));
                            text.setLength(0);
                            text.append(',');
                        },
                        () -> body.room(job))
                .thenCompose(count -> {
                    ByteBufUtil.writeUtf8(body.buffer(), (count == 0 ? text : "") + "]}\n");
                    return exchange.end();
                });
    }

    private StringBuilder describe(Contents contents, User user) {
        Moment moment = contents.rows.moment();
        StringBuilder text = Json.open(
                contents.terms.viewpoint().shown(cluster.history().shown(moment.frontier(), contents.views)),
                new StringBuilder());
        text.append(",\"lag_ms\":").append(cluster.controller().lagMillis(moment));
        Lag.ifStalled(cluster, user, contents.views.getFirst(), moment)
                .ifPresent(lag -> JsonText.appendString(lag.waitingFor(), text.append(",\"waiting_for\":")));
        return text;
    }

    CompletableFuture<Done> follow(Job job, Exchange exchange, String name, Visitor visitor) {
        return cluster.withCurrentCatalog(
                        job,
                        () -> request(job, exchange, name, visitor.user())
                                .thenCompose(request -> Events.open(
                                        job, exchange, feeds, visitor, request.toFeed(cluster, request.after()))))
                .thenCompose(feed ->
                        Events.stream(job, exchange, exchange.begin(Events.CONTENT_TYPE), feed, new Events(feed)));
    }
}
