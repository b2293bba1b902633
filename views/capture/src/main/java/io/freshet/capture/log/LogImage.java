package io.freshet.capture.log;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Origin;
import io.freshet.connect.api.StampedEdits;
import io.freshet.connect.api.Standing;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.RowMapView;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Bundles;
import io.freshet.source.state.Table;
import io.freshet.source.state.TableView;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** A log's state at one time, as {@link SavedLog}s. One thread at a time may read it, while the log goes on. */
final class LogImage {
    private static final int PIECE_BYTES = 1 << 20;

    private record Contents(long tableId, long storedAs, TableView rows) {}

    private final Deque<SavedLog> definitions = new ArrayDeque<>();
    private final Deque<Contents> left = new ArrayDeque<>();
    private final SavedLog.End end;
    private long place;
    private int rows;

    LogImage(CapturedTables tables) {
        Standing standing = tables.standing();
        Origin origin = standing.origin();
        for (Table table : tables.database().tables()) {
            TableDef definition = table.definition();
            if (definition != null) {
                definitions.add(new SavedLog.Defined(definition));
                Stream.of(table, tables.database().find(StampedEdits.tombstonesOf(table.id())))
                        .filter(Objects::nonNull)
                        .forEach(each -> left.add(new Contents(table.id(), each.id(), each.image())));
            }
        }
        this.end = new SavedLog.End(
                standing.head(),
                origin == null
                        ? null
                        : new Revision(origin, tables.snapshot(), tables.soundFrom(), tables.copies(), List.of()),
                standing.cursor());
    }

    /**
     * What gives a piece to a log that has had only the earlier ones.
     *
     * @param least the first position of the new history
     */
    static List<Command> commandsFor(SavedLog piece, long least) {
        return switch (piece) {
            case SavedLog.Defined(TableDef table) -> List.of(new Command.Define(table));
            case SavedLog.Stored stored -> List.of(new Command.Fill(stored.tableId(), stored.edits()));
            case SavedLog.End end -> {
                long position = (Math.max(end.head(), least) + 2) & ~1L;
                yield end.revision() == null
                        ? List.of()
                        : List.of(
                                new Command.Restart(position, end.revision()),
                                new Command.Commits(
                                        new long[0], new int[0], new int[0], new byte[0], position, end.cursor()));
            }
        };
    }

    SavedLog next() {
        Contents contents = left.peek();
        if (!definitions.isEmpty() || contents == null) {
            return definitions.isEmpty() ? end : definitions.remove();
        }
        RowBuilder edits = new RowBuilder();
        rows = 0;
        while (place < RowMapView.END && edits.length() < PIECE_BYTES) {
            place = contents.rows.scanPage(place, RowMapView.END, (key, row) -> {
                Edits.put(edits, contents.storedAs, key, row);
                rows += Bundles.count(row);
            });
        }
        if (place >= RowMapView.END) {
            left.remove();
            place = 0;
        }
        return new SavedLog.Stored(contents.tableId, edits.toBytes(), contents.storedAs == contents.tableId ? rows : 0);
    }
}
