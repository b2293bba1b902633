package io.freshet.sinks.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.freshet.sinks.run.Holder;
import io.freshet.sinks.run.Permit;
import io.freshet.sinks.run.TargetException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicWriterTest {
    private static final TopicPartition ROWS = new TopicPartition("t", 0);
    private static final TopicPartition PROGRESS = new TopicPartition("t" + TopicProgress.SUFFIX, 0);
    private static final TopicProgress NOTHING = TopicProgress.none(new Holder(1, 1, 1, 1));
    private static final byte[] BYTES = {1};

    /** For each commit, whether the brokers had answered for every record. The real client's commit can overtake one that waits. */
    private final List<Boolean> commits = new ArrayList<>();

    private final MockProducer<byte[], byte[]> producer =
            new MockProducer<>(false, null, new ByteArraySerializer(), new ByteArraySerializer()) {
                @Override
                public void commitTransaction() {
                    commits.add(flushed());
                    super.commitTransaction();
                }
            };

    /** Whether offsets that the writer can't account for hold records, or only markers. */
    private boolean hasOthers = true;

    private TopicWriter writerOfARow(long end, Permit permit) {
        producer.initTransactions();
        TopicWriter writer =
                new TopicWriter(producer, "t", Map.of(ROWS, end, PROGRESS, 0L), NOTHING, permit, (_, _) -> hasOthers);
        writer.send(new Outgoing(0, BYTES, BYTES, false), BYTES);
        return writer;
    }

    @Test
    void commitsOnlyOnceItsProgressIsStored() throws Exception {
        writerOfARow(0, () -> true).commit(NOTHING);
        assertThat(commits).containsExactly(true);
        assertThat(TopicProgress.parse(producer.history().getLast().value()).offsets())
                .isEqualTo(Map.of(0, 1L));
    }

    @Test
    void commitsNothingToAPartitionThatHasLostRecords() {
        assertThatThrownBy(() -> writerOfARow(5, () -> true).commit(NOTHING)).isInstanceOf(TargetException.class);
        assertThat(commits).isEmpty();
    }

    @Test
    void commitsNothingWithoutItsPermit() {
        assertThatThrownBy(() -> writerOfARow(0, () -> false).commit(NOTHING)).isInstanceOf(TargetException.class);
        assertThat(commits).isEmpty();
    }

    @Test
    void waitsForAMarkerOnlyOnce() throws Exception {
        TopicWriter writer = writerOfARow(0, () -> true);
        writer.commit(NOTHING);
        Map<TopicPartition, Long> withoutMarker = Map.of(ROWS, 1L, PROGRESS, 2L);
        assertThat(writer.accountsFor(withoutMarker)).isTrue();
        assertThat(writer.accountsFor(withoutMarker)).isFalse();
        assertThat(writer.accountsFor(Map.of(ROWS, 2L, PROGRESS, 2L))).isTrue();
        assertThat(writer.accountsFor(Map.of(ROWS, 3L, PROGRESS, 2L))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void goesOnPastOffsetsOnlyIfTheyHoldNoRecord(boolean isRecord) throws Exception {
        hasOthers = isRecord;
        // The mock's first offset is 0, so one has been skipped.
        TopicWriter writer = writerOfARow(-1, () -> true);
        if (isRecord) {
            assertThatThrownBy(() -> writer.commit(NOTHING)).isInstanceOf(TargetException.class);
            assertThat(commits).isEmpty();
        } else {
            writer.commit(NOTHING);
            assertThat(writer.accountsFor(Map.of(ROWS, 3L, PROGRESS, 2L))).isTrue();
            assertThat(writer.accountsFor(Map.of(ROWS, 2L, PROGRESS, 2L))).isFalse();
        }
    }
}
