package io.freshet.catalog;

import io.freshet.expr.function.Identifiers;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.SortKey;
import io.freshet.plan.TableDef;
import java.util.List;

/**
 * An ordered index on a view. It names its columns, so it carries over to a replacement that has them. One on a built-in source's table is
 * only listed, since a source indexes what statements search by.
 *
 * @param relation the view's {@link ViewDef#relation}, or the table's id
 */
public record IndexDef(long id, String name, long relation, List<Key> keys) {
    /** One column of the index, and its order. */
    public record Key(String column, boolean descending, boolean nullsFirst) {
        public String toSql() {
            return Identifiers.quote(column)
                    + (descending ? " DESC" : "")
                    + (nullsFirst == descending ? "" : nullsFirst ? " NULLS FIRST" : " NULLS LAST");
        }
    }

    /** Its order of the rows of a view that it {@link #fits}. */
    public List<SortKey> order(ViewDef view) {
        return order(view.columns());
    }

    public List<SortKey> order(List<ColumnDef> columns) {
        return keys.stream()
                .map(key -> new SortKey(ColumnDef.indexOf(columns, key.column), key.descending, key.nullsFirst))
                .toList();
    }

    /** Whether this definition of its view has all its columns, with types that can be ordered. */
    boolean fits(ViewDef view) {
        return view.relation() == relation
                && order(view).stream()
                        .allMatch(key -> key.column() >= 0
                                && view.types().get(key.column()).isComparable());
    }

    boolean fits(TableDef table) {
        return table.id() == relation && order(table.columns()).stream().allMatch(key -> key.column() >= 0);
    }
}
