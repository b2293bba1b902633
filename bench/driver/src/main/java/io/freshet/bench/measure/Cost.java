package io.freshet.bench.measure;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The CPU time and the peak resident memory of each role, from samples of its processes. */
public final class Cost {
    /** The role of the benchmark's own process. */
    public static final String DRIVER = "driver";

    /** What a node's present process has used. */
    public record Use(String node, String role, long cpuMillis, long residentBytes) {}

    private final Map<String, Long> cpuAtLastSample = new HashMap<>();
    private final SortedMap<String, Double> cpuSeconds = new TreeMap<>();
    private final SortedMap<String, Long> peakMemoryMb = new TreeMap<>();

    /** A node's CPU time counts from its first sample. If it is less than before, it has restarted. */
    public synchronized void sample(List<Use> uses) {

        Map<String, Long> resident = new HashMap<>();
        for (Use use : uses) {
            long before = cpuAtLastSample.getOrDefault(use.node, use.cpuMillis);
            cpuAtLastSample.put(use.node, use.cpuMillis);
            cpuSeconds.merge(use.role, (use.cpuMillis - (use.cpuMillis < before ? 0 : before)) / 1000.0, Double::sum);
            resident.merge(use.role, use.residentBytes, Long::sum);
        }
        resident.forEach((role, bytes) -> peakMemoryMb.merge(role, bytes >> 20, Math::max));
    }

    /** The CPU seconds of each role divided by this many seconds, to a hundredth. */
    public synchronized SortedMap<String, Double> cpuSecondsPer(double seconds) {
        SortedMap<String, Double> shares = new TreeMap<>(cpuSeconds);
        shares.replaceAll((_, cpu) -> Math.round(100 * cpu / seconds) / 100.0);
        return shares;
    }

    public synchronized SortedMap<String, Long> peakMemoryMb() {
        return new TreeMap<>(peakMemoryMb);
    }
}
