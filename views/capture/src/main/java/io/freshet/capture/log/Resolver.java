package io.freshet.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Keys;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.runtime.Pool;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.BulkLoad;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Turns edits into changes, by looking up the rows that they replace. An edit that does not fit the stored rows means
 * that the server changed a table without saying so. Then nothing of its transaction takes effect.
 */
final class Resolver {

    private final Database database;
    private final PartCopies copies;
    private final Sweeper sweeper;
    private final RowBuilder changes = new RowBuilder();
    private final RowBuilder scratch = new RowBuilder();
    private final Stamps stamps = new Stamps();
    private @Nullable Long misfit;
    private @Nullable Long spoiled;

    private Map<Long, Integer> widestRows;
    private final Long2IntMap widest = new Long2IntOpenHashMap();

    Resolver(Database database, PartCopies copies, Map<Long, Integer> widestRows, @Nullable Long spoiled) {
        this.spoiled = spoiled;
        this.copies = copies;
        this.sweeper = new Sweeper(database, copies);
        this.database = database;
        this.widestRows = widestRows;
        widest.putAll(widestRows);
    }

    /** The log has every commit of the upstream's up to here. An odd position is one of capture's own. */
    long head() {
        return database.point().head() & ~1L;
    }

    /** The map is never changed, so any thread may have it. */
    Map<Long, Integer> widestRows() {
        return widestRows;
    }

    /** The table that an edit did not fit in the last call, if any. */
    @Nullable
    Long misfit() {
        return misfit;
    }

    /** The table whose rows the drafts so far don't fit, or have ceased to. */
    @Nullable
    Long spoiled() {
        return spoiled;
    }

    LogEntry.Discard discard() {
        spoiled = null;
        return new LogEntry.Discard();
    }

    void define(long tableId) {
        widest.putIfAbsent(tableId, 0);
        widestRows = new TreeMap<>(widest);
    }

    void forget(long tableId) {
        widest.remove(tableId);
        widestRows = new TreeMap<>(widest);
    }

    /**
     * Cuts down the rows that an earlier release let grow far past the limit, which a node has no memory to send. Its copies
     * are all replaced before anything reads them.
     *
     * @return whether there may have been any
     */
    boolean shortenOvergrownRows() {
        List<Long> overgrown = widestRows.keySet().stream()
                .filter(id -> widest.get((long) id) > 2 * Edits.MOST_ROW_BYTES)
                .toList();
        for (long id : overgrown) {
            TableDef definition = Check.notNull(database.table(id).definition(), "the table's definition");
            TableView rows = database.table(id).image();
            for (long place = 0; place < RowMapView.END; ) {
                place = rows.scanPage(place, RowMapView.END, (key, row) -> {
                    if (row.length() > Edits.MOST_ROW_BYTES) {
                        database.write(
                                id, key, row, Edits.shorten(definition, row, row.length() - Edits.MOST_ROW_BYTES));
                    }
                });
            }
            widest.put(id, Edits.MOST_ROW_BYTES);
        }
        widestRows = new TreeMap<>(widest);
        return !overgrown.isEmpty();
    }

    /** Makes the transactions' changes in the tables, as far as they fit, and gives the entry that says so. */
    LogEntry.SparseCommits commit(Command.Commits commits) {
        Rows rows = stored();
        start();
        int[] ends = new int[commits.ends().length];
        for (int i = 0; i < ends.length; i++) {
            int before = changes.length();
            if (!resolve(new Changes(commits.edits(), i == 0 ? 0 : commits.ends()[i - 1], commits.ends()[i]), rows)) {
                new Changes(changes.data(), before, changes.length()).forEachInverse(database::write);
                return new LogEntry.SparseCommits(
                        Arrays.copyOf(commits.positions(), i),
                        Arrays.copyOf(ends, i),
                        Arrays.copyOf(changes.data(), before),
                        i == 0 ? database.point().head() : commits.positions()[i - 1]);
            }
            ends[i] = changes.length();
        }
        return new LogEntry.SparseCommits(commits.positions(), ends, changes.toBytes(), commits.upto());
    }

    /** Makes the edits in the tables, as far as they fit. */
    LogEntry.Fill fill(byte[] edits) {
        start();
        resolve(Changes.of(edits), stored());
        return new LogEntry.Fill(changes.toBytes());
    }

