package io.freshet.capture.log;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.runtime.Pool;
import io.freshet.runtime.SideBySide;
import io.freshet.source.log.Changes;
import io.freshet.source.state.Database;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.Table;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The tables as one piece of a big transaction sees them: under the pieces before it, and its own edits so far. It changes nothing
 * in the database. Finding a row that is on disk takes several times as long as all else, so those are found side by side.
 */
final class PieceRows implements Rows {
    private static final int KEYS_PER_TURN = 64;
    private static final int MOST_HELPERS = 4;
    private static final int TURNS_PER_HELPER = 4;

    private record Address(long tableId, Slice key) {}

    private static final class Row {
        final Slice key;
        final Table table;
        final @Nullable Overlay staged;

        @Nullable
        Slice value;

        Row(Slice key, Table table, @Nullable Overlay staged) {
            this.key = key;
            this.table = table;
            this.staged = staged;
        }

        Row found() {
            value = staged == null ? table.get(key) : staged.get(key, table);
            return this;
        }
    }

    private final Database database;
    private final byte[] edits;
    private final RowBuilder changes;
    private final Map<Address, Row> rows = HashMap.newHashMap(2048);

    /** The one that was asked for last, which an update then writes. */
    private @Nullable Row latest;

    PieceRows(Database database, byte[] edits, RowBuilder changes) {
        this.edits = edits;
        this.database = database;
        this.changes = changes;
    }

    /** Finds the rows under the edits' keys. The loop takes part, and changes nothing until every lookup that has begun has ended. */
    void findAll(Pool pool) {
        for (Changes edit = Changes.of(edits); edit.next(); ) {
            rows.computeIfAbsent(new Address(edit.tableId(), edit.key()), this::rowAt);
        }
        List<Row> wanted = List.copyOf(rows.values());
        int turns = Math.ceilDiv(wanted.size(), KEYS_PER_TURN);
        boolean anyOnDisk = wanted.stream().anyMatch(row -> row.table.hasSpilled());
        SideBySide.run(
                pool,
                anyOnDisk ? Math.min(MOST_HELPERS, turns / TURNS_PER_HELPER) : 0,
                turns,
                turn -> find(
                        wanted.subList(turn * KEYS_PER_TURN, Math.min(wanted.size(), (turn + 1) * KEYS_PER_TURN))));
    }

    /** A big transaction mostly stays with one table for long. */
    private static void find(List<Row> some) {
        long[] places = new long[some.size()];
        Arrays.setAll(places, i -> some.get(i).key.place());
        Row first = some.getFirst();
        first.table.prefetch(places, places.length);
        if (first.staged != null) {
            first.staged.prefetch(places, places.length);
        }
        some.forEach(Row::found);
    }

    long[] tableIds() {
        return rows.keySet().stream()
                .mapToLong(Address::tableId)
                .distinct()
                .sorted()
                .toArray();
    }

    @Override
    public @Nullable Slice get(long tableId, Slice key) {
        return row(tableId, key).value;
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Any other array may be scratch.
    public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        Changes.append(changes, tableId, key, oldRow, newRow);
        row(tableId, key).value = newRow == null || newRow.data() == edits ? newRow : newRow.copy();
    }

    private Row row(long tableId, Slice key) {
        if (latest == null || latest.table.id() != tableId || !latest.key.equals(key)) {
            Row known = rows.get(new Address(tableId, key));
            latest = known != null
                    ? known
                    : rows.computeIfAbsent(
                            new Address(tableId, key.copy()), at -> rowAt(at).found());
        }
        return latest;
    }

    private Row rowAt(Address at) {
        return new Row(at.key(), database.table(at.tableId()), database.staged(at.tableId()));
    }
}
