package io.freshet.source.execute;

import io.freshet.core.Check;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.core.storage.Slice;
import io.freshet.expr.eval.Bindings;
import io.freshet.plan.TableDef;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One table as one transaction sees it: with its own changes, and noting what it reads. */
final class TableWork {
    private final Workspace workspace;
    private final ExecutionContext context;
    private final Table table;

    private final @Nullable ReadSet reads;

    /** Null unless the transaction is watched, since only then can the table be altered while it is open. */
    private final @Nullable UsedColumns used;

    private @Nullable TableDef fence;
    private @Nullable Numbering numbering;
    private boolean usesNumbers;
    private boolean drops;

    /** Whether the running statement scans a table that the transaction had not written, and so comes to each key for the first time. */
    private boolean scansUnwritten;

    private Overlay overlay = new Overlay(false);
    private TableShape shape;
    private @Nullable TableDef lasting;
    private int narrowestInsert = Integer.MAX_VALUE;
    private long observed;
    private long inserts;
    private long loggedRows;
    private long loggedBytes;

    /**
     * How many stretches the running statement is in. In any, its writes are going to be undone, and the overlay no longer
     * stands for the keys that they read.
     */
    private int depth;

    /** For those of the open stretches that have written, innermost last. */
    private final List<UndoLog> undoLogs = new ArrayList<>(0);

    /** The running statement's rows that wait for their new keys, by those keys. */
    private @Nullable SpillingMap moved;

    /** The keys that the latest upsert from a query has stored. */
    private @Nullable SpillingMap upserted;

    TableWork(Workspace workspace, TableShape shape, boolean watched) {
        this.workspace = workspace;
        this.context = workspace.context();
        this.table = context.database().table(shape.definition().id());
        this.shape = shape;
        this.reads = watched ? new ReadSet() : null;
        this.used = watched ? new UsedColumns(shape.definition()) : null;
    }

    ExecutionContext context() {
        return context;
    }

    Table table() {
        return table;
    }

    /** The table as the running statement knows it. */
    TableShape shape() {
        return shape;
    }

    void setShape(TableShape next) {
        shape = next;
        lasting = depth == 0 ? next.definition() : lasting;
    }

    /** What the source may learn of the table from the commit. Statements that were undone may have been bound to DDL that was undone with them. */
    TableDef lastingDefinition() {
        return lasting == null ? shape.definition().tentative() : lasting;
    }

    /** Whether all transactions read a column as the running statement does, so that it may start or use an index on it. */
    boolean isShared(int column) {
        if (column < shape.definition().firstWidth()) {
            return true;
        }
        TableDef latest = context.definitions().apply(table.id());
        return latest != null && latest.readsAlike(shape.definition(), column);
    }

    /** Notes a statement that is about to run, and says why it can't, if its table or one of its columns is gone. */
    @Nullable
    SqlError admit(Statement statement) {
        drops |= statement.isDrop();
        if (used != null) {
            used.addAll(statement.used());
        }
        return refusalOf(statement.used());
    }

    /** Why the statements so far no longer count, if DDL has voided one since it ran. */
    @Nullable
    SqlError refusalOfPast() {
        return used == null ? null : refusalOf(used);
    }

    private @Nullable SqlError refusalOf(UsedColumns columns) {
        if (table.isRetired() && !drops) {
            return new SqlError(
                    SqlState.UNDEFINED_TABLE, "relation \"" + shape.definition().qualifiedName() + "\" does not exist");
        }
        TableDef latest = context.definitions().apply(table.id());
        return latest == null ? null : columns.refusalUnder(latest);
    }

    /** Why the inserted rows can't be stored under the table's latest definition, if they lack a column that it requires. */
    @Nullable
    SqlError refusalOfInserts() {
        TableDef latest = context.definitions().apply(table.id());
        if (latest == null) {
            return null;
        }
        for (int place = narrowestInsert; place < latest.columns().size(); place++) {
            if (latest.columns().get(place).notNull()
                    && latest.backfillOf(place).isNull()) {
                return TableShape.nullIn(latest, place, "The column was added after the statement was planned.");
            }
        }
        return null;
    }

    /** The definition at which the commit fences the table, if it does, with the number of a joint transaction. */
    @Nullable
    TableDef fence() {
        return fence;
    }

    void setFence(TableDef definition) {
        fence = definition;
    }

    Numbering numbering() {
        if (numbering == null) {
            numbering = new Numbering(this, false);
        }
        return numbering;
    }

    /** Notes that the transaction goes by the table's last serial number, or sets it. A rollback to a savepoint doesn't undo that. */
    void noteNumbers() {
        usesNumbers = true;
    }

    boolean usesNumbers() {
        return usesNumbers;
    }

    /** Counts from 1 again. Call it after {@link #empty}, which has noted how to undo both. */
    void restartNumbers() {
        numbering = new Numbering(this, true);
        noteNumbers();
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(overlay.entries());
        if (reads != null) {
            reads.forEachMap(visitor);
        }
        if (moved != null) {
            visitor.accept(moved);
        }
        if (upserted != null) {
            visitor.accept(upserted);
        }
        undoLogs.forEach(log -> log.forEachMap(visitor));
    }

    Overlay overlay() {
        return overlay;
    }

    /** No transaction after this position changed anything that was read. */
    long observed() {
        return observed;
    }

    /** At least the number of changes that committing would log. */
    long loggedRows() {
        return loggedRows;
    }

    /** About the size of those changes. */
    long loggedBytes() {
        return loggedBytes;
    }

    /** The row under a key, valid until the next write. */
    @Nullable
    Slice read(Slice key) {
        observe(context.recentWrites().ofKey(table, key));
        if (reads != null) {
            reads.addKey(key);
            notePending(key);
        }
        return peek(key);
    }

