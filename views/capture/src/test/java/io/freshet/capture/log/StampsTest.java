package io.freshet.capture.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.connect.api.Edits;
import io.freshet.connect.api.Likeness;
import io.freshet.connect.api.StampedEdits;
import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The puts of one key, some of which leave its long value out. */
class StampsTest {
    private static final TableDef TABLE = new TableDef(
            7, "s", "t", List.of(ColumnDef.of("id", SqlType.INT4), ColumnDef.of("notes", SqlType.TEXT)), List.of(0));
    private static final Slice KEY = Slice.of(new RowBuilder().addWord(1));
    private static final String FAILED = "failed";

    /** Its time is its offset too. */
    private record Put(int lane, long time, @Nullable String notes, long unbrokenFrom) {}

    @Test
    void aValueComesFromTheLatestPutThatHasItHoweverTheLanesAreRead() {
        Random random = new Random(1);
        for (int round = 0; round < 2000; round++) {
            List<Queue<Put>> lanes = List.of(new ArrayDeque<>(), new ArrayDeque<>(), new ArrayDeque<>());
            String latest = "";
            for (int time = 0; time < 6; time++) {
                boolean isWhole = time == 0 || random.nextInt(3) == 0;
                latest = isWhole ? "at " + time : latest;
                int lane = random.nextInt(lanes.size());
                lanes.get(lane).add(new Put(lane, time, isWhole ? latest : null, StampedEdits.UNBROKEN));
            }
            List<Put> read = new ArrayList<>();
            while (read.size() < 6) {
                Put next = lanes.get(random.nextInt(lanes.size())).poll();
                if (next != null) {
                    read.add(next);
                }
            }
            assertThat(notesAfter(read)).as("%s", read).isEqualTo(latest);
        }
    }

    @Test
    void aValueFailsIfAPutThatWasNeverReadMayHaveChangedIt() {
        assertThat(notesAfter(List.of(new Put(0, 1, "kept", StampedEdits.UNBROKEN), new Put(0, 5, null, 0))))
                .isEqualTo("kept");
        assertThat(notesAfter(List.of(new Put(0, 1, "moved", StampedEdits.UNBROKEN), new Put(1, 5, null, 0))))
                .isEqualTo(FAILED);
        Put first = new Put(0, 1, "first", StampedEdits.UNBROKEN);
        assertThat(notesAfter(List.of(first, new Put(0, 5, null, 3)))).isEqualTo(FAILED);
        assertThat(notesAfter(List.of(first, new Put(0, 5, null, 3), new Put(0, 6, null, StampedEdits.UNBROKEN))))
                .isEqualTo(FAILED);
        assertThat(notesAfter(List.of(first, new Put(1, 9, null, StampedEdits.UNBROKEN), new Put(0, 5, null, 3))))
                .isEqualTo(FAILED);
        assertThat(notesAfter(List.of(first, new Put(0, 4, "second", 3), new Put(0, 5, null, 3))))
                .isEqualTo("second");
    }

    @Test
    void onlyAPutThatIsNotOlderShowsThatATableHasAnotherRow() {
        Slice stored =
                Slice.of(new RowBuilder().addWord(1).addText("kept").addWord(0).addWord(5));
        assertThat(likenessOf("kept", 0, 5, stored)).isEqualTo(Likeness.SAME);
        assertThat(likenessOf("other", 0, 5, stored)).isEqualTo(Likeness.DIFFERENT);
        assertThat(likenessOf("kept", 0, 6, stored)).isEqualTo(Likeness.DIFFERENT);
        assertThat(likenessOf("other", 0, 4, stored)).isEqualTo(Likeness.UNKNOWN);
        assertThat(likenessOf("other", 1, 5, stored)).isEqualTo(Likeness.UNKNOWN);
        assertThat(likenessOf("kept", 0, 5, null)).isEqualTo(Likeness.MISSING);
    }

    private static Likeness likenessOf(String notes, int lane, long time, @Nullable Slice stored) {
        Slice stamp = Slice.of(new RowBuilder().addWord(lane).addWord(time));
        return new Stamps()
                .compare(TABLE, stamp, Slice.of(new RowBuilder().addWord(1).addText(notes)), stored, null);
    }

    private static String notesAfter(List<Put> puts) {
        Map<Long, Slice> stored = new HashMap<>();
        Rows rows = new Rows() {
            @Override
            public @Nullable Slice get(long tableId, Slice key) {
                return stored.get(tableId);
            }

            @Override
            public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
                assertThat(oldRow).isEqualTo(stored.get(tableId));
                stored.compute(tableId, (_, _) -> newRow == null ? null : newRow.copy());
            }
        };
        RowBuilder out = new RowBuilder();
        for (Put put : puts) {
            RowBuilder row = new RowBuilder().addWord(1);
            if (put.notes == null) {
                Edits.addUnchanged(row);
            } else {
                row.addText(put.notes);
            }
            StampedEdits.putPartial(
                    out, TABLE.id(), KEY, Slice.of(row), put.lane, put.time, put.time, put.unbrokenFrom);
        }
        Stamps stamps = new Stamps();
        for (Changes edits = Changes.of(out.toBytes()); edits.next(); ) {
            stamps.put(
                    TABLE, KEY, Check.notNull(StampedEdits.stampIn(edits.oldRow()), "the stamp"), edits.newRow(), rows);
        }
        Datum notes = Datum.fromRow(
                        Check.notNull(stored.get(TABLE.id()), "the row").toBytes())
                .get(1);
        return notes instanceof Datum.Failure ? FAILED : notes.text();
    }
}
