package io.freshet.controller;

import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.List;

/** Tables and views for tests that need no plan of their own. Views read table 1. */
public final class Definitions {
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));

    private Definitions() {}

    static TableDef table(long id) {
        return new TableDef(id, "a", "t", COLUMNS, List.of(0));
    }

    static ViewDef view(long id, String name, String sql) {
        return new ViewDef(id, name, sql, COLUMNS, new Plan.TableScan(table(1)), List.of("a"));
    }

    public static CatalogChange replacement(ViewDef old, long id, String sql) {
        return new CatalogChange.ReplaceView(
                new ViewDef(id, old.name(), sql, old.columns(), old.plan(), old.sources(), old.relation(), null));
    }
}
