package io.freshet.kafka.feed;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The producers whose transactions' records have been taken since the last cut that split none. All of a transaction is in the logs before
 * any of it is stable, so a cut splits one only if such a producer has records of that epoch beyond it.
 */
final class Producers {
    /** @param only null if its records may be in several partitions */
    private record Taken(short latestEpoch, @Nullable TopicPartition only) {
        Taken and(Taken other) {
            return new Taken(
                    (short) Math.max(latestEpoch, other.latestEpoch),
                    only != null && only.equals(other.only) ? only : null);
        }
    }

    private final Map<Long, Taken> taken = new HashMap<>();

    void add(Share share, TopicPartition partition) {
        taken.merge(share.producer(), new Taken(share.epoch(), partition), Taken::and);
    }

    boolean isEmpty() {
        return taken.isEmpty();
    }

    void clear() {
        taken.clear();
    }

    /** A partition that may have the rest of one of their transactions beyond a cut. */
    Optional<TopicPartition> restIn(Map<TopicPartition, Iterable<Share>> beyond, Cut cut) {
        return beyond.keySet().stream()
                .filter(partition -> hasRest(
                        partition,
                        beyond.getOrDefault(partition, List.of()),
                        cut.endsOf(partition.topic())[partition.partition()]))
                .findFirst();
    }

    /** A stable end is where the oldest open transaction begins. So within one partition it lies inside no other of that producer's. */
    private boolean hasRest(TopicPartition partition, Iterable<Share> shares, long end) {
        Share opening = null;
        for (Share share : shares) {
            opening = share.first() == end ? share : opening;
            Taken last = taken.get(share.producer());
            if (last != null
                    && share.epoch() <= last.latestEpoch
                    && (!partition.equals(last.only) || (opening != null && opening.producer() != share.producer()))) {
                return true;
            }
        }
        return false;
    }
}
