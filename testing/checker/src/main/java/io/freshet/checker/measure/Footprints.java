package io.freshet.checker.measure;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The footprint before each fault of a run, to show whether it stays level. */
public final class Footprints {
    /** The sources' logs grow for 15 minutes, so in a shorter run the middle third is still growing. */
    private static final Duration SHORTEST = Duration.ofMinutes(45);

    private static final double ALLOWED_GROWTH = 1.2;

    private final NavigableMap<Duration, Footprint> byTime = new TreeMap<>();

    /** Takes the footprint at this time into the run. */
    public void add(Duration time, Footprint footprint) {
        byTime.put(time, footprint);
    }

    public boolean canBeJudged() {
        return !byTime.isEmpty() && byTime.lastKey().compareTo(SHORTEST) >= 0;
    }

    /** Whether the last third's medians are near the middle third's. A peak would say only which faults were drawn. */
    public boolean areLevel() {
        Duration third = byTime.lastKey().dividedBy(3);
        Collection<Footprint> middle =
                byTime.subMap(third, third.multipliedBy(2)).values();
        Collection<Footprint> last = byTime.tailMap(third.multipliedBy(2)).values();
        return List.<ToLongFunction<Footprint>>of(Footprint::totalMemoryMb, Footprint::totalDiskMb).stream()
                .allMatch(size -> median(last, size) <= ALLOWED_GROWTH * median(middle, size));
    }

    @Override
    public String toString() {
        return "median MB in each ten minutes: memory %s, disk %s"
                .formatted(medians(Footprint::totalMemoryMb), medians(Footprint::totalDiskMb));
    }

    private List<Long> medians(ToLongFunction<Footprint> size) {
        return byTime.keySet().stream()
                .collect(Collectors.groupingBy(
                        time -> time.toMinutes() / 10,
                        TreeMap::new,
                        Collectors.mapping(byTime::get, Collectors.toList())))
                .values()
                .stream()
                .map(footprints -> median(footprints, size))
                .toList();
    }

    private static long median(Collection<Footprint> footprints, ToLongFunction<Footprint> size) {
        return footprints.stream()
                .mapToLong(size)
                .sorted()
                .skip(footprints.size() / 2)
                .findFirst()
                .orElse(0);
    }
}
