package io.freshet.catalog;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.resolve.Resolver;
import io.freshet.expr.value.Times;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * All that a source needs in order to let one table's rows expire.
 *
 * @param rollups what takes those rows' totals, in the commit that deletes them
 */
public record ExpiryRule(TableDef table, Property.Expiry expiry, List<Totals> rollups) {
    /** A rollup, with its table. */
    public record Totals(TableDef table, Property.Rollup rollup) {}

    /** Those in force. That of a topic's table waits until no view counts on the table to only grow, and its rollups can be written. */
    public static List<ExpiryRule> allIn(Catalog catalog) {
        return catalog.properties(Property.Expiry.class)
                .flatMap(expiry -> of(expiry.object(), catalog).stream())
                .toList();
    }

    /** One of {@link #allIn}. */
    public static Optional<ExpiryRule> of(long relation, Catalog catalog) {
        return Property.Expiry.of(relation, catalog)
                .flatMap(expiry -> catalog.tableOfRelation(relation)
                        .filter(table -> !table.onlyGrows())
                        .map(table -> new ExpiryRule(table, expiry, totalsOf(relation, catalog))));
    }

    private static List<Totals> totalsOf(long relation, Catalog catalog) {
        return Property.Rollup.from(relation, catalog)
                .map(rollup ->
                        new Totals(catalog.tableOfRelation(rollup.object()).orElseThrow(), rollup))
                .toList();
    }

    /** The tables that it changes. */
    public Stream<TableDef> written() {
        return Stream.concat(Stream.of(table), rollups.stream().map(Totals::table));
    }

    /** The greatest value of its column that has expired at this time since 1970. Days, months and times without a zone are UTC's. */
    public long lastExpiredAt(long unixMicros) {
        long last = cutoffAt(unixMicros) - 1;
        return table.columns().get(expiry.column()).type().kind() == TypeKind.DATE ? Times.dayOf(last) : last;
    }

    /** About how long a row lives. */
    public long lifeMicros() {
        return Times.UNIX_EPOCH - cutoffAt(0);
    }

    private long cutoffAt(long unixMicros) {
        Expr now = new Expr.Literal(Datum.of(unixMicros + Times.UNIX_EPOCH), SqlType.TIMESTAMP);
        Expr cutoff = new Resolver().operator("-", now, new Expr.Literal(expiry.after(), SqlType.INTERVAL));
        return Evaluator.compile(cutoff).value(Bindings.NONE).word();
    }
}
