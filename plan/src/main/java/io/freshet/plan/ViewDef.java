package io.freshet.plan;

import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A materialized view.
 *
 * @param id a random 63-bit number: the view's incarnation
 * @param sql the text of its query
 * @param sources the sources that it reads, directly or through other views, in alphabetical order; empty for a view
 *     of constants
 */
public record ViewDef(long id, String name, String sql, List<ColumnDef> columns, Plan plan, List<String> sources) {
    public ViewDef {
        columns = List.copyOf(columns);
        sources = List.copyOf(sources);
    }

    public List<SqlType> types() {
        return ColumnDef.types(columns);
    }
}
