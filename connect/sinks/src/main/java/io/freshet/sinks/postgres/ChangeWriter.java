package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;

import io.freshet.connect.sinks.KeyedChanges.Operation;
import io.freshet.connect.sinks.TargetException;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.postgres.TargetTable.Column;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Turns one transaction's changes into statements over arrays. A small transaction takes one round trip, and its commit another. */
final class ChangeWriter {
    private static final int MOST_ROWS = 5000;
    private static final int MOST_CHARACTERS = 1 << 20;

    /** The rows of one statement. No index serves IS NOT DISTINCT FROM, so each pattern of nulls in the key has its own. */
    private record Group(Operation operation, List<Column> nullKeys) {}

    private record Texts(@Nullable String[] byColumn) {}

    private final TargetConnection connection;
    private final TargetTable table;
    private final List<Column> key;
    private final List<ValueType> types;
    private final Map<Group, List<Texts>> groups = new LinkedHashMap<>();
    private @Nullable Write progress;
    private int rows;
    private long characters;

    ChangeWriter(TargetConnection connection, TargetTable table, List<ValueType> types, Write progress) {
        this.connection = connection;
        this.table = table;
        this.key = table.key();
        this.types = types;
        this.progress = progress;
    }

    void add(Operation operation, RowReader row) throws SQLException, TargetException {
        @Nullable String[] texts = new @Nullable String[types.size()];
        for (Column column : columnsOf(operation)) {
            if (!row.isNull(column.place())) {
                String text = types.get(column.place()).format(Datum.of(row, column.place()));
                texts[column.place()] = text;
                characters += text.length();
            }
        }
        List<Column> nullKeys = operation == Operation.INSERT
                ? List.of()
                : key.stream().filter(column -> row.isNull(column.place())).toList();
        groups.computeIfAbsent(new Group(operation, nullKeys), _ -> new ArrayList<>())
                .add(new Texts(texts));
        if (++rows == MOST_ROWS || characters > MOST_CHARACTERS) {
            flush();
        }
    }

    void flush() throws SQLException, TargetException {
        List<Write> writes = new ArrayList<>();
        if (progress != null) {
            writes.add(new Write(table.lock(), List.of(), 0));
            writes.add(progress);
        }
        groups.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().operation()))
                .forEach(entry -> writes.add(write(entry.getKey(), entry.getValue())));
        int failed = writes.isEmpty() ? -1 : connection.write(writes);
        if (failed >= 0) {
            throw writes.get(failed).equals(progress)
                    ? ProgressRow.moved()
                    : new TargetException(
                            TargetException.Kind.DIVERGED, "a statement changed other rows than it should");
        }
        progress = null;
        groups.clear();
        rows = 0;
        characters = 0;
    }

    private List<Column> columnsOf(Operation operation) {
        return operation == Operation.DELETE ? key : table.columns();
    }

    private Write write(Group group, List<Texts> texts) {
        List<Column> columns = columnsOf(group.operation());
        String given = "unnest(" + list(columns, ", ", _ -> "?::text[]") + ") given("
                + list(columns, ", ", column -> "c" + column.place()) + ")";
        String match = list(
                key,
                " AND ",
                column -> "t." + column.name()
                        + (group.nullKeys().contains(column) ? " IS NULL" : " = " + value(column)));
        String sql = switch (group.operation()) {
            case DELETE -> "DELETE FROM " + table.quoted() + " t USING " + given + " WHERE " + match;
            case UPDATE ->
                "UPDATE " + table.quoted() + " t SET "
                        + list(columns, ", ", column -> column.name() + " = " + value(column)) + " FROM " + given
                        + " WHERE " + match;
            case INSERT ->
                "INSERT INTO " + table.quoted() + " (" + table.columnNames() + ") SELECT "
                        + list(columns, ", ", ChangeWriter::value) + " FROM " + given;
        };
        List<Object> arrays = new ArrayList<>();
        for (Column column : columns) {
            @Nullable String[] values = new @Nullable String[texts.size()];
            for (int row = 0; row < values.length; row++) {
                values[row] = texts.get(row).byColumn()[column.place()];
            }
            arrays.add(values);
        }
        return new Write(sql, arrays, texts.size());
    }

    private static String value(Column column) {
        return "given.c" + column.place() + "::" + column.type();
    }
}
