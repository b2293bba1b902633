package io.freshet.bench.measure;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** What the nodes themselves counted over some time. It explains the client's figures, and is no part of them. */
public final class Insides {
    private final SortedMap<String, Histogram> stages = new TreeMap<>();
    private final SortedMap<String, Long> refusedDeltas = new TreeMap<>();

    public void addDurations(String stage, long nanos, long count) {
        if (count > 0) {
            stages.computeIfAbsent(stage, _ -> new Histogram(Percentiles.DIGITS))
                    .recordValueWithCount(nanos, count);
        }
    }

    public void addRefusals(String reason, long count) {
        if (count > 0) {
            refusedDeltas.merge(reason, count, Long::sum);
        }
    }

    /** How long each part of the way from commit to subscriber took. */
    public Map<String, Percentiles> stages() {
        SortedMap<String, Percentiles> percentiles = new TreeMap<>();
        stages.forEach((stage, nanos) -> percentiles.put(stage, Percentiles.of(nanos)));
        return percentiles;
    }

    /** How many deltas reached a view store and were refused, by reason. */
    public Map<String, Long> refusedDeltas() {
        return Collections.unmodifiableMap(refusedDeltas);
    }
}
