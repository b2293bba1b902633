package io.freshet.bench.traffic;

import io.freshet.bench.data.Column;
import io.freshet.bench.data.Table;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A write of one row by its key. Parameter {@code $n} is the row's value in the nth of {@code parameters}. */
public record Statement(Table table, String sql, List<Column> parameters) {
    static Statement insert(Table table) {
        String values = IntStream.rangeClosed(1, table.columns().size())
                .mapToObj(n -> "$" + n)
                .collect(Collectors.joining(", "));
        return new Statement(
                table, "INSERT INTO " + table.qualifiedName() + " VALUES (" + values + ")", table.columns());
    }

    static Statement update(Column... columns) {
        Table table = columns[0].table();
        String sql = "UPDATE " + table.qualifiedName() + " SET " + equalities(List.of(columns), 1, ", ") + " WHERE "
                + equalities(table.key(), columns.length + 1, " AND ");
        return new Statement(
                table,
                sql,
                Stream.concat(Stream.of(columns), table.key().stream()).toList());
    }

    static Statement delete(Table table) {
        String sql = "DELETE FROM " + table.qualifiedName() + " WHERE " + equalities(table.key(), 1, " AND ");
        return new Statement(table, sql, table.key());
    }

    private static String equalities(List<Column> columns, int firstParameter, String separator) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> columns.get(i).sqlName() + " = $" + (firstParameter + i))
                .collect(Collectors.joining(separator));
    }
}
