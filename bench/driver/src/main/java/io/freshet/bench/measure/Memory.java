package io.freshet.bench.measure;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The most memory that each role has had at any sample, in the measures that only a node's own machine can take. */
public final class Memory {
    /**
     * What one node has now.
     *
     * @param proportionalBytes its resident pages, each divided by the number of processes that share it
     * @param cachedBytes the pages of its files that are in the machine's cache
     */
    public record Use(String role, long proportionalBytes, long cachedBytes) {}

    private final SortedMap<String, Long> proportionalMb = new TreeMap<>();
    private final SortedMap<String, Long> cachedMb = new TreeMap<>();

    public synchronized void sample(List<Use> uses) {
        Map<String, List<Use>> byRole = uses.stream().collect(Collectors.groupingBy(Use::role));
        byRole.forEach((role, nodes) -> {
            proportionalMb.merge(
                    role, nodes.stream().mapToLong(Use::proportionalBytes).sum() >> 20, Math::max);
            cachedMb.merge(role, nodes.stream().mapToLong(Use::cachedBytes).sum() >> 20, Math::max);
        });
    }

    public synchronized SortedMap<String, Long> proportionalMb() {
        return new TreeMap<>(proportionalMb);
    }

    public synchronized SortedMap<String, Long> cachedMb() {
        return new TreeMap<>(cachedMb);
    }
}
