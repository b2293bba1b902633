package io.freshet.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Frontier;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.ValueType;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.settings.Settings;
import io.freshet.plan.Catalog;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.ViewDef;
import io.freshet.plan.access.Privilege;
import io.freshet.source.Weights;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a request asks of a view. Each query parameter is a column and its value, or a {@code freshet.*} setting.
 *
 * @param after the frontier to resume from
 */
record ViewRequest(
        ViewDef view,
        Expr filter,
        Settings settings,
        @Nullable Frontier after) {
    private static final String AFTER = "freshet.after";

    /** What a comparison takes once it is compiled, apart from its value. */
    private static final int BYTES_PER_VALUE = 512;

    /** The value itself, and the form in which it is compared. */
    private static final int COPIES = 2;

    private static final int LIGHT_URI_CHARACTERS = 1024;

    /** A few characters can stand for a big value, so the job holds the filter's memory, and a long one is read off the loop. */
    static CompletableFuture<ViewRequest> parse(Job job, Exchange exchange, Catalog catalog, String name, User user) {
        return job.compute(
                exchange.request().uri().length() > LIGHT_URI_CHARACTERS,
                () -> parse(job.memory(), exchange, catalog, name, user));
    }

    private static ViewRequest parse(Claim memory, Exchange exchange, Catalog catalog, String name, User user) {
        ViewDef view = catalog.view(name)
                .orElseThrow(() -> new SqlException(SqlState.UNDEFINED_TABLE, "view \"" + name + "\" does not exist"));
        user.check(catalog, Privilege.SELECT, view.id());
        List<Expr> conditions = new ArrayList<>();
        Map<String, String> settings = new HashMap<>();
        Exchange.wellFormed(() -> exchange.uri().parameters()).forEach((parameter, values) -> {
            int column = ColumnDef.indexOf(view.columns(), parameter);
            if (column >= 0) {
                conditions.add(Exprs.or(values.stream()
                        .map(value -> Exchange.wellFormed(() -> equality(view, column, value)))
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
        String after = exchange.request().headers().get("last-event-id", settings.getOrDefault(AFTER, ""));
        settings.remove(AFTER);
        return Exchange.wellFormed(() -> new ViewRequest(
                view,
                Exprs.and(conditions),
                new Settings(settings, source -> catalog.sources().contains(source)),
                Events.frontierOf(after)));
    }

    /** The value is read without the column's modifier, so that it is compared as it is rather than rounded. */
    private static Expr equality(ViewDef view, int column, String value) {
        SqlType type = view.columns().get(column).type();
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
                new Expr.Literal(ValueType.of(plain).parse(text, 0, text.length), plain));
    }
}
