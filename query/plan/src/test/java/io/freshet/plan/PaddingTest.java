package io.freshet.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PaddingTest {
    @ParameterizedTest
    @CsvSource({"7 8 9, 7", "7 1 9, 7 1", "7 8 1, 7 8 1", "8 9 9, 8 9"})
    void aRowLosesOnlyTheLastValuesThatItWouldGetBack(String complete, String stripped) {
        Padding padding = new Padding(1, row("8 9").toBytes());

        RowBatch.Cursor entry =
                padding.strip(RowBatch.builder().add(1, row(complete)).build()).cursor();

        assertThat(entry.next()).isTrue();
        assertThat(Slice.of(entry).toBytes()).isEqualTo(row(stripped).toBytes());
    }

    private static RowBuilder row(String values) {
        RowBuilder row = new RowBuilder();
        Arrays.stream(values.split(" ")).map(Long::valueOf).forEach(row::addWord);
        return row;
    }
}
