package io.freshet.sql.print;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.Property;
import io.freshet.catalog.QualifiedName;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import io.freshet.sql.Sql;
import io.freshet.sql.bind.StoredQuery;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.List;

/** Writes the statement that makes a rollup, so that it totals the same rows and columns if it is stated again now. */
final class RollupText {
    /** A time at which no rollup was made, so {@code 'now'} and {@code 'today'} get other values than they had. */
    private static final long ANOTHER_TIME_MICROS = 1;

    private RollupText() {}

    /** @throws SqlException if there is no such statement */
    static String of(Property.Rollup rollup, Catalog catalog) {
        TableDef table = catalog.tableOfRelation(rollup.object()).orElseThrow();
        String query = Property.RollupQuery.of(rollup.object(), catalog)
                .map(kept -> new StoredQuery(kept.query(), catalog).checkedText())
                .orElseGet(() -> asTyped(rollup, table.source(), catalog));
        return statement(new QualifiedName(table.source(), table.name()), query);
    }

    /** Before cluster version 8 only the text was kept, so it can be checked, but not respelled. */
    private static String asTyped(Property.Rollup rollup, String source, Catalog catalog) {
        String trial = statement(new QualifiedName(source, "exported rollup " + rollup.object()), rollup.sql());
        Environment environment = new Environment(catalog, SystemObjects.NONE, () -> 0)
                .inZone(rollup.timeZone())
                .at(ANOTHER_TIME_MICROS);
        Bound bound =
                Sql.bind(Sql.parse(trial).getFirst(), environment, List.of()).statement();
        boolean isSame = bound instanceof Bound.Define define
                && define.changes().stream()
                        .anyMatch(change -> change instanceof CatalogChange.SetProperty(Property.Rollup fresh)
                                && fresh.where().equals(rollup.where())
                                && fresh.values().equals(rollup.values())
                                && fresh.merges().equals(rollup.merges()));
        if (!isSame) {
            throw new SqlException(
                    SqlState.FEATURE_NOT_SUPPORTED, "its text no longer means what it totals: " + rollup.sql());
        }
        return rollup.sql();
    }

    private static String statement(QualifiedName name, String query) {
        return "CREATE TABLE " + name.quoted() + " ON EXPIRY AS\n" + query;
    }
}
