package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.QualifiedName;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.live.LiveQuery;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.subscribe.FeedRequest;
import io.freshet.gateway.subscribe.Manner;
import io.freshet.gateway.subscribe.Terms;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.source.Weights;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks of a view. Each query parameter is a column and its value, or a {@code freshet.*} setting.
 *
 * @param live null unless it is of a plain view that needs a live query, and then in place of the filter
 * @param after the frontier to resume from
 */
record ViewRequest(
        Catalog catalog,
        ViewDef view,
        Expr filter,
        @Nullable LiveQuery live,
        Terms terms,
        Settings settings,
        @Nullable Frontier after) {
    private static final String AFTER = "freshet.after";

    /** What a comparison takes once it is compiled, apart from its value. */
    private static final int BYTES_PER_VALUE = 512;

    /** The value itself, and the form in which it is compared. */
    private static final int COPIES = 2;

    private static final int LIGHT_URI_CHARACTERS = 1024;

    /** A few characters can stand for a big value, so the job holds the filter's memory, and a long one is read off the loop. */
    static CompletableFuture<ViewRequest> parse(Job job, Exchange exchange, Cluster cluster, String name, User login) {
        Catalog catalog = cluster.catalog();
        boolean isLong = exchange.request().uri().length() > LIGHT_URI_CHARACTERS;
        ViewDef view = catalog.view(name).orElse(null);
        if (view != null) {
            Terms terms = Terms.of(view, catalog);
            login.check(catalog, terms.needs());
            return job.compute(
                    isLong, () -> read(job.memory(), exchange, catalog, login, view, terms, UnaryOperator.identity()));
        }
        QualifiedName plain = catalog.plainView(name)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist"))
                .name();
        return job.evaluate(() -> Subscribing.plan(
                        Sql.parse("SUBSCRIBE " + plain.quoted()).getFirst(), catalog, login))
                .thenCompose(planned -> Subscribing.answerCalls(job, cluster, login, planned, List.of())
                        .thenCompose(bindings ->
                                job.offload(() -> ofPlainView(job.memory(), exchange, planned, bindings, login))));
    }

    private static ViewRequest ofPlainView(
            Claim memory, Exchange exchange, Planned planned, Bindings bindings, User user) {
        Catalog catalog = planned.catalog();
        Bound.Subscribe rows = (Bound.Subscribe) planned.prepared().statement();
        Terms terms = Terms.of(planned, rows, bindings, user.roleIn(catalog), Catalog.DEFAULT_PATH);
        Bound.Shown shown = rows.shown();
        if (shown != null) {
            return read(
                    memory,
                    exchange,
                    catalog,
                    user,
                    rows.view(),
                    terms,
                    condition -> Constants.fixViewFilter(
                            shown.rows().where(condition).filter(), bindings));
        }
        ViewRequest asked = read(memory, exchange, catalog, user, rows.view(), terms, UnaryOperator.identity());
        Bound.Select all = Check.notNull(rows.query(), "a plain view's query");
        Plan plan = asked.filter.equals(Exprs.TRUE) ? all.plan() : new Plan.Filter(all.plan(), asked.filter);
        LiveQuery live =
                LiveQuery.of(new Bound.Select(all.columns(), plan, all.order(), all.offset(), all.limit()), bindings);
        return new ViewRequest(catalog, rows.view(), Exprs.TRUE, live, terms, asked.settings, asked.after);
    }

    /** The sources of all that it reads, in subqueries too. */
    List<String> sources() {
        return live == null ? view.sources() : catalog.sourcesOf(live.plan());
    }

    /** As a subscription that resumes from there, if that is not null. */
    FeedRequest toFeed(Cluster cluster, @Nullable Frontier from) {
        Manner manner = Manner.of(settings, cluster);
        return live == null
                ? FeedRequest.ofView(cluster, view, filter, terms, manner, from)
                : FeedRequest.ofLive(cluster, catalog, List.of(live), false, terms, manner, from);
    }

    /** @param toFilter turns a condition on the rows that are shown into one on those that are stored */
    private static ViewRequest read(
            Claim memory,
            Exchange exchange,
            Catalog catalog,
            User user,
            ViewDef view,
            Terms terms,
            UnaryOperator<Expr> toFilter) {
        List<Expr> conditions = new ArrayList<>();
        Map<String, String> settings = new HashMap<>();
        Exchange.wellFormed(() -> exchange.uri().parameters()).forEach((parameter, values) -> {
            int column = ColumnDef.indexOf(terms.columns(), parameter);
            if (column >= 0) {
                String zone = Subscribing.settingsOf(user, catalog).zone();
                conditions.add(Exprs.or(values.stream()
                        .map(value -> Exchange.wellFormed(() -> equality(terms.columns(), column, value, zone)))
                        .map(comparison -> {
                            memory.add(BYTES_PER_VALUE + COPIES * Weights.of(comparison));
                            return comparison;
                        })
                        .toList()));
            } else if (parameter.startsWith("freshet.")) {
                settings.put(parameter, values.getLast());
            } else {
                throw new SqlException(SqlState.UNDEFINED_COLUMN, "column \"" + parameter + "\" does not exist");
            }
        });
        // A browser that reconnects sends the header with the address that it first used, so the header wins.
        String lastEvent = exchange.request().headers().get("last-event-id", "");
        String after = lastEvent.isBlank() ? settings.getOrDefault(AFTER, "") : lastEvent;
        settings.remove(AFTER);
        return Exchange.wellFormed(() -> new ViewRequest(
                catalog,
                view,
                toFilter.apply(Exprs.and(conditions)),
                null,
                terms,
                new Settings(settings, source -> catalog.sources().contains(source)),
                Events.frontierOf(after)));
    }

    /** The value is read without the column's modifier, so that it is compared as it is rather than rounded. */
    private static Expr equality(List<ColumnDef> columns, int column, String value, @Nullable String zone) {
        SqlType type = columns.get(column).type();
        if (type.scalar().kind() == TypeKind.OPAQUE) {
            throw type.refusal("filtering by");
        }
        type.requireEquality();
        if (!type.isComparable()) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "values of type " + type + " can't be compared");
        }
        SqlType plain = type.withoutModifier();
        SqlType zoned = plain.inZone(zone);
        byte[] text = value.getBytes(UTF_8);
        return new Expr.Compare(
                Comparison.EQUAL,
                new Expr.Column(column, type),
                new Expr.Literal(Spellings.read(zoned, ValueType.of(zoned), text, 0, text.length), plain));
    }
}
