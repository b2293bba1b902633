package io.freshet.sql.print;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.InlinedDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.Wording;
import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import io.freshet.sql.bind.StoredQuery;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.List;

/** Writes a stored query so that it means the same if it is stated again now, under any search path. */
public final class QueryText {
    private QueryText() {}

    public static String of(ViewDef view, Catalog catalog) {
        return named(new StoredQuery(view, catalog).text(), view.words(), view.columns());
    }

    public static String of(InlinedDef definition, Catalog catalog, SystemObjects system) {
        return named(
                new StoredQuery(definition, catalog, system).text(),
                definition.query().wording(),
                definition.columns());
    }

    /** With the names that a list gave its results. */
    static String named(String query, Wording wording, List<ColumnDef> columns) {
        return wording.renamesColumns()
                ? "SELECT * FROM (" + query + ") AS named ("
                        + String.join(", ", Lists.map(columns, column -> Identifiers.quote(column.name()))) + ")"
                : query;
    }
}
