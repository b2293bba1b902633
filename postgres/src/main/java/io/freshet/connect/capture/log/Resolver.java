package io.freshet.connect.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogEntry;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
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
    /** The rows as the edits so far have left them. */
    private interface Rows {
        @Nullable
        Slice get(long tableId, Slice key);

        void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow);
    }

    private final Database database;
    private final RowBuilder changes = new RowBuilder();
    private final RowBuilder scratch = new RowBuilder();
    private @Nullable Long misfit;

    private Map<Long, Integer> widestRows;
    private final Long2IntMap widest = new Long2IntOpenHashMap();

    Resolver(Database database, Map<Long, Integer> widestRows) {
        this.database = database;
        this.widestRows = widestRows;
        widest.putAll(widestRows);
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

    private Rows stored() {
        return new Rows() {
            @Override
            public @Nullable Slice get(long tableId, Slice key) {
                return database.table(tableId).get(key);
            }

            @Override
            public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
                database.write(tableId, key, oldRow, newRow);
            }
        };
    }

    LogEntry.Piece piece(byte[] edits) {
        Long2ObjectMap<Overlay> own = new Long2ObjectOpenHashMap<>();
        start();
        resolve(Changes.of(edits), new Rows() {
            @Override
            public @Nullable Slice get(long tableId, Slice key) {
                Overlay written = own.get(tableId);
                Overlay top = written != null && written.covers(key) ? written : database.staged(tableId);
                Table table = database.table(tableId);
                return top == null ? table.get(key) : top.get(key, table);
            }

            @Override
            public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
                own.computeIfAbsent(tableId, _ -> new Overlay(false)).write(key, oldRow != null, newRow);
            }
        });
        return finishPiece(own.keySet().longStream().sorted().toArray());
    }

    /** A snapshot's rows are all of one table, and each key comes once, if it has keys. */
    LogEntry.Piece load(byte[] edits) {
        Changes first = Changes.of(edits);
        if (first.next() && isKeyless(first.tableId())) {
            return piece(edits);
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
                measure(edit.tableId(), row);
                Changes.append(changes, edit.tableId(), key, stored, row);
            }
            tables = tables.length == 0 ? new long[] {edit.tableId()} : tables;
        }
        return finishPiece(tables);
    }

    LogEntry.Piece sweep(Command.Sweep sweep) {
        start();
        Overlay staged = database.staged(sweep.tableId());
        TableView stored = database.table(sweep.tableId()).view();
        TableView rows = staged == null ? stored : stored.under(staged);
        for (long place = sweep.from(); place < sweep.to(); ) {
            place = rows.scanPage(place, sweep.to(), (key, row) -> {
                if (!sweep.sparesLoaded() || staged == null || !staged.covers(key)) {
                    Changes.append(changes, sweep.tableId(), key, row, null);
                }
            });
        }
        return finishPiece(new long[0]);
    }

    private void start() {
        changes.clear();
        misfit = null;
    }

    /** An overlay on an empty table becomes that table, so it must be one that keeps no tombstones. */
    private LogEntry.Piece finishPiece(long[] tables) {
        long[] empty = Arrays.stream(tables)
                .filter(id -> database.staged(id) == null && database.table(id).rowCount() == 0)
                .toArray();
        return new LogEntry.Piece(empty, changes.toBytes());
    }

    private boolean resolve(Changes edits, Rows rows) {
        while (edits.next()) {
            long table = edits.tableId();
            if (isKeyless(table)
                    ? !resolveDuplicate(edits, rows)
                    : !resolve(table, edits.oldRow(), edits.key(), edits.newRow(), rows)) {
                misfit = table;
                return false;
            }
        }
        return true;
    }

    private boolean isKeyless(long tableId) {
        TableDef definition = database.table(tableId).definition();
        return definition != null && definition.primaryKey().isEmpty();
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
                || (sent != null && !Edits.canComplete(sent, stored))) {
            return false;
        }
        Slice oldRow = stored == null ? null : stored.copy();
        Slice newRow = sent == null || oldRow == null ? sent : complete(table, sent, oldRow);
        // Only a new copy can bring that value.
        if (sent != null
                && newRow != null
                && newRow.length() != sent.length()
                && Edits.makesRoomForRefused(sent, newRow)) {
            return false;
        }
        if (oldKey != null && !keepsKey) {
            change(table, oldKey, oldRow, null, rows);
        }
        change(table, key, keepsKey ? oldRow : null, newRow, rows);
        return true;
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

    private void change(long table, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow, Rows rows) {
        Changes.append(changes, table, key, oldRow, newRow);
        rows.write(table, key, oldRow, newRow);
        measure(table, newRow);
    }

    private void measure(long table, @Nullable Slice row) {
        if (row != null && row.length() > widest.get(table)) {
            widest.put(table, row.length());
            widestRows = new TreeMap<>(widest);
        }
    }
}
