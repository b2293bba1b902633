package io.freshet.source;

import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import java.util.List;

/** One step of a {@link Transaction}. */
public sealed interface Operation {
    /**
     * Runs a write. Pass the same {@link Write} instance each time, and it is sent and compiled only once.
     *
     * @param parameters the values of $1, $2 and so on, as one encoded row
     * @param nowMicros the value of {@code now()}
     */
    record Change(Write write, byte[] parameters, long nowMicros) implements Operation {}

    /** Inserts whole rows that already have their columns' types, as COPY does. About a megabyte is a good batch. */
    record Load(TableDef table, RowBatch rows) implements Operation {}

    /** Reads rows of a table, with the transaction's own changes. The fields are as in {@link Change}. */
    record Read(Scan scan, byte[] parameters, long nowMicros) implements Operation {}

    /**
     * Empties a table that has already left the catalog. From then on, whether or not this transaction commits, other
     * operations on the table fail with 42P01.
     */
    record Drop(TableDef table) implements Operation {}

    /**
     * Announces a revision of a table that the catalog already has. Statements bound to earlier ones go on working, unless
     * they insert rows without a column that it requires.
     */
    record Alter(TableDef table) implements Operation {}

    /**
     * The outputs of the rows of a table for which {@code where} is true. A column is a place in the table's row.
     *
     * @param limit how many rows are enough, whichever they are; {@link Long#MAX_VALUE} for all
     */
    record Scan(TableDef table, Expr where, List<Expr> outputs, long limit) {}
}
