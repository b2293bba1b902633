package io.freshet.gateway.session;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.resolve.Zoning;
import io.freshet.expr.value.SessionZones;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Bound;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Tells a client that chose no time zone when its new view would have other rows in the zone of a database that it reads. */
record ZoneNotice(Session session, Job job, CachedStatement statement) {
    /** A view can be made while its source is away, so the servers get only this long. */
    private static final Duration PATIENCE = Duration.ofSeconds(5);

    CompletableFuture<Done> giveFor(Bound.Define define) {
        ViewDef view = viewOf(define).orElse(null);
        CompletableFuture<Done> given = Futures.done();
        if (view == null || session.settings.isChosen(Setting.TIME_ZONE)) {
            return given;
        }
        for (String name : view.sources()) {
            SourceDef source = session.cluster.catalog().followed(name).orElse(null);
            if (source != null && mayDependOnZone(view.plan())) {
                CompletableFuture<Optional<String>> asked = zoneOf(source);
                given = given.thenCompose(_ -> asked)
                        .thenCompose(zone -> zone.filter(ZoneNotice::differsFromUtc)
                                .map(other -> compare(view, source, other))
                                .orElseGet(Futures::done));
            }
        }
        return given;
    }

    private CompletableFuture<Optional<String>> zoneOf(SourceDef source) {
        return job.offload(() -> session.cluster.connectors().of(source).admin().defaultZone(source))
                .applyToEither(job.sleep(PATIENCE).thenApply(_ -> Optional.empty()), zone -> zone);
    }

    private CompletableFuture<Done> compare(ViewDef view, SourceDef source, String zone) {
        return Futures.attempt(() -> session.server
                        .statements()
                        .plan(job, statement, session.transactions.current(), SessionZones.spelling(zone)))
                // The catalog may have moved on since the first planning, so the scans are left out.
                .thenApply(there -> viewOf(there.prepared().statement())
                        .filter(other -> !expressionsOf(other.plan()).equals(expressionsOf(view.plan())))
                        .isPresent())
                .exceptionally(failure -> Futures.cause(failure) instanceof SqlException refusal
                        && refusal.state().isDataException())
                .thenApply(differs -> {
                    if (differs) {
                        session.notice("materialized view " + view.name()
                                + " uses this session's time zone, UTC, but the database of source " + source.name()
                                + " is in " + zone + ". For that one's days and hours, first run SET TimeZone = '"
                                + zone + "'");
                    }
                    return Done.DONE;
                });
    }

    private static Optional<ViewDef> viewOf(Bound statement) {
        List<CatalogChange> changes = statement instanceof Bound.Define define ? define.changes() : List.of();
        return changes.stream()
                .flatMap(change -> switch (change) {
                    case CatalogChange.CreateView create -> Stream.of(create.view());
                    case CatalogChange.ReplaceView replace -> Stream.of(replace.view());
                    default -> Stream.<ViewDef>empty();
                })
                .findFirst();
    }

    private static boolean differsFromUtc(String zone) {
        try {
            return !SessionZones.named(SessionZones.spelling(zone)).normalized().equals(ZoneOffset.UTC);
        } catch (SqlException unknown) {
            return true;
        }
    }

    private static boolean mayDependOnZone(Plan plan) {
        return expressionsOf(plan).stream().anyMatch(ZoneNotice::mayDependOnZone);
    }

    private static List<Expr> expressionsOf(Plan plan) {
        List<Expr> all = new ArrayList<>();
        Plan _ = plan.mapExpressions(each -> {
            all.add(each);
            return each;
        });
        return all;
    }

    /** A literal has been read in the session's zone, unless it named one. */
    private static boolean mayDependOnZone(Expr node) {
        return Zoning.varies(node)
                || (node instanceof Expr.Literal && node.type().holdsInstants())
                || node.children().stream().anyMatch(ZoneNotice::mayDependOnZone);
    }
}
