package io.freshet.sinks.postgres;

import static io.freshet.sinks.postgres.TargetTable.list;

import io.freshet.core.row.RowReader;
import io.freshet.expr.Datum;
import io.freshet.expr.value.ValueType;
import io.freshet.sinks.postgres.ChangeStatements.Group;
import io.freshet.sinks.postgres.ChangeStatements.Rows;
import io.freshet.sinks.postgres.TargetConnection.Write;
import io.freshet.sinks.postgres.TargetTable.Column;
import io.freshet.sinks.run.KeyedChanges.Operation;
import io.freshet.sinks.run.TargetException;
import io.freshet.sinks.run.ViewVersion;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends one transaction's changes in pieces, as arrays. A small transaction's take one round trip. If the table must be
 * {@linkplain TargetTable#isWrittenAtOnce written at once}, or may pair a delete with a later insert, the pieces of a big one wait in the
 * staging table.
 */
final class ChangeWriter {
    private static final int MOST_ROWS = 5000;
    private static final int MOST_CHARACTERS = 1 << 20;
    private static final Comparator<Rows> ORDER =
            Comparator.comparing(rows -> rows.group().operation());

    private record Texts(@Nullable String[] byColumn) {}

    /** The rows of a group that are in the staging table, under this number. */
    private record Part(int number, long count) {}

    private final TableSession session;
    private final ChangeStatements statements;
    private final TargetTable table;
    private final List<Column> key;
    private final boolean mayEquateKeys;
    private final List<ValueType> types;
    private final Map<Group, List<Texts>> groups = new LinkedHashMap<>();
    private final Map<Group, Part> staged = new LinkedHashMap<>();
    private @Nullable Write progress;
    private Digest gained = Digest.NONE;
    private int rows;
    private long characters;
    private boolean hasDeletes;

    ChangeWriter(TableSession session, TargetTable table, List<ValueType> types, Write progress) {
        this.session = session;
        this.statements = new ChangeStatements(table, session.keys());
        this.table = table;
        this.key = table.key();
        this.mayEquateKeys = table.mayEquateKeys();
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
        hasDeletes |= operation == Operation.DELETE;
        List<Column> nullKeys = operation == Operation.INSERT && !table.layout().hasRules() && !mayPair()
                ? List.of()
                : key.stream().filter(column -> row.isNull(column.place())).toList();
        groups.computeIfAbsent(new Group(operation, nullKeys), _ -> new ArrayList<>())
                .add(new Texts(texts));
        if (++rows == MOST_ROWS || characters > MOST_CHARACTERS) {
            send(table.isWrittenAtOnce() || mayPair() ? staging(takePiece()) : changing(takePiece()));
        }
    }

    /** Sends the rest, and adds all to the table's digest. */
    void finish(ViewVersion version) throws SQLException, TargetException {
        if (staged.isEmpty()) {
            send(changing(paired(takePiece())));
        } else {
            send(staging(takePiece()));
            var _ = session.patiently(() -> {
                session.connection().execute("ANALYZE " + session.staging().quoted());
                send(changing(paired(stagedRows())));
                return true;
            });
            session.staging().drop();
        }
        session.digests().add(gained, version);
    }

    static TargetException alteredValue() {
        return TargetException.refusal(
                "it doesn't keep a value as it is given: a text is too long for its column, or a trigger changes it");
    }

    private List<Rows> takePiece() {
        List<Rows> piece = groups.entrySet().stream()
                .map(entry -> rowsOf(entry.getKey(), entry.getValue()))
                .sorted(ORDER)
                .toList();
        groups.clear();
        rows = 0;
        characters = 0;
        return piece;
    }

    /** All deletes come first. */
    private boolean mayPair() {
        return mayEquateKeys && hasDeletes;
    }

    /**
     * Makes an update of each delete and insert that the table takes for one key, which only the server can tell. The delete would take
     * the user's own columns with it, and whatever refers to the row.
     */
    private List<Rows> paired(List<Rows> all) throws SQLException {
        if (!mayPair()) {
            return all;
        }
        List<Rows> result = new ArrayList<>(all);
        for (Rows inserts : all) {
            Group partners = new Group(Operation.DELETE, inserts.group().nullKeys());
            Rows deletes = all.stream()
                    .filter(each -> each.group().equals(partners))
                    .findFirst()
                    .orElse(null);
            long pairs = inserts.group().operation() == Operation.INSERT && deletes != null
                    ? countOf(statements.sharing(inserts, deletes, true, Operation.UPDATE, 0))
                    : 0;
            if (deletes != null && pairs > 0) {
                result.removeIf(
                        each -> each.group().equals(partners) || each.group().equals(inserts.group()));
                result.add(statements.sharing(deletes, inserts, false, Operation.DELETE, deletes.count() - pairs));
                result.add(statements.sharing(inserts, deletes, true, Operation.UPDATE, pairs));
                result.add(statements.sharing(inserts, deletes, false, Operation.INSERT, inserts.count() - pairs));
            }
        }
        return result.stream().filter(each -> each.count() > 0).sorted(ORDER).toList();
    }

    private long countOf(Rows some) throws SQLException {
        return session.connection()
                .query(
                        "SELECT count(*) FROM (" + some.given() + ") given",
                        row -> row.getLong(1),
                        some.parameters().toArray())
                .getFirst();
    }

    private List<Write> changing(List<Rows> piece) {
        if (table.isWrittenAtOnce() && !piece.isEmpty()) {
            return List.of(statements.atOnce(piece));
        }
        return piece.stream()
                .map(each -> table.layout().hasRules()
                        ? statements.plainly(each)
                        : List.of(statements.atOnce(List.of(each))))
                .flatMap(List::stream)
                .toList();
    }

    private List<Write> staging(List<Rows> piece) {
        String name = session.staging().quoted();
        List<Write> writes = new ArrayList<>();
        if (staged.isEmpty()) {
            String columns = list(table.columns(), ", ", column -> ChangeStatements.textOf(column) + " text");
            writes.add(new Write("CREATE UNLOGGED TABLE " + name + " (part int, " + columns + ")", List.of(), 0));
        }
        for (Rows each : piece) {
            Part part = staged.getOrDefault(each.group(), new Part(staged.size(), 0));
            staged.put(each.group(), new Part(part.number(), part.count() + each.count()));
            writes.add(new Write(
                    "INSERT INTO %s (part, %s) SELECT %d, * FROM (%s) given"
                            .formatted(name, textsOf(each.group()), part.number(), each.given()),
                    each.parameters(),
                    each.count()));
        }
        return writes;
    }

    private List<Rows> stagedRows() {
        return staged.entrySet().stream()
                .map(entry -> new Rows(
                        entry.getKey(),
                        "SELECT * FROM " + session.staging().quoted() + " WHERE part = "
                                + entry.getValue().number(),
                        List.of(),
                        entry.getValue().count()))
                .sorted(ORDER)
                .toList();
    }

    private void send(List<Write> next) throws SQLException, TargetException {
        List<Write> writes = new ArrayList<>();
        if (progress != null) {
            table.preamble().forEach(statement -> writes.add(new Write(statement, List.of(), 0)));
            writes.add(progress);
        }
        writes.addAll(next);
        int failed = writes.isEmpty() ? -1 : session.connection().write(writes, this::count);
        if (failed >= 0) {
            throw writes.get(failed).equals(progress)
                    ? ProgressRow.moved()
                    : new TargetException(
                            TargetException.Kind.DIVERGED, "a statement changed other rows than it should");
        }
        progress = null;
    }

    private void count(ResultSet result) throws SQLException, TargetException {
        if (!result.getBoolean(2)) {
            throw alteredValue();
        }
        gained = gained.plus(Digest.read(result, 3)).minus(Digest.read(result, 7));
    }

    private List<Column> columnsOf(Operation operation) {
        return operation == Operation.DELETE ? key : table.columns();
    }

    private String textsOf(Group group) {
        return list(columnsOf(group.operation()), ", ", ChangeStatements::textOf);
    }

    private Rows rowsOf(Group group, List<Texts> texts) {
        List<Column> columns = columnsOf(group.operation());
        List<Object> arrays = new ArrayList<>();
        for (Column column : columns) {
            @Nullable String[] values = new @Nullable String[texts.size()];
            for (int row = 0; row < values.length; row++) {
                values[row] = texts.get(row).byColumn()[column.place()];
            }
            arrays.add(values);
        }
        return new Rows(
                group,
                "SELECT * FROM unnest(" + list(columns, ", ", _ -> "?::text[]") + ") given(" + textsOf(group) + ")",
                arrays,
                texts.size());
    }
}
