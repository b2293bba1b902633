package io.freshet.mirror.contents;

import io.freshet.catalog.ViewDef;
import io.freshet.core.SqlException;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.Vector;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.mirror.runs.RowSink;
import io.freshet.plan.RowFilter;
import io.freshet.plan.read.Conditions;
import io.freshet.plan.read.Region;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A condition on one view, compiled: a key that an index finds, and a residual for the rows that have it. Immutable. */
public final class Filter {
    private final List<SqlType> types;
    private final KeyColumns keyColumns;
    private final Slice key;
    private final Expr residual;
    private final @Nullable Evaluator evaluator;
    private final int width;

    private Filter(List<SqlType> types, KeyColumns keyColumns, Slice key, Expr residual) {
        this.types = types;
        this.keyColumns = keyColumns;
        this.key = key;
        this.residual = residual;
        this.evaluator = residual.equals(Exprs.TRUE) ? null : Evaluator.compile(Conditions.asTested(residual));
        this.width = Exprs.columns(residual).length();
    }

    /**
     * Compiles a condition.
     *
     * @throws SqlException if a constant that a column must equal fails to evaluate
     */
    public static Filter compile(ViewDef view, Expr condition) {
        return compile(view.types(), condition);
    }

    /** The same for any rows of these types. */
    public static Filter compile(List<SqlType> types, Expr condition) {
        RowFilter parts = RowFilter.of(condition);
        KeyColumns columns = new KeyColumns(
                parts.equalities().stream().mapToInt(RowFilter.Equality::column).toArray(), types);
        List<Datum> values = parts.equalities().stream()
                .map(equality -> valueOf(equality.value()))
                .toList();
        boolean equalsNull = values.stream().anyMatch(Datum::isNull);
        return new Filter(types, columns, columns.keyOf(values), equalsNull ? Exprs.FALSE : parts.residual());
    }

    /** The filter that keeps every row of these types. */
    static Filter none(List<SqlType> types) {
        KeyColumns columns = new KeyColumns(new int[0], types);
        return new Filter(types, columns, columns.keyOf(List.of()), Exprs.TRUE);
    }

    private static Datum valueOf(Expr constant) {
        return constant instanceof Expr.Literal literal
                ? literal.value()
                : Evaluator.compile(constant).value(Bindings.NONE);
    }

    public KeyColumns keyColumns() {
        return keyColumns;
    }

    List<SqlType> types() {
        return types;
    }

    boolean keepsEveryRow() {
        return keyColumns.isEmpty() && evaluator == null;
    }

    boolean canFail() {
        return Conditions.canFail(residual);
    }

    boolean hasKey(byte[] row, int offset, RowBuilder scratch) {
        return keyColumns.isEmpty() || keyColumns.keyOf(row, offset, scratch).equals(key);
    }

    /** Passes on the rows that have the key. */
    RowSink keepingKey(RowSink next) {
        if (keyColumns.isEmpty()) {
            return next;
        }
        RowBuilder scratch = new RowBuilder();
        return (count, data, offset, length) -> {
            if (hasKey(data, offset, scratch)) {
                next.add(count, data, offset, length);
            }
        };
    }

    public boolean hasResidual() {
        return evaluator != null;
    }

    /** Regions outside which no row passes the residual, or null if it has none or may pass rows anywhere. */
    public @Nullable List<Region> regions() {
        return evaluator == null ? null : Region.covering(residual, types);
    }

    public Slice key() {
        return key;
    }

    /** Of any rows, those that have the key and pass. Error rows are left out. */
    public RowBatch apply(RowBatch rows) {
        RowBuilder scratch = new RowBuilder();
        RowBatch.Builder keyed = RowBatch.builder();
        for (RowBatch.Cursor row = rows.cursor(); row.next(); ) {
            if (!ErrorRows.isError(row) && hasKey(row.data(), row.offset(), scratch)) {
                keyed.add(row);
            }
        }
        return applyResidual(keyed.build());
    }

    /**
     * Of rows that have the key, those that pass.
     *
     * @throws SqlException if the condition fails on one
     */
    public RowBatch applyResidual(RowBatch rows) {
        return evaluator == null || rows.isEmpty() ? rows : applyResidual(rows, rows.toColumns(width));
    }

    /** All the columns of rows that are no errors, for any filters of the same view. */
    public Vector[] decode(RowBatch rows) {
        return rows.toColumns(types.size());
    }

    /** The same for rows that have been {@linkplain #decode decoded}. */
    public RowBatch applyResidual(RowBatch rows, Vector[] columns) {
        if (evaluator == null || rows.isEmpty()) {
            return rows;
        }
        Vector verdicts = Allowance.within(() -> evaluator.evaluate(columns, rows.size()));
        RowBatch.Builder passed = RowBatch.builder();
        RowBatch.Cursor row = rows.cursor();
        for (int i = 0; row.next(); i++) {
            if (verdicts.isError(i)) {
                throw verdicts.error(i).toException();
            }
            if (Evaluator.isTrue(verdicts, i)) {
                passed.add(row);
            }
        }
        return passed.build();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Filter that
                && keyColumns.equals(that.keyColumns)
                && key.equals(that.key)
                && residual.equals(that.residual);
    }

    @Override
    public int hashCode() {
        return Objects.hash(keyColumns, key, residual);
    }
}