    /** Like {@link #read}, for a row that is noted some other way. */
    @Nullable
    Slice peek(Slice key) {
        return overlay.get(key, table);
    }

    /** Notes that the rows with this value in an indexed column are being read. */
    void noteLookup(LogEntry.IndexedColumn column, Slice value) {
        observe(context.recentWrites().ofValue(table, column.column(), value));
        if (reads != null) {
            reads.addValue(column, value);
            notePending(null);
        }
    }

    /** Notes that the rows which pass the filter are being read. */
    void noteScan(RowFilter filter, Bindings bindings) {
        scansUnwritten = overlay.entries().size() == 0;
        observe(context.recentWrites().ofTable(table));
        if (reads != null) {
            reads.addCondition(filter, bindings);
            notePending(null);
        }
    }

    /** Adds a row that has been checked, or fails with 23505. A written key counts as read. */
    void insert(Slice row) {
        Slice key = shape.keyOf(row);
        // Hashing each key again is a tenth of a big load's time, and its answer can wait for the table's last commit.
        if (++inserts <= Turn.ROWS) {
            observe(context.recentWrites().ofKey(table, key));
        } else {
            observe(context.recentWrites().ofTable(table));
        }
        boolean isFirst = depth == 0 && !overlay.covers(key);
        if ((isFirst ? table.get(key) : depth > 0 ? read(key) : peek(key)) != null) {
            throw shape.duplicateKey(row).toException();
        }
        narrowestInsert = Math.min(narrowestInsert, shape.width());
        write(key, null, row, isFirst);
    }

    /** Adds a row under a key that is known to be free. */
    void add(Slice key, Slice row) {
        narrowestInsert = Math.min(narrowestInsert, shape.width());
        write(key, null, row);
    }

    /** Replaces or deletes a row that has been read. */
    void write(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        write(key, oldRow, newRow, scansUnwritten);
    }

    /** @param isFirst whether the overlay is known to have no entry for the key */
    private void write(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow, boolean isFirst) {
        if (depth > 0) {
            undoLog().beforeWrite(key);
        }
        notePending(key);
        loggedRows++;
        loggedBytes += key.length() + (oldRow == null ? 0 : oldRow.length()) + (newRow == null ? 0 : newRow.length());
        if (isFirst) {
            overlay.writeFirst(key, oldRow != null, newRow);
        } else {
            overlay.write(key, oldRow != null, newRow);
        }
    }

    /** Whether there is no row, which counts as reading the whole table. */
    boolean isEmpty() {
        noteWhole();
        return rowCount() == 0;
    }

    /** Notes that the whole table is being read, and gives a position after which it has not changed. */
    long noteWhole() {
        long changed = context.recentWrites().ofTable(table);
        observe(changed);
        notePending(null);
        if (reads != null) {
            reads.addEverything();
        }
        return changed;
    }

    /** Deletes every row, and returns how many there were. */
    long empty() {
        observe(context.recentWrites().ofTable(table));
        if (depth > 0) {
            undoLog().beforeEmptying();
            if (reads != null) {
                reads.addEverything();
            }
        }
        notePending(null);
        long count = rowCount();
        overlay = new Overlay(true);
        loggedRows = table.rowCount();
        loggedBytes = table.byteSize();
        return count;
    }

    /** A map that may spill, for the rows that the running statement takes out and puts back under other keys. */
    SpillingMap moved() {
        if (moved == null) {
            moved = new SpillingMap();
        }
        return moved;
    }

    /** Returns the {@link #moved} rows, or null if there are none. */
    @Nullable
    SpillingMap movedIfAny() {
        return moved;
    }

    void forgetMoved() {
        moved = null;
    }

    /** A map that may spill, for the keys that an upsert stores. It lasts from the run for its query's first row on. */
    SpillingMap upserted(boolean first) {
        if (first || upserted == null) {
            upserted = new SpillingMap();
        }
        return upserted;
    }

    /** @param stretches how many the statement is in */
    void startStatement(int stretches) {
        depth = stretches;
        scansUnwritten = false;
        forgetMoved();
    }

    /** Undoes the writes of the innermost of so many stretches, and says whether the turn was enough. */
    boolean undo(int stretches, Turn turn) {
        if (undoLogs.isEmpty() || undoLogs.getLast().depth() < stretches) {
            return true;
        }
        if (!undoLogs.getLast().undo(turn)) {
            return false;
        }
        UndoLog.Start start = undoLogs.removeLast().start();
        overlay = start.overlay();
        numbering = start.numbering();
        loggedRows = start.loggedRows();
        loggedBytes = start.loggedBytes();
        return true;
    }

    private UndoLog undoLog() {
        if (undoLogs.isEmpty() || undoLogs.getLast().depth() < depth) {
            undoLogs.add(new UndoLog(
                    depth, new UndoLog.Start(overlay, overlay.addedRows(), loggedRows, loggedBytes, numbering())));
        }
        return undoLogs.getLast();
    }

    /** Whether another transaction's change could alter anything that this one read or wrote. */
    boolean isTouchedBy(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        return overlay.covers(key) || Check.notNull(reads, "the read set").isTouchedBy(key, oldRow, newRow);
    }

    /** See {@link PendingCommit#onUse}. */
    private void notePending(@Nullable Slice key) {
        for (int i = 0; reads != null && i < context.pending().size(); i++) {
            context.pending().get(i).onUse(workspace, table.id(), key);
        }
    }

    private long rowCount() {
        return (overlay.hidesTable() ? 0 : table.rowCount()) + overlay.addedRows();
    }

    private void observe(long position) {
        observed = Math.max(observed, position);
    }
}
