package io.freshet.plan;

import io.freshet.core.codec.Tag;
import io.freshet.expr.Expr;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to one table, prepared once and run with parameters.
 *
 * <p>In its expressions a column is a place in the table's row. Every value to be stored already has its column's type
 * and modifier. The source enforces NOT NULL and the primary key.
 */
public sealed interface Write {
    TableDef table();

    /**
     * Adds rows, each with one expression for every column of the table. The expressions read no column.
     *
     * @param given the places of the columns that the statement gave values for
     */
    @Tag(1)
    record Insert(TableDef table, List<List<Expr>> rows, List<Integer> given) implements Write {
        public Insert(TableDef table, List<List<Expr>> rows) {
            this(table, rows, table.visiblePlaces());
        }
    }

    /**
     * INSERT ... ON CONFLICT. Where a row's key is taken, the existing row is updated if {@code where} is true, or with no
     * assignments left alone. The expressions read the existing row followed by the proposed one.
     *
     * @param perRow whether one statement runs it for each row of a query. Its last parameter is then true in the first run.
     */
    @Tag(2)
    record Upsert(Insert insert, List<Assignment> assignments, Expr where, boolean perRow) implements Write {
        public Upsert(Insert insert, List<Assignment> assignments, Expr where) {
            this(insert, assignments, where, false);
        }

        @Override
        public TableDef table() {
            return insert.table;
        }
    }

    /** A write that gives these outputs for each row that it stores or deletes. */
    @Tag(3)
    record Returning(Write write, List<Expr> outputs) implements Write {
        @Override
        public TableDef table() {
            return write.table();
        }
    }

    /** Changes the rows for which {@code where} is true. All assignments read the old row. The key may change. */
    @Tag(4)
    record Update(TableDef table, List<Assignment> assignments, Expr where) implements Write {}

    /** Removes the rows for which {@code where} is true. */
    @Tag(5)
    record Delete(TableDef table, Expr where) implements Write {}

    /**
     * Removes all rows.
     *
     * @param restarts true if the table's serial numbers start from 1 again, and otherwise null
     */
    @Tag(6)
    record Truncate(TableDef table, @Nullable Boolean restarts) implements Write {
        public Truncate(TableDef table) {
            this(table, null);
        }
    }

    record Assignment(int column, Expr value) {}
}
