package io.freshet.source.execute;

import io.freshet.core.SqlError;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.LostKey;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LastNumber;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What one transaction has read and written so far. It stays valid only while no other commit touches any of that. */
public final class Workspace {
    /** A transaction within these limits is committed in one go, and a bigger one in pieces. */
    private static final int MAX_SMALL_ROWS = Turn.ROWS;

    private static final int MAX_SMALL_BYTES = 512 << 10;

    private final ExecutionContext context;
    private final boolean watched;
    private final List<TableWork> tables = new ArrayList<>(2);

    /** How many stretches of steps are open that are going to be undone. */
    private int depth;

    private boolean onlyLoads = true;
    private boolean restores;

    /**
     * An empty workspace.
     *
     * @param watched whether it lives beyond one turn of the loop, and so must remember its reads
     */
    public Workspace(ExecutionContext context, boolean watched) {
        this.context = context;
        this.watched = watched;
    }

    /** Whether committing it takes no longer than a turn. */
    public boolean isSmall() {
        return loggedRows() <= MAX_SMALL_ROWS && loggedBytes() <= MAX_SMALL_BYTES;
    }

    /** Whether it loads rows of a backup. */
    public boolean restores() {
        return restores;
    }

    /** Whether it leaves fewer rows, changes no more than a small one does, and brings little of its own. */
    public boolean deletesAFew() {
        return addedRows() < 0 && loggedRows() <= MAX_SMALL_ROWS && byteSize() <= MAX_SMALL_BYTES;
    }

    /** About how much committing it would log. */
    public long loggedBytes() {
        long bytes = 0;
        for (TableWork work : tables) {
            bytes += work.loggedBytes();
        }
        return bytes;
    }

    /** At least the number of changes that committing it would log. */
    public long loggedRows() {
        long rows = 0;
        for (TableWork work : tables) {
            rows += work.loggedRows();
        }
        return rows;
    }

    /** The size of the rows that it holds. */
    public long byteSize() {
        long bytes = 0;
        for (TableWork work : tables) {
            bytes += work.overlay().entries().byteSize();
        }
        return bytes;
    }

    public void forEachMap(Consumer<SpillingMap> visitor) {
        tables.forEach(work -> work.forEachMap(visitor));
    }

    public boolean hasWrites() {
        return tables.stream().anyMatch(work -> work.loggedRows() > 0);
    }

    /** How many more rows the tables would have; negative if they would shrink. */
    public long addedRows() {
        long rows = 0;
        for (TableWork work : tables) {
            rows += work.overlay().addedRows()
                    - (work.overlay().hidesTable() ? work.table().rowCount() : 0);
        }
        return rows;
    }

    /** No transaction after this position changed anything that was read. */
    public long observed() {
        long observed = 0;
        for (TableWork work : tables) {
            observed = Math.max(observed, work.observed());
        }
        return observed;
    }

    /** Visits the definition of each table whose rows or serial numbers the commit changes. */
    public void forEachWrittenTable(Consumer<TableDef> visitor) {
        for (TableWork work : tables) {
            if (work.loggedRows() > 0 || work.usesNumbers()) {
                visitor.accept(work.shape().definition());
            }
        }
    }

    /** Visits the same tables, each as the source may {@linkplain TableWork#lastingDefinition learn of it}. */
    public void forEachLastingDefinition(Consumer<TableDef> visitor) {
        for (TableWork work : tables) {
            if (work.loggedRows() > 0 || work.usesNumbers()) {
                visitor.accept(work.lastingDefinition());
            }
        }
    }

    /** What its commit makes of tables' last serial numbers. */
    public List<LastNumber> lastNumbers() {
        List<LastNumber> numbers = new ArrayList<>(0);
        for (TableWork work : tables) {
            if (work.usesNumbers()) {
                numbers.add(new LastNumber(
                        work.table().id(),
                        work.numbering().last(),
                        work.numbering().restarts()));
            }
        }
        return numbers;
    }

    /** Whether it goes by this table's last serial number, which another commit must then not change. */
    public boolean usesNumbersOf(long tableId) {
        TableWork work = find(tableId);
        return work != null && work.usesNumbers();
    }

