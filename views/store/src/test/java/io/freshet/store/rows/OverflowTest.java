package io.freshet.store.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverflowTest {
    private static final long HUGE = Long.MAX_VALUE - 5;

    @Test
    void aSumThatOverflowsIsRefusedUnlessItComesBack() {
        assertThatThrownBy(() -> RowSum.of(List.of(batch(HUGE), batch(HUGE), batch(HUGE))))
                .isInstanceOf(ArithmeticException.class);
        assertThat(counts(RowSum.difference(List.of(batch(HUGE), batch(HUGE)), List.of(batch(HUGE)))))
                .containsExactly(HUGE);
    }

    @Test
    void aBagIsLeftAsItWasByABatchThatWouldOverflow() {
        RowBag bag = new RowBag();
        bag.add(batch(1, HUGE, 1));
        RowDigest before = bag.digest();

        assertThat(bag.tryAdd(batch(-2, 6, 1))).isFalse();
        assertThat(counts(bag.snapshot().toList())).containsExactlyInAnyOrder(1L, HUGE, 1L);
        assertThat(bag.digest()).isEqualTo(before);
        assertThat(bag.hasNegativeCount()).isFalse();
    }

    /** Rows 0, 1 and so on, with these counts. */
    private static RowBatch batch(long... counts) {
        RowBatch.Builder batch = RowBatch.builder();
        for (int row = 0; row < counts.length; row++) {
            batch.add(counts[row], new RowBuilder().addWord(row));
        }
        return batch.build();
    }

    private static List<Long> counts(List<RowBatch> batches) {
        List<Long> counts = new ArrayList<>();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor row = batch.cursor(); row.next(); ) {
                counts.add(row.diff());
            }
        }
        return counts;
    }
}
