package io.freshet.source.execute;

import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.KeyEncoder;
import io.freshet.plan.TableDef;
import java.util.List;
import java.util.stream.Collectors;

/** A table's key and constraints, ready to be applied to rows. Errors are worded as PostgreSQL's are. */
final class TableShape {
    private static final int MAX_ROW_BYTES = 16 << 20;
    private static final int MAX_SHOWN_CHARACTERS = 64;

    private final TableDef definition;
    private final KeyEncoder primaryKey;
    private final boolean[] notNull;
    private final boolean hasSerialKey;

    TableShape(TableDef definition) {
        this.definition = definition;
        this.primaryKey = KeyEncoder.ofPrimaryKey(definition);
        this.hasSerialKey = definition.hasSerialKey();
        this.notNull = new boolean[definition.columns().size()];
        for (int column = 0; column < notNull.length; column++) {
            notNull[column] = definition.columns().get(column).notNull();
        }
    }

    TableDef definition() {
        return definition;
    }

    boolean hasSerialKey() {
        return hasSerialKey;
    }

    int width() {
        return notNull.length;
    }

    /** The row's canonical key, valid until the next call. */
    Slice keyOf(Slice row) {
        return primaryKey.ofRow(row);
    }

    /** Returns the row if it may be stored. Otherwise it throws, with the error of a value that failed if one did. */
    Slice check(Slice row) {
        if (row.length() > MAX_ROW_BYTES) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "row is too big: size " + row.length() + ", maximum size " + MAX_ROW_BYTES);
        }
        int missing = -1;
        int at = row.offset();
        for (int column = 0; column < notNull.length; column++) {
            byte tag = RowFormat.tag(row.data(), at);
            if (tag == RowFormat.ERROR) {
                throw ((Datum.Failure) Datum.decode(row.data(), at)).error().toException();
            }
            if (tag == RowFormat.NULL && notNull[column] && missing < 0) {
                missing = column;
            }
            at = RowFormat.skip(row.data(), at);
        }
        Check.that(at <= row.offset() + row.length(), "a row does not have the columns of %s", definition.name());
        if (missing >= 0) {
            throw nullIn(missing, row).toException();
        }
        return row;
    }

    SqlError duplicateKey(Slice row) {
        if (definition.awaitsKey()) {
            return SqlException.unsupported(
                            "equal values in the first column of a table that has yet to get its primary key")
                    .error();
        }
        String names = definition.primaryKey().stream()
                .map(column -> definition.columns().get(column).name())
                .collect(Collectors.joining(", "));
        return new SqlError(
                SqlState.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"" + definition.keyConstraint() + "\"",
                "Key (" + names + ")=(" + show(row, definition.primaryKey()) + ") already exists.");
    }

    private SqlError nullIn(int column, Slice row) {
        return nullIn(definition, column, "Failing row contains (" + show(row, definition.visiblePlaces()) + ").");
    }

    static SqlError nullIn(TableDef table, int column, String detail) {
        return new SqlError(
                SqlState.NOT_NULL_VIOLATION,
                "null value in column \"" + table.columns().get(column).name() + "\" of relation \"" + table.name()
                        + "\" violates not-null constraint",
                detail);
    }

    private String show(Slice row, List<Integer> columns) {
        List<Datum> values = Datum.fromRow(row.toBytes());
        return columns.stream()
                .map(column -> show(
                        values.get(column), definition.columns().get(column).type()))
                .collect(Collectors.joining(", "));
    }

    private static String show(Datum value, SqlType type) {
        String text = value.isNull() ? "null" : ValueType.of(type).format(value);
        return text.codePointCount(0, text.length()) <= MAX_SHOWN_CHARACTERS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MAX_SHOWN_CHARACTERS)) + "...";
    }
}
