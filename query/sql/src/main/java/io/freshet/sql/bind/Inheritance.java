package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table of PostgreSQL's is read together with those that inherit from it, unless {@code ONLY} is written. */
final class Inheritance {
    private Inheritance() {}

    /** The rows of the table and of its heirs at any depth, in the table's own places. */
    static Plan scan(TableDef table, Catalog catalog) {
        Map<Long, TableDef> family = new LinkedHashMap<>();
        gather(table, catalog, family);
        List<Plan> branches = family.values().stream()
                .map(member -> member.id() == table.id() ? new Plan.TableScan(table) : asRowsOf(table, member))
                .toList();
        return branches.size() == 1 ? branches.getFirst() : new Plan.UnionAll(branches);
    }

    static Plan scanOnly(TableDef table) {
        Plan rows = new Plan.TableScan(table);
        return table.heirs().partitioned() ? new Plan.Filter(rows, Exprs.FALSE) : rows;
    }

    private static void gather(TableDef table, Catalog catalog, Map<Long, TableDef> family) {
        if (!table.heirs().unfollowed().isEmpty()) {
            throw incomplete(table, "its child " + table.heirs().unfollowed().getFirst());
        }
        if (family.put(table.id(), table) == null) {
            table.heirs()
                    .relations()
                    .forEach(heir ->
                            gather(catalog.tableOfRelation(heir).orElseThrow(() -> unclear(table)), catalog, family));
        }
    }

    private static Plan asRowsOf(TableDef parent, TableDef heir) {
        List<Expr> outputs = new ArrayList<>();
        for (ColumnDef column : parent.columns()) {
            int place = ColumnDef.indexOf(heir.columns(), column.name());
            if (parent.dropped().contains(outputs.size())) {
                outputs.add(Exprs.nullOf(column.type()));
            } else if (place >= 0 && heir.types().get(place).equals(column.type())) {
                outputs.add(new Expr.Column(place, column.type()));
            } else {
                throw incomplete(parent, "column " + column.name() + " of its child " + heir.qualifiedName());
            }
        }
        return new Plan.Project(new Plan.TableScan(heir), outputs);
    }

    private static SqlException unclear(TableDef parent) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the children of table " + parent.qualifiedName()
                        + " are not known until its source has a new snapshot");
    }

    private static SqlException incomplete(TableDef table, String missing) {
        return new SqlException(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "table " + table.qualifiedName() + " can't be read whole, because " + missing
                        + " is not followed: publish that too, or write ONLY");
    }
}
