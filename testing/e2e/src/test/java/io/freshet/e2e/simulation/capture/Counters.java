package io.freshet.e2e.simulation.capture;

import io.freshet.connect.api.Cursor;
import io.freshet.core.codec.Codec;
import java.util.SortedMap;
import java.util.TreeMap;

/** A place in several sequences at once: the offsets of partitions, or how many GTIDs each server has given. */
record Counters(SortedMap<Integer, Long> counts) {
    static final Counters NONE = new Counters(new TreeMap<>());
    private static final Codec<Counters> CODEC = Codec.of(Counters.class);

    static Counters of(Cursor cursor) {
        return CODEC.decode(cursor.bytes());
    }

    Cursor toCursor() {
        return new Cursor(CODEC.encode(this));
    }

    long of(int sequence) {
        return counts.getOrDefault(sequence, 0L);
    }

    Counters with(int sequence, long count) {
        SortedMap<Integer, Long> others = new TreeMap<>(counts);
        others.put(sequence, count);
        return new Counters(others);
    }

    boolean covers(Counters other) {
        return other.counts.entrySet().stream().allMatch(each -> of(each.getKey()) >= each.getValue());
    }

    int total() {
        return counts.values().stream().mapToInt(Math::toIntExact).sum();
    }
}
