package io.freshet.kafka.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Check;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;

class UnpackerTest {
    private static final long PLAIN = RecordBatch.NO_PRODUCER_ID;

    private final ByteBuffer log = ByteBuffer.allocate(1 << 20);
    private final List<AbortedTransaction> aborted = new ArrayList<>();
    private int valueBytes = 1;
    private int epoch = 1;

    @Test
    void markersAndAbortedRecordsAreNoHoles() {
        batch(7, 0, 1, 0, 1);
        batch(8, 2, 2, 2);
        marker(7, 3, ControlRecordType.ABORT);
        batch(7, 4, 4, 4);
        marker(8, 5, ControlRecordType.COMMIT);
        marker(7, 6, ControlRecordType.COMMIT);
        aborted.add(new AbortedTransaction().setProducerId(7).setFirstOffset(0));

        assertThat(described(0)).containsExactly("[2, 4] to 7");
        assertThat(described(1)).containsExactly("[2, 4] to 7");
    }

    @Test
    void findsHolesBeforeWithinAndAtTheEndOfABatch() {
        batch(PLAIN, 2, 8, 2, 3, 6);
        batch(PLAIN, 9, 9, 9);

        assertThat(described(0))
                .containsExactly("hole 0 to 2", "[2, 3] to 4", "hole 4 to 6", "[6] to 7", "hole 7 to 9", "[9] to 10");
        assertThat(described(5)).startsWith("hole 5 to 6", "[6] to 7");
    }

    @Test
    void aCutSeesTheHoleThatReachesIt() {
        batch(PLAIN, 5, 5, 5);
        Run hole = runs(3).getFirst();

        assertThat(hole.startsBefore(3)).isFalse();
        assertThat(hole.startsBefore(4)).isTrue();
        assertThat(hole.upTo(4, 1).hole()).isNotNull();
    }

    @Test
    void aRunThatIsCutOffHasTheAnchorOfItsLastRecord() {
        batch(PLAIN, 0, 1, 0, 1);
        Anchor whole = runs(0).getFirst().after().anchor();
        batch(PLAIN, 2, 2, 2);

        assertThat(runs(0).getFirst().upTo(2, 9).after().anchor())
                .usingRecursiveComparison()
                .ignoringFields("latestMillis")
                .isEqualTo(whole);
    }

    @Test
    void anAnchorHasTheFirstRecordOfEachOfTheLatestEpochs() {
        for (epoch = 0; epoch < 10; epoch++) {
            batch(PLAIN, 2L * epoch, 2L * epoch + 1, 2L * epoch, 2L * epoch + 1);
        }

        assertThat(described(1)).hasSize(10).startsWith("[1] to 2", "[2, 3] to 4");
        assertThat(Check.notNull(runs(1).getLast().after().anchor(), "the anchor")
                        .reigns())
                .extracting(Anchor.Reign::offset)
                .containsExactly(4L, 6L, 8L, 10L, 12L, 14L, 16L, 18L);
    }

    @Test
    void unpacksACompressedBatchALittleAtATime() {
        valueBytes = 1 << 20;
        batch(PLAIN, 0, 19, LongStream.range(0, 20).toArray());

        assertThat(runs(0)).hasSize(20).allMatch(run -> run.bytes() > valueBytes);
    }

    private void batch(long producer, long first, long last, long... offsets) {
        boolean isPlain = producer == PLAIN;
        MemoryRecordsBuilder batch = MemoryRecords.builder(
                ByteBuffer.allocate(1024),
                RecordBatch.CURRENT_MAGIC_VALUE,
                Compression.gzip().build(),
                TimestampType.CREATE_TIME,
                first,
                RecordBatch.NO_TIMESTAMP,
                producer,
                isPlain ? RecordBatch.NO_PRODUCER_EPOCH : 0,
                isPlain ? RecordBatch.NO_SEQUENCE : 0,
                !isPlain,
                epoch);
        for (long offset : offsets) {
            batch.appendWithOffset(offset, offset, null, new byte[valueBytes]);
        }
        batch.overrideLastOffset(last);
        log.put(batch.build().buffer());
    }

    private void marker(long producer, long offset, ControlRecordType type) {
        log.put(MemoryRecords.withEndTransactionMarker(
                        offset, offset, 1, producer, (short) 0, new EndTransactionMarker(type, 0))
                .buffer());
    }

    private List<Run> runs(long from) {
        PartitionData fetched = new PartitionData()
                .setRecords(MemoryRecords.readableRecords(log.duplicate().flip()))
                .setAbortedTransactions(aborted);
        List<Run> runs = new ArrayList<>();
        try (Unpacker unpacker = new Unpacker(
                new TopicPartition("t", 0), new Mark(from, -1, null), fetched, BufferSupplier.NO_CACHING)) {
            for (Run run = unpacker.next(); run != null; run = unpacker.next()) {
                runs.add(run);
            }
        }
        return runs;
    }

    private List<String> described(long from) {
        return runs(from).stream()
                .map(run -> (run.hole() != null
                                ? "hole " + run.hole().from()
                                : run.records().stream()
                                        .map(ConsumerRecord::offset)
                                        .toList())
                        + " to " + run.after().next())
                .toList();
    }
}
