package io.freshet.source.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Heap;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.source.TransactionResult.Effect;
import io.freshet.source.log.Receipt;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    @Test
    void ofAPileThatAnEarlierReleaseSavedTheOldestOnlyProveTheirCommits() {
        RowBatch.Builder rows = RowBatch.builder();
        rows.add(1, new RowBuilder().addBytes(new byte[1 << 20]));
        List<Effect> effects = List.of(new Effect(1, List.of(rows.build())));
        long count = Heap.BYTES / 2 / Receipt.byteSize(effects);
        Receipts receipts = new Receipts();

        receipts.load(
                LongStream.rangeClosed(1, count)
                        .mapToObj(request ->
                                new Receipts.Issued(new Receipt(7, request, 1, effects, null, null, null), request))
                        .toList(),
                null);

        assertThat(receipts.find(7, 1)).isEqualTo(new Receipts.Issued(new Receipt(7, 1, 1, null, null, null, null), 1));
        assertThat(receipts.all().getLast().receipt().effects()).isEqualTo(effects);
        assertThat(receipts.all()).hasSize((int) count);
    }
}
