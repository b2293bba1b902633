package io.freshet.source;

import io.freshet.core.SqlError;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.plan.TableDef;
import io.freshet.plan.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a {@link Transaction}. */
public sealed interface Operation {
    /** About how much it takes, in memory or in a message. */
    default long byteSize() {
        return statementBytes() + argumentBytes();
    }

    /** The table whose rows it changes, if any. */
    default @Nullable TableDef written() {
        return switch (this) {
            case Change change -> change.write().table();
            case Load load -> load.table();
            case Read _, Unchanged _, Drop _, Alter _, Fence _ -> null;
        };
    }

    /** The table that it only reads, if any. */
    default @Nullable TableDef scanned() {
        return switch (this) {
            case Read read -> read.scan().table();
            case Unchanged unchanged -> unchanged.table();
            case Change _, Load _, Drop _, Alter _, Fence _ -> null;
        };
    }

    /** The part of {@link #byteSize} which all runs of one statement share. */
    default long statementBytes() {
        return switch (this) {
            case Change change -> Weights.of(change.write());
            case Load load -> Weights.of(load.table());
            case Read read -> Weights.of(read.scan());
            case Unchanged _, Drop _, Alter _, Fence _ -> 0;
        };
    }

    /** The rest. */
    default long argumentBytes() {
        int bytesPerStep = 128;
        return bytesPerStep
                + switch (this) {
                    case Change change -> change.parameters().length;
                    case Load load -> load.rows().byteSize();
                    case Read read -> read.parameters().length;
                    case Unchanged _, Drop _, Alter _, Fence _ -> 0L;
                };
    }

    /**
     * Runs a write. Pass the same {@link Write} instance each time, and it is sent and compiled only once.
     *
     * @param parameters the values of $1, $2 and so on, as one encoded row
     * @param nowMicros the value of {@code now()}
     */
    record Change(Write write, byte[] parameters, long nowMicros) implements Operation {}

    /**
     * Inserts whole rows that already have their columns' types, as COPY does. About a megabyte is a good batch.
     *
     * @param restored whether they come from a backup. A source has accepted them once, so no quota or limit on size applies
     *     to them or to their transaction. They may lack added columns.
     */
    record Load(TableDef table, RowBatch rows, boolean restored) implements Operation {
        public Load(TableDef table, RowBatch rows) {
            this(table, rows, false);
        }
    }

    /**
     * Reads rows of a table, with the transaction's own changes. The other fields are as in {@link Change}.
     *
     * @param digested whether the effect has no rows, and for its count the digest of the effect that would have had them
     */
    record Read(Scan scan, byte[] parameters, long nowMicros, boolean digested) implements Operation {
        public Read(Scan scan, byte[] parameters, long nowMicros) {
            this(scan, parameters, nowMicros, false);
        }
    }

    /**
     * Stands for a read of a whole table as it was at a position, and costs nothing for its rows. It fails with 40001, now or at
     * any later call, once another transaction may have changed the table since.
     */
    record Unchanged(TableDef table, long since) implements Operation {}

    /**
     * Prepares for DDL that can void the plans of a table. From this transaction's commit on, other operations on the table
     * wait until the source hears of a later {@link TableDef#generation}, or of a {@link Drop}.
     *
     * @param table as the catalog has it, without the DDL
     * @param unlessEmpty the error if the table has a row, or null if it may
     * @param joint if given, the commit only holds the table's changes under this number. They land once the catalog's
     *     table has it. Such a fence waits for any other, and its count says by how many generations the table had gone on
     */
    record Fence(
            TableDef table,
            @Nullable SqlError unlessEmpty,
            @Nullable Long joint) implements Operation {
        public Fence(TableDef table, @Nullable SqlError unlessEmpty) {
            this(table, unlessEmpty, null);
        }

        /** The fence as it went up. */
        public Fence raisedWith(TransactionResult.Effect effect) {
            return new Fence(table.atGeneration(table.generation() + (int) effect.count()), unlessEmpty, joint);
        }
    }

    /**
     * Empties a table that has already left the catalog. From then on, whether or not this transaction commits, other
     * operations on the table fail with 42P01. A {@linkplain TableDef#tentative tentative} table is one that the catalog will never
     * have, and its changes are never shown.
     */
    record Drop(TableDef table) implements Operation {}

    /**
     * Announces a revision of a table that the catalog already has. Statements bound to earlier ones go on working, unless
     * they use a column that it has dropped, or insert rows without one that it requires. Its count is the position at which
     * the rows of a joint transaction have landed, or 0.
     *
     * @param joint that transaction's number, from cluster version 7 on. Null stands for the table's last
     */
    record Alter(TableDef table, @Nullable Long joint) implements Operation {
        public Alter(TableDef table) {
            this(table, null);
        }
    }

    /**
     * The outputs of the rows of a table for which {@code where} is true. A column is a place in the table's row.
     *
     * @param limit how many rows are enough, whichever they are; {@link Long#MAX_VALUE} for all
     */
    record Scan(TableDef table, Expr where, List<Expr> outputs, long limit) {}
}
