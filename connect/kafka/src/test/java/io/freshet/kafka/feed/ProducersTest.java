package io.freshet.kafka.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Producer 7 has had records taken from partition 0, in its epoch 3. Both partitions are cut at offset 10. */
class ProducersTest {
    private static final Cut CUT = new Cut(Map.of("t", new long[] {10, 10}), Map.of(), 0, List.of());

    @Test
    void itsRecordsInAnotherPartitionMayBeTheRest() {
        assertThat(isSplit(1, share(10, 7, 3))).isTrue();
        assertThat(isSplit(1, share(10, 8, 0), share(11, 7, 3))).isTrue();
    }

    @Test
    void otherProducersAndLaterEpochsAreOtherTransactions() {
        assertThat(isSplit(1, share(10, 8, 3), share(11, 7, 4))).isFalse();
    }

    @Test
    void inItsOnlyPartitionJustAnotherProducerCanCutItOff() {
        assertThat(isSplit(0, share(10, 7, 3), share(11, 8, 0))).isFalse();
        assertThat(isSplit(0, share(12, 8, 0), share(13, 7, 3))).isFalse();
        assertThat(isSplit(0, share(10, 8, 0), share(11, 7, 3))).isTrue();
    }

    private static boolean isSplit(int partition, Share... beyond) {
        Producers producers = new Producers();
        producers.add(share(9, 7, 3), new TopicPartition("t", 0));
        return producers
                .restIn(Map.of(new TopicPartition("t", partition), List.of(beyond)), CUT)
                .isPresent();
    }

    private static Share share(long offset, long producer, int epoch) {
        return new Share(offset, offset, producer, (short) epoch);
    }
}
