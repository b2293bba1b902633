package io.freshet.source.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Padding;
import io.freshet.source.Selection;
import io.freshet.source.SourceReader;
import io.freshet.source.log.Bundles;
import io.freshet.source.log.Changes;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Projector;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A reader gets the same rows from entries that were cut down as from whole ones. */
class EntryFilterTest {
    private static final long TABLE = 7;
    private static final int FIRST_WIDTH = 4;
    private static final int ADDED = 2;

    private final Random random = new Random(1);

    @Test
    void withAnyColumnsOfPlainRowsNarrowRowsAndBundles() {
        Padding padding =
                new Padding(FIRST_WIDTH, new RowBuilder().addWord(1).addNull().toBytes());
        for (int round = 0; round < 500; round++) {
            int[] columns = IntStream.range(0, FIRST_WIDTH + ADDED)
                    .filter(_ -> random.nextBoolean())
                    .toArray();
            Selection selection =
                    new Selection(List.of(new Selection.TableColumns(TABLE, columns, padding)), KeyRange.ALL);
            byte[] whole = changes();
            CommittedEntry cut = new EntryFilter(selection)
                    .apply(new CommittedEntry(0, new LogPoint(1, 0, 0), new LogEntry.Piece(new long[0], whole)));
            assertThat(rows(selection, ((LogEntry.Piece) cut.entry()).changes()))
                    .isEqualTo(rows(selection, whole));
        }
    }

    private byte[] changes() {
        RowBuilder changes = new RowBuilder();
        RowBuilder inserts = new RowBuilder();
        Slice key = Slice.of(new RowBuilder().addWord(1));
        for (int i = 0; i < 4; i++) {
            Changes.append(inserts, TABLE, key, null, row());
            Changes.append(changes, TABLE, key, row(), row());
            Changes.append(changes, TABLE, key, row(), null);
        }
        RowBuilder packed = new RowBuilder();
        Bundles.pack(Changes.of(inserts.toBytes()), TABLE, packed);
        Changes.of(packed.toBytes()).forEach((_, _, _, stored) -> {
            Changes.append(changes, TABLE, key, null, stored);
            if (stored != null && Bundles.isOne(stored)) {
                List<Slice> rows = Bundles.rowsOf(stored);
                Bundles.shrink(
                        changes, TABLE, key, stored, rows.subList(1 + random.nextInt(rows.size() - 1), rows.size()));
            }
        });
        return changes.toBytes();
    }

    /** It has few values, so that updates leave some alike. */
    private Slice row() {
        RowBuilder row = new RowBuilder();
        for (int left = FIRST_WIDTH + random.nextInt(ADDED + 1); left > 0; left--) {
            switch (random.nextInt(8)) {
                case 0 -> row.addNull();
                case 1 -> row.addBytes(new byte[250]);
                default -> row.addWord(random.nextInt(2));
            }
        }
        return Slice.of(row);
    }

    private record Row(long diff, Slice values) {}

    private static List<Row> rows(Selection selection, byte[] changes) {
        Projector projector = new Projector(selection);
        projector.addChanges(Changes.of(changes));
        List<Row> rows = new ArrayList<>();
        for (SourceReader.TableRows table : projector.take()) {
            for (RowBatch.Cursor row = table.rows().cursor(); row.next(); ) {
                rows.add(new Row(row.diff(), Slice.of(row).copy()));
            }
        }
        return rows;
    }
}