    /** Most rows are new to the table, and untouched by the stream. Only the others need a {@link Confluence}. */
    LogEntry.Load chunk(Command.Chunk chunk, BulkLoad load) {
        start();
        PartCopy copy = copies.withId(chunk.copy());
        long expected = copies.rowsToComeFor(copy);
        Table gone = database.find(copy.gone());
        Table partial = database.find(copy.partial());
        List<BulkLoad.Row> left = load.addNew(
                database.table(copy.target()),
                chunk.blocks(),
                expected,
                row -> has(gone, row.key()) || has(partial, row.key()));
        chunk.blocks().forEach(block -> widen(copy.tableId(), block.widest()));
        Confluence confluence = new Confluence(copy, stored());
        for (BulkLoad.Row row : left) {
            confluence.fill(
                    copy.part().counted() ? Keys.digestOf(row.key()) : row.key(),
                    row.value(),
                    chunk.after(),
                    (sent, read) -> measured(copy.tableId(), complete(copy.tableId(), sent, read)));
        }
        return new LogEntry.Load(
                copy.target(),
                chunk.blocks(),
                expected,
                left.stream().mapToInt(BulkLoad.Row::number).toArray(),
                changes.toBytes());
    }

    private static boolean has(@Nullable Table table, Slice key) {
        return table != null && table.rowCount() > 0 && table.get(key) != null;
    }

    LogEntry.Fill purge(Command.Purge purge, Pool pool) {
        byte[] deletes = sweeper.purge(purge, pool);
        Changes.of(deletes).forEach(database::write);
        return new LogEntry.Fill(deletes);
    }

    LogEntry.Piece merge(Command.Merge merge, Pool pool) {
        return new LogEntry.Piece(emptyAmong(merge.tableId()), sweeper.merge(merge, pool));
    }

