package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;

import io.freshet.connect.sinks.KeyedChanges.Operation;
import io.freshet.connect.sinks.TargetException;
import io.freshet.connect.sinks.ViewVersion;
import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.postgres.TargetTable.Column;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns one transaction's changes into statements over arrays. A small transaction's take one round trip. */
final class ChangeWriter {
    private static final int MOST_ROWS = 5000;
    private static final int MOST_CHARACTERS = 1 << 20;

    /** The rows of one statement. No index serves IS NOT DISTINCT FROM, so each pattern of nulls in the key has its own. */
    private record Group(Operation operation, List<Column> nullKeys) {}

    private record Texts(@Nullable String[] byColumn) {}

    private final TargetConnection connection;
    private final WrittenKeys keys;
    private final DigestRow digests;
    private final TargetTable table;
    private final List<Column> key;
    private final List<ValueType> types;
    private final Map<Group, List<Texts>> groups = new LinkedHashMap<>();
    private @Nullable Write progress;
    private Digest gained = Digest.NONE;
    private long written;
    private BigDecimal formerWriters = BigDecimal.ZERO;
    private int rows;
    private long characters;

    ChangeWriter(TableSession session, TargetTable table, List<ValueType> types, Write progress) {
        this.connection = session.connection();
        this.keys = session.keys();
        this.digests = session.digests();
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
        List<Column> nullKeys = operation == Operation.INSERT && !table.layout().hasRules()
                ? List.of()
                : key.stream().filter(column -> row.isNull(column.place())).toList();
        groups.computeIfAbsent(new Group(operation, nullKeys), _ -> new ArrayList<>())
                .add(new Texts(texts));
        if (++rows == MOST_ROWS || characters > MOST_CHARACTERS) {
            flush();
        }
    }

    /** Sends the rest, and adds all to the table's digest. */
    void finish(ViewVersion version) throws SQLException, TargetException {
        flush();
        digests.add(gained, written, formerWriters, version);
    }

    private void flush() throws SQLException, TargetException {
        List<Write> writes = new ArrayList<>();
        if (progress != null) {
            table.preamble().forEach(statement -> writes.add(new Write(statement, List.of(), 0)));
            writes.add(progress);
        }
        groups.entrySet().stream()
                .sorted(Comparator.comparing(entry -> entry.getKey().operation()))
                .forEach(entry -> writes.addAll(writes(entry.getKey(), entry.getValue())));
        int failed = writes.isEmpty() ? -1 : connection.write(writes, this::count);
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

    static TargetException alteredValue() {
        return TargetException.refusal(
                "it doesn't keep a value as it is given: a text is too long for its column, or a trigger changes it");
    }

    private void count(ResultSet result) throws SQLException, TargetException {
        if (!result.getBoolean(2)) {
            throw alteredValue();
        }
        gained = gained.plus(Digest.read(result, 3)).minus(Digest.read(result, 7));
        written += result.getLong(3);
        formerWriters = formerWriters.add(result.getBigDecimal(11));
    }

    private List<Column> columnsOf(Operation operation) {
        return operation == Operation.DELETE ? key : table.columns();
    }

    /** Each query gives the number of rows, whether they were stored as given, the digests of the new rows and of the old, and the old ones' writers. */
    private List<Write> writes(Group group, List<Texts> texts) {
        Operation operation = group.operation();
        List<Column> columns = columnsOf(operation);
        String given = "unnest(" + list(columns, ", ", _ -> "?::text[]") + ") given("
                + list(columns, ", ", column -> "c" + column.place()) + ")";
        String with = "WITH given AS (SELECT * FROM " + given + ")";
        String match = list(
                key,
                " AND ",
                column -> "t." + column.name()
                        + (group.nullKeys().contains(column) ? " IS NULL" : " = " + value(column)));
        String hashes = Digest.hashesOf(table, "t");
        String oldHashes = hashes + ", " + DigestRow.WRITER + " AS w";
        String present = "SELECT " + oldHashes + " FROM " + table.quoted() + " t, given WHERE " + match;
        List<String> statements = new ArrayList<>();
        if (table.layout().hasRules()) {
            // A WITH can't hold a statement that a rule rewrites.
            if (operation != Operation.INSERT) {
                statements.add(with + tally(present, null));
            }
            statements.add(change(operation, given, match));
            if (operation != Operation.DELETE) {
                statements.add(with + tally(null, present));
            }
        } else {
            String changed = change(operation, "given", match) + " RETURNING "
                    + (operation == Operation.DELETE ? oldHashes : hashes);
            statements.add(with
                    + switch (operation) {
                        case DELETE -> tally(changed, null);
                        case UPDATE -> tally(present, changed);
                        case INSERT -> tally(null, changed);
                    });
        }
        List<Object> arrays = arraysOf(columns, texts);
        return statements.stream()
                .map(sql -> new Write(sql, arrays, texts.size()))
                .toList();
    }

    private String change(Operation operation, String given, String match) {
        List<Column> columns = table.columns();
        return switch (operation) {
            case DELETE -> "DELETE FROM " + table.quoted() + " t USING " + given + " WHERE " + match;
            case UPDATE ->
                "UPDATE " + table.quoted() + " t SET "
                        + list(columns, ", ", column -> column.name() + " = " + value(column)) + " FROM " + given
                        + " WHERE " + match;
            case INSERT ->
                "INSERT INTO " + table.quoted() + " AS t (" + table.columnNames() + ") SELECT "
                        + list(columns, ", ", ChangeWriter::value) + " FROM " + given;
        };
    }

    /** The rest of a query, from statements that give the hashes of the old rows and of the new. */
    private String tally(@Nullable String before, @Nullable String after) {
        String none = "SELECT 0::int8 AS k, 0::int8 AS v, NULL::int8[] AS c, 0::int8 AS w WHERE false";
        String verdict = after == null
                ? "lost.n, true"
                : "made.n, made.v = (SELECT sum("
                        + Digest.hashOf(table.columns().stream().map(ChangeWriter::value)) + ") FROM given)";
        return ", old_rows AS (" + Objects.requireNonNullElse(before, none) + "), new_rows AS ("
                + Objects.requireNonNullElse(after, none) + "), " + keys.following("old_rows", "new_rows") + " SELECT "
                + verdict + ", made.*, lost.*, (SELECT coalesce(sum(w), 0) FROM old_rows) FROM ("
                + Digest.sumOf(table, "new_rows") + ") made, (" + Digest.sumOf(table, "old_rows") + ") lost";
    }

    private static List<Object> arraysOf(List<Column> columns, List<Texts> texts) {
        List<Object> arrays = new ArrayList<>();
        for (Column column : columns) {
            @Nullable String[] values = new @Nullable String[texts.size()];
            for (int row = 0; row < values.length; row++) {
                values[row] = texts.get(row).byColumn()[column.place()];
            }
            arrays.add(values);
        }
        return arrays;
    }

    private static String value(Column column) {
        return "given.c" + column.place() + "::" + column.exactType();
    }
}
