package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.value.Spellings;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.query.Constants;
import io.freshet.gateway.settings.Setting;
import io.freshet.gateway.settings.Settings;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.subscribe.Terms;
import io.freshet.gateway.system.Caller;
import io.freshet.gateway.system.SystemCatalog;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.FilteredScan;
import io.freshet.plan.QualifiedName;
import io.freshet.plan.ViewDef;
import io.freshet.source.Weights;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks of a view. Each query parameter is a column and its value, or a {@code freshet.*} setting.
 *
 * @param after the frontier to resume from
 */
record ViewRequest(
        long catalogVersion,
        ViewDef view,
        Expr filter,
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
                    isLong, () -> read(job.memory(), exchange, catalog, view, terms, UnaryOperator.identity()));
        }
        QualifiedName plain = catalog.plainView(name)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist"))
                .name();
        return job.evaluate(() -> plan(plain, catalog, login))
                .thenCompose(planned -> answerCalls(job, cluster, login, planned)
                        .thenCompose(bindings -> job.offload(() -> {
                            Bound.Subscribe rows =
                                    (Bound.Subscribe) planned.prepared().statement();
                            FilteredScan scan =
                                    Check.notNull(rows.shown(), "a plain view").rows();
                            return read(
                                    job.memory(),
                                    exchange,
                                    catalog,
                                    rows.view(),
                                    Terms.of(planned, rows, bindings, login.roleIn(catalog), Catalog.DEFAULT_PATH),
                                    condition -> Constants.fixViewFilter(
                                            scan.where(condition).filter(), bindings));
                        })));
    }

    private static Planned plan(QualifiedName plain, Catalog catalog, User user) {
        Environment environment = new Environment(catalog, SystemCatalog.OBJECTS, () -> 0).as(user.roleIn(catalog));
        return Planned.of(
                        catalog,
                        null,
                        null,
                        Sql.bind(Sql.parse("SUBSCRIBE " + plain.quoted()).getFirst(), environment, List.of()),
                        _ -> true)
                .allowedFor(user);
    }

    /** A request has no session, so settings are those that the user's would start with. */
    private static CompletableFuture<Bindings> answerCalls(Job job, Cluster cluster, User user, Planned planned) {
        long now = cluster.env().wallMicros();
        Caller caller = new Caller(
                cluster,
                user,
                user.settings(Map.of(Setting.ROLE.sqlName(), Setting.ROLE.initial()), planned::catalog),
                () -> {
                    throw SqlException.unsupported("over HTTP, a view that asks about its transaction");
                },
                () -> now,
                null);
        List<Datum> results = new ArrayList<>();
        Bindings bindings = new Bindings(results, now);
        Iterator<SessionCall> calls = planned.prepared().sessionCalls().iterator();
        return Futures.repeat(() -> calls.hasNext()
                        ? SystemFunctions.call(caller, job, calls.next(), bindings)
                                .thenApply(results::add)
                        : Futures.stop())
                .thenApply(_ -> bindings);
    }

    /** @param toFilter turns a condition on the rows that are shown into one on those that are stored */
    private static ViewRequest read(
            Claim memory, Exchange exchange, Catalog catalog, ViewDef view, Terms terms, UnaryOperator<Expr> toFilter) {
        List<Expr> conditions = new ArrayList<>();
        Map<String, String> settings = new HashMap<>();
        Exchange.wellFormed(() -> exchange.uri().parameters()).forEach((parameter, values) -> {
            int column = ColumnDef.indexOf(terms.columns(), parameter);
            if (column >= 0) {
                conditions.add(Exprs.or(values.stream()
                        .map(value -> Exchange.wellFormed(() -> equality(terms.columns(), column, value)))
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
                catalog.version(),
                view,
                toFilter.apply(Exprs.and(conditions)),
                terms,
                new Settings(settings, source -> catalog.sources().contains(source)),
                Events.frontierOf(after)));
    }

    /** The value is read without the column's modifier, so that it is compared as it is rather than rounded. */
    private static Expr equality(List<ColumnDef> columns, int column, String value) {
        SqlType type = columns.get(column).type();
        if (type.scalar().kind() == TypeKind.OPAQUE) {
            throw type.refusal("filtering by");
        }
        type.requireEquality();
        if (!type.isComparable()) {
            throw new SqlException(SqlState.UNDEFINED_FUNCTION, "values of type " + type + " can't be compared");
        }
        SqlType plain = type.withoutModifier();
        byte[] text = value.getBytes(UTF_8);
        return new Expr.Compare(
                Comparison.EQUAL,
                new Expr.Column(column, type),
                new Expr.Literal(Spellings.read(plain, ValueType.of(plain), text, 0, text.length), plain));
    }
}
