package io.freshet.gateway.http;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.NameSearch;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.SqlError;
import io.freshet.core.row.Allowance;
import io.freshet.expr.eval.Bindings;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.live.LiveQuery;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.subscribe.Feed;
import io.freshet.gateway.subscribe.FeedRequest;
import io.freshet.gateway.subscribe.Feeds;
import io.freshet.gateway.subscribe.Manner;
import io.freshet.gateway.subscribe.Terms;
import io.freshet.sql.bound.Bound;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** {@code /live}: several live queries on one connection. */
final class LiveRoute {
    private static final int LIGHT_BODY_BYTES = 4096;

    private final Cluster cluster;
    private final Feeds feeds;
    private final Subscribing subscribing;

    private record Member(LiveQuery query, Terms terms, PageEvents.Part part) {}

    private record Opened(Feed feed, List<PageEvents.Part> parts) {}

    LiveRoute(Cluster cluster, Feeds feeds) {
        this.cluster = cluster;
        this.feeds = feeds;
        this.subscribing = new Subscribing();
    }

    CompletableFuture<Done> follow(Job job, Exchange exchange, Visitor visitor) {
        Map<SqlError, String> culprits = new HashMap<>(0);
        return exchange.takeContent(job)
                .thenCompose(bytes -> job.compute(bytes.length > LIGHT_BODY_BYTES, () -> LiveBody.parse(bytes)))
                .thenCompose(
                        body -> cluster.withCurrentCatalog(job, () -> open(job, exchange, body, visitor, culprits)))
                .exceptionally(failure -> {
                    throw HttpFailure.ofQuery(failure, culprits);
                })
                .thenCompose(opened -> Events.stream(
                        job,
                        exchange,
                        exchange.beginEndless(Events.CONTENT_TYPE),
                        opened.feed,
                        new PageEvents(opened.feed, cluster.controller()::lagMillis, opened.parts)));
    }

    /** @param culprits gets the error of each query that is refused by itself, with its name */
    private CompletableFuture<Opened> open(
            Job job, Exchange exchange, LiveBody body, Visitor visitor, Map<SqlError, String> culprits) {
        Catalog catalog = cluster.catalog();
        Settings settings = settingsOf(exchange, catalog);
        String shown = body.after();
        Frontier after = shown == null ? null : Exchange.wellFormed(() -> Events.frontierOf(shown));
        return Futures.all(body.queries().entrySet().stream()
                        .map(query -> bind(job, query.getValue(), query.getKey(), catalog, visitor.user())
                                .exceptionally(failure -> {
                                    HttpFailure refusal = HttpFailure.of(failure);
                                    culprits.putIfAbsent(refusal.error(), query.getKey());
                                    throw refusal.error().toException();
                                }))
                        .toList())
                .thenCompose(members -> {
                    Terms terms =
                            Terms.together(members.stream().map(Member::terms).toList());
                    List<LiveQuery> queries =
                            members.stream().map(Member::query).toList();
                    return cluster.minFrontiers()
                            .checkHistories(
                                    job,
                                    settings,
                                    () -> queries.stream()
                                            .flatMap(query -> catalog.sourcesOf(query.plan()).stream())
                                            .distinct()
                                            .toList())
                            .thenCompose(_ -> cluster.names().awaitNames(job, terms.premises(), NameSearch.NONE))
                            .thenCompose(_ -> cluster.births()
                                    .placeFor(
                                            job,
                                            terms.premises(),
                                            visitor.user().roleIn(catalog)))
                            .thenCompose(_ -> Events.open(
                                    job,
                                    exchange,
                                    feeds,
                                    visitor,
                                    FeedRequest.ofLive(
                                            cluster,
                                            catalog,
                                            queries,
                                            true,
                                            terms,
                                            Manner.of(settings, cluster),
                                            after)))
                            .thenApply(feed -> new Opened(
                                    feed, members.stream().map(Member::part).toList()));
                });
    }

    private static Settings settingsOf(Exchange exchange, Catalog catalog) {
        Map<String, String> settings = new HashMap<>();
        Exchange.wellFormed(() -> exchange.uri().parameters()).forEach((name, values) -> {
            if (!name.startsWith("freshet.") || Setting.named(name).isEmpty()) {
                throw LiveBody.bad("there is no parameter \"" + name + "\"");
            }
            settings.put(name, values.getLast());
        });
        return Exchange.wellFormed(
                () -> new Settings(settings, source -> catalog.sources().contains(source)));
    }

    private CompletableFuture<Member> bind(Job job, LiveBody.Item item, String name, Catalog catalog, User user) {
        return Futures.attempt(() -> subscribing.ofSelect(job, item.sql(), catalog, user))
                .thenCompose(planned -> job.evaluate(
                                () -> item.values(planned.prepared().parameterTypes(), planned.zone()))
                        .thenCompose(values -> Subscribing.answerCalls(job, cluster, user, planned, values))
                        .thenCompose(bindings -> job.evaluate(() -> member(job, name, item, planned, bindings, user))));
    }

    private static Member member(
            Job job, String name, LiveBody.Item item, Planned planned, Bindings bindings, User user) {
        Bound.Subscribe statement = (Bound.Subscribe) planned.prepared().statement();
        Bound.Select select = Check.notNull(statement.query(), "the query of a subscription to one");
        Member member = new Member(
                LiveQuery.of(select, bindings),
                Terms.ofLive(planned, statement, bindings, user.roleIn(planned.catalog()), Catalog.DEFAULT_PATH),
                new PageEvents.Part(name, new PageForm(select.columns(), item.key())));
        job.memory().add(Allowance.spent());
        return member;
    }
}
