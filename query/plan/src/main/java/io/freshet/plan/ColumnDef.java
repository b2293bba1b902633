package io.freshet.plan;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.resolve.Zoning;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A column of a table, a view or a result.
 *
 * @param notNull whether the column is declared, or for a view known, never to be NULL
 * @param defaultValue a table column's default, already of the column's type
 */
public record ColumnDef(
        String name,
        SqlType type,
        boolean notNull,
        @Nullable Expr defaultValue) {
    /** A nullable column without a default. */
    public static ColumnDef of(String name, SqlType type) {
        return new ColumnDef(name, type, false, null);
    }

    ColumnDef withDefault(@Nullable Expr value) {
        return new ColumnDef(name, type, notNull, value);
    }

    public static List<SqlType> types(List<ColumnDef> columns) {
        SqlType[] types = new SqlType[columns.size()];
        for (int i = 0; i < types.length; i++) {
            types[i] = columns.get(i).type;
        }
        return List.of(types);
    }

    /** The ids of the labels of the enums among these types, which no type's equality looks at. */
    public static List<Long> labelIds(List<SqlType> types) {
        return types.stream()
                .flatMap(type -> type.scalar().detail() instanceof TypeDetail.Enumeration labels
                        ? labels.ids().stream()
                        : Stream.empty())
                .toList();
    }

    /** The columns as they are read and written in a time zone, where null is UTC. */
    public static List<ColumnDef> inZone(@Nullable String zone, List<ColumnDef> columns) {
        return zone == null
                ? columns
                : columns.stream()
                        .map(column -> of(column.name, column.type.inZone(zone)))
                        .toList();
    }

    /** The place of the first column with this name, or -1. */
    public static int indexOf(List<ColumnDef> columns, String name) {
        for (int i = 0; i < columns.size(); i++) {
            if (columns.get(i).name.equals(name)) {
                return i;
            }
        }
        return -1;
    }

    /** The value that the column gets when a write gives it none, in the writer's time zone, where null is UTC. */
    public Expr defaultOrNull(@Nullable String zone) {
        return defaultValue == null ? Exprs.nullOf(type) : Zoning.moveTo(zone, defaultValue);
    }
}
