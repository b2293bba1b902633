package io.freshet.kafka.feed;

import java.util.List;
import java.util.Map;

/**
 * The stable ends of all partitions, as the brokers gave them in one reading. The stream stops exactly there, and only such stops are
 * frontiers.
 *
 * @param ends by topic and partition, as are the leaders that gave them
 * @param nanos when the reading began
 * @param probes those that came before that
 */
record Cut(Map<String, long[]> ends, Map<String, List<Leader>> leaders, long nanos, List<Probe> probes) {
    static final Cut NONE = new Cut(Map.of(), Map.of(), 0, List.of());

    private static final long[] NO_PARTITIONS = {};

    long[] endsOf(String topic) {
        return ends.getOrDefault(topic, NO_PARTITIONS);
    }

    List<Leader> leadersOf(String topic) {
        return leaders.getOrDefault(topic, List.of());
    }
}
