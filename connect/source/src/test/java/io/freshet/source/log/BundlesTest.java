package io.freshet.source.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.KeyRange;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.storage.Slice;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.source.Selection;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BundlesTest {
    private static final long TABLE = 7;
    private static final TableDef SHAPE = new TableDef(
            TABLE, "s", "t", List.of(ColumnDef.of("n", SqlType.INT8), ColumnDef.of("pad", SqlType.BYTEA)), List.of());

    private final Projector projector =
            new Projector(new Selection(List.of(Selection.TableColumns.of(SHAPE, new int[] {0})), new KeyRange(0, 1)));

    @Test
    void aReaderSeesEachRowComeOnceAndGoOnce() {
        Random random = new Random(1);
        RowBuilder inserts = new RowBuilder();
        List<Long> numbers = new ArrayList<>();
        for (int serial = 0; serial < 5000; serial++) {
            // Equal rows, long ones, and those of another table.
            long number = random.nextInt(20);
            long table = random.nextInt(50) == 0 ? TABLE + 1 : TABLE;
            RowBuilder row = new RowBuilder()
                    .addWord(number)
                    .addBytes(new byte[random.nextInt(30) == 0 ? random.nextInt(1000) : 0]);
            Changes.append(inserts, table, Slice.of(new RowBuilder().addWord(serial)), null, Slice.of(row));
            if (table == TABLE) {
                numbers.add(number);
            }
        }
        RowBuilder packed = new RowBuilder();
        Bundles.pack(Changes.of(inserts.toBytes()), TABLE, packed);
        assertThat(read(packed, 1)).containsExactlyInAnyOrderElementsOf(numbers);

        RowBuilder deletes = new RowBuilder();
        List<Integer> counts = new ArrayList<>();
        Changes.of(packed.toBytes()).forEach((table, key, _, stored) -> {
            counts.add(Bundles.count(stored));
            Changes.append(
                    deletes,
                    table,
                    key,
                    stored,
                    Bundles.of(Bundles.rowsOf(stored).stream()
                            .filter(row -> RowFormat.word(row.data(), row.offset()) > 15)
                            .toList()));
        });
        assertThat(counts).hasSizeLessThan(300);
        assertThat(counts.stream().mapToInt(count -> count).sum()).isEqualTo(5000);
        assertThat(read(deletes, -1))
                .containsExactlyInAnyOrderElementsOf(
                        numbers.stream().filter(number -> number <= 15).toList());
    }

    private List<Long> read(RowBuilder changes, long diff) {
        projector.addChanges(Changes.of(changes.toBytes()));
        List<Long> numbers = new ArrayList<>();
        for (RowBatch.Cursor row = projector.take().getFirst().rows().cursor(); row.next(); ) {
            assertThat(row.diff()).isEqualTo(diff);
            numbers.add(RowFormat.word(row.data(), row.offset()));
        }
        return numbers;
    }
}
