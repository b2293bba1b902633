package io.freshet.bench.measure;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The fullest heap of each role, through some time. A heap's use includes its garbage. */
public final class Heaps {
    /** One node's heap at one time. */
    public record Use(String role, long bytes) {}

    /** At the first sample, at its highest and at the last sample. */
    public record Course(long beforeMb, long peakMb, long afterMb) {}

    private final SortedMap<String, Course> courses = new TreeMap<>();

    public synchronized void sample(List<Use> uses) {
        Map<String, Long> fullest =
                uses.stream().collect(Collectors.toMap(Use::role, use -> use.bytes() >> 20, Math::max));
        fullest.forEach((role, mb) -> courses.merge(
                role,
                new Course(mb, mb, mb),
                (before, _) -> new Course(before.beforeMb(), Math.max(before.peakMb(), mb), mb)));
    }

    public synchronized SortedMap<String, Course> byRole() {
        return new TreeMap<>(courses);
    }
}
