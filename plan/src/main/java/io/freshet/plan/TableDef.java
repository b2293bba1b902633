package io.freshet.plan;

import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A table of a source.
 *
 * @param id a random 63-bit number that tells this table from any earlier one of the same name
 * @param primaryKey the places of the key's columns, which are all NOT NULL; never empty
 */
public record TableDef(long id, String source, String name, List<ColumnDef> columns, List<Integer> primaryKey) {
    public TableDef {
        columns = List.copyOf(columns);
        primaryKey = List.copyOf(primaryKey);
    }

    public String qualifiedName() {
        return source + "." + name;
    }

    public List<SqlType> types() {
        return ColumnDef.types(columns);
    }
}