    private Rows stored() {
        return new Rows() {
            @Override
            public @Nullable Slice get(long tableId, Slice key) {
                return database.table(tableId).get(key);
            }

            @Override
            public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
                Changes.append(changes, tableId, key, oldRow, newRow);
                database.write(tableId, key, oldRow, newRow);
                Overlay drafted = database.staged(tableId);
                if (drafted != null && drafted.covers(key)) {
                    spoiled = tableId;
                }
            }
        };
    }

    LogEntry.Piece piece(byte[] edits, Pool pool) {
        long[] tables = resolvePiece(edits, pool).tableIds();
        return new LogEntry.Piece(emptyAmong(tables), changes.toBytes());
    }

    /** Other commits may yet fill a table that is empty now, so a draft never stands in for one. */
    LogEntry.@Nullable Piece draft(byte[] edits, Pool pool) {
        if (spoiled == null) {
            resolvePiece(edits, pool);
            spoiled = misfit;
        }
        return spoiled == null ? new LogEntry.Piece(new long[0], changes.toBytes()) : null;
    }

    private PieceRows resolvePiece(byte[] edits, Pool pool) {
        start();
        PieceRows rows = new PieceRows(database, edits, changes);
        rows.findAll(pool);
        resolve(Changes.of(edits), rows);
        return rows;
    }

    /** A snapshot's rows are all of one table, and each key comes once, if it has keys. */
    LogEntry.Piece load(byte[] edits, Pool pool) {
        Changes first = Changes.of(edits);
        if (first.next() && isDigest(first)) {
            return piece(edits, pool);
        }
        start();
        long[] tables = {};
        for (Changes edit = Changes.of(edits); edit.next(); ) {
            Slice key = edit.key();
            Slice row = Check.notNull(edit.newRow(), "a snapshot's row");
            Slice stored = database.table(edit.tableId()).get(key);
            if (row.equals(stored)) {
                database.stageUnchanged(edit.tableId(), key, row);
            } else {
                Changes.append(changes, edit.tableId(), key, stored, measured(edit.tableId(), row));
            }
            tables = tables.length == 0 ? new long[] {edit.tableId()} : tables;
        }
        return new LogEntry.Piece(emptyAmong(tables), changes.toBytes());
    }

    LogEntry.Piece sweep(Command.Sweep sweep) {
        return new LogEntry.Piece(new long[0], sweeper.sweep(sweep));
    }

    private void start() {
        changes.clear();
        misfit = null;
    }

    /** An overlay on an empty table becomes that table, so it must be one that keeps no tombstones. */
    private long[] emptyAmong(long... tables) {
        return Arrays.stream(tables)
                .filter(id -> database.staged(id) == null && database.table(id).rowCount() == 0)
                .toArray();
    }

    private boolean resolve(Changes edits, Rows rows) {
        while (edits.next()) {
            if (ExpiryEdits.isOne(edits)) {
                ExpiryEdits.apply(edits, database, rows);
                continue;
            }
            long table = edits.tableId();
            PartCopy copy = copies.of(table, edits.key());
            Slice oldKey = edits.oldRow();
            Slice stamp = StampedEdits.stampIn(oldKey);
            if (stamp != null) {
                TableDef definition = Check.notNull(database.table(table).definition(), "the table's definition");
                widen(table, stamps.put(definition, edits.key(), stamp, edits.newRow(), rows));
                continue;
            }
            if (Edits.isOfPut(oldKey)) {
                oldKey = copy != null || rows.get(table, edits.key()) != null ? edits.key() : null;
                if (oldKey == null && edits.newRow() == null) {
                    continue;
                }
            }
            boolean fits = copy != null
                    ? resolveCopied(edits, oldKey, new Confluence(copy, rows))
                    : isDigest(edits)
                            ? resolveDuplicate(edits, rows)
                            : resolve(table, oldKey, edits.key(), edits.newRow(), rows);
            if (!fits) {
                misfit = table;
                return false;
            }
        }
        return true;
    }

    private boolean isDigest(Changes edit) {
        TableDef definition = database.table(edit.tableId()).definition();
        return definition != null && Keys.isDigest(definition, edit.key());
    }

    /** The row that it changes may not have come yet. */
    private boolean resolveCopied(Changes edit, @Nullable Slice oldKey, Confluence confluence) {
        long table = edit.tableId();
        Slice row = edit.newRow();
        if (confluence.copy().part().counted()) {
            confluence.changeCounted(oldKey, edit.key(), row == null ? null : measured(table, row));
            return true;
        }
        Slice known = oldKey == null ? null : confluence.known(oldKey);
        if (row != null && known != null) {
            row = completeIfFits(table, row, known);
            if (row == null) {
                return false;
            }
        }
        confluence.change(oldKey, edit.key(), row == null ? null : measured(table, row), head());
        return true;
    }

    private boolean resolveDuplicate(Changes edit, Rows rows) {
        long table = edit.tableId();
        Predicate<Slice> exists = key -> rows.get(table, key) != null;
        Slice oldDigest = edit.oldRow();
        Slice oldKey = oldDigest == null ? null : Duplicates.last(oldDigest, exists);
        Slice key = oldKey != null && edit.key().equals(oldDigest) ? oldKey : Duplicates.next(edit.key(), exists);
        return resolve(table, oldKey, key, edit.newRow(), rows);
    }

    private boolean resolve(long table, @Nullable Slice oldKey, Slice key, @Nullable Slice sent, Rows rows) {
        Slice stored = oldKey == null ? null : rows.get(table, oldKey);
        boolean keepsKey = key.equals(oldKey);
        if ((oldKey != null && stored == null)
                || (!keepsKey && rows.get(table, key) != null)
                || (sent != null && stored == null && !Edits.canComplete(sent, null))) {
            return false;
        }
        Slice oldRow = stored == null ? null : stored.copy();
        Slice newRow = sent == null || oldRow == null ? sent : completeIfFits(table, sent, oldRow);
        if (sent != null && newRow == null) {
            return false;
        }
        if (oldKey != null && !keepsKey) {
            rows.write(table, oldKey, oldRow, null);
        }
        rows.write(table, key, keepsKey ? oldRow : null, newRow == null ? null : measured(table, newRow));
        return true;
    }

    /** Null if the old row lacks a value that was left alone, or has refused one for which there is now room. Only a new copy can bring that. */
    private @Nullable Slice completeIfFits(long table, Slice sent, Slice oldRow) {
        if (!Edits.canComplete(sent, oldRow)) {
            return null;
        }
        Slice whole = complete(table, sent, oldRow);
        return whole.length() != sent.length() && Edits.makesRoomForRefused(sent, whole) ? null : whole;
    }

    /** The limit on a row counts the values that an update has left alone. */
    private Slice complete(long table, Slice sent, Slice oldRow) {
        Slice whole = Edits.complete(sent, oldRow, scratch);
        int excess = whole.length() - Math.max(Edits.MOST_ROW_BYTES, sent.length());
        if (excess <= 0) {
            return whole;
        }
        TableDef definition = Check.notNull(database.table(table).definition(), "the table's definition");
        return Edits.complete(Edits.shorten(definition, sent, excess), oldRow, scratch);
    }

    private void widen(long table, int length) {
        if (length > widest.get(table)) {
            widest.put(table, length);
            widestRows = new TreeMap<>(widest);
        }
    }

    private Slice measured(long table, Slice row) {
        widen(table, row.length());
        return row;
    }
}
