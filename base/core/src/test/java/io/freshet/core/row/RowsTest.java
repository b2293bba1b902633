package io.freshet.core.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;

class RowsTest {
    private static final SqlError ERROR = new SqlError(SqlState.DIVISION_BY_ZERO, "division by zero");

    @Property
    void valuesSurviveRowsBatchesAndColumns(
            @ForAll long word, @ForAll @Size(max = 500) byte[] bytes, @ForAll long diff) {
        byte[] row = new RowBuilder()
                .addBytes(bytes)
                .addNull()
                .addError(ERROR)
                .addWord(word)
                .toBytes();
        RowReader reader = new RowReader().wrap(row);
        assertThat(reader.columns()).isEqualTo(4);
        assertThat(reader.length(0)).isEqualTo(bytes.length);
        assertThat(reader.isNull(1)).isTrue();
        assertThat(reader.error(2)).isEqualTo(ERROR);
        assertThat(reader.word(3)).isEqualTo(word);

        RowBatch batch = RowBatch.builder().add(diff, row).add(1, row).build();
        RowBatch.Cursor cursor = batch.cursor();
        assertThat(cursor.next()).isTrue();
        assertThat(cursor.diff()).isEqualTo(diff);
        RowBuilder rebuilt = new RowBuilder();
        for (Vector column : batch.toColumns(4)) {
            rebuilt.add(column, 1);
        }
        assertThat(rebuilt.toBytes()).isEqualTo(row);
    }

    @Example
    void vectorsThatShareAHeapDoNotOverwriteEachOther() {
        Vector first = new Vector(3);
        first.setText(0, "one");
        first.setText(1, "2");
        Vector second = first.gather(new int[] {1, -1, 0}, 3);
        assertThat(second.isNull(1)).isTrue();
        second.setText(1, "b");
        first.setText(2, "a");
        assertThat(second.text(0) + second.text(1) + second.text(2)).isEqualTo("2bone");
        assertThat(first.text(2)).isEqualTo("a");
    }
}