    /**
     * Why the transaction can't go on, if it inserted rows without a column that has since been added as NOT NULL, or
     * if its answer {@code validates} its past, and it has used a table or a column that has since been dropped.
     */
    public @Nullable SqlError refusalAfterDdl(boolean validates) {
        for (TableWork work : tables) {
            SqlError refusal = validates ? work.refusalOfPast() : null;
            refusal = refusal == null ? work.refusalOfInserts() : refusal;
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    /** Whether any statement so far was about this table. */
    public boolean uses(long tableId) {
        return find(tableId) != null;
    }

    public boolean usesAny(LongPredicate tableIds) {
        return tables.stream().anyMatch(work -> tableIds.test(work.table().id()));
    }

    public boolean writes(long tableId) {
        TableWork work = find(tableId);
        return work != null && (work.loggedRows() > 0 || work.usesNumbers());
    }

    /** One of its {@link #fences}. */
    public @Nullable TableDef fenceOf(long tableId) {
        TableWork work = find(tableId);
        return work == null ? null : fenceOf(work);
    }

    /** Whether it restarts the serial numbers of a table whose changes are to be staged, which a fence can't stage with them. */
    public boolean holdsRestart() {
        for (TableWork work : tables) {
            if (isHeld(work)
                    && !work.shape().definition().isTentative()
                    && work.numbering().restarts()) {
                return true;
            }
        }
        return false;
    }

    /** Whether the changes that its fences are to stage are too many for that. */
    public boolean holdsTooMuch() {
        long rows = 0;
        long bytes = 0;
        for (TableWork work : tables) {
            if (isHeld(work)) {
                rows += work.loggedRows();
                bytes += work.loggedBytes();
            }
        }
        return rows > MAX_SMALL_ROWS || bytes > MAX_SMALL_BYTES;
    }

    /** The tables that its commit fences, as the catalog had them. */
    public List<TableDef> fences() {
        List<TableDef> fences = new ArrayList<>(0);
        for (TableWork work : tables) {
            TableDef fence = fenceOf(work);
            if (fence != null) {
                fences.add(fence);
            }
        }
        return fences;
    }

    /** The ids of the tables that were emptied. */
    public long[] emptiedTables() {
        return tables.stream()
                .filter(work -> work.overlay().hidesTable() && !isHeld(work))
                .mapToLong(work -> work.table().id())
                .toArray();
    }

    /** The net changes that no fence is to stage. Nothing may touch the workspace or what it covers until they have all been read. */
    public NetChanges changes() {
        for (TableWork work : tables) {
            if (isHeld(work)) {
                return new NetChanges(
                        tables.stream().filter(each -> !isHeld(each)).toList());
            }
        }
        return new NetChanges(tables);
    }

    /** The net changes of one table. */
    public NetChanges changesOf(long tableId) {
        return new NetChanges(
                tables.stream().filter(work -> work.table().id() == tableId).toList());
    }

    /** Whether another transaction's change could alter anything that this watched workspace read or wrote. */
    public boolean isTouchedBy(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        TableWork work = find(tableId);
        return work != null && work.isTouchedBy(key, oldRow, newRow);
    }

    /** The same, for any of several. */
    public boolean isTouchedBy(Changes changes) {
        while (changes.next()) {
            if (isTouchedBy(changes.tableId(), changes.key(), changes.oldRow(), changes.newRow())) {
                return true;
            }
        }
        return false;
    }

    /** Why the transaction can't go on after such a change. A lone COPY can only have lost a race for a key. */
    public SqlError conflictWith(long tableId, @Nullable Slice newRow) {
        TableWork work = find(tableId);
        return onlyLoads && work != null && newRow != null
                ? LostKey.mark(work.shape().duplicateKey(newRow))
                : Job.CONFLICT;
    }

    /** The table as this transaction sees it. */
    TableWork open(Statement statement) {
        onlyLoads &= statement.isLoad();
        restores |= statement.isRestore();
        TableWork work = find(statement.shape().definition().id());
        if (work == null) {
            work = new TableWork(this, statement.shape(), watched);
            tables.add(work);
        }
        work.startStatement(depth);
        work.setShape(statement.shape());
        return work;
    }

    /** Starts a stretch of steps that {@link #restore} will undo. */
    void save() {
        onlyLoads = false;
        depth++;
    }

    /** Undoes the writes since the last {@link #save}, and says whether the turn was enough. What was read stays watched. */
    boolean restore(Turn turn) {
        for (TableWork work : tables) {
            if (!work.undo(depth, turn)) {
                return false;
            }
        }
        depth--;
        return true;
    }

    ExecutionContext context() {
        return context;
    }

    void checkSize() {
        if (!restores) {
            context.checkWritten(byteSize());
        }
    }

    /** A new table's rows are staged with the others only if all are few. Otherwise they are committed, and nobody sees them yet. */
    private @Nullable TableDef fenceOf(TableWork work) {
        TableDef fence = work.fence();
        return fence == null || (fence.isTentative() && !isSmall()) ? null : fence;
    }

    /** Whether a table's changes are to wait behind its fence for the catalog. */
    private boolean isHeld(TableWork work) {
        TableDef fence = fenceOf(work);
        return fence != null && fence.notes().joint() != 0;
    }

    @Nullable
    TableWork find(long tableId) {
        for (TableWork work : tables) {
            if (work.table().id() == tableId) {
                return work;
            }
        }
        return null;
    }
}
