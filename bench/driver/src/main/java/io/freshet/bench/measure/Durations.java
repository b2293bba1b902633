package io.freshet.bench.measure;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** How long each of a few named things took, such as views, nodes or requests. Any thread may use it. */
public final class Durations {
    /**
     * The time within which half, 90% and all of them had finished. It is all zeros if there were none.
     *
     * @param last the name of the slowest
     */
    public record Summary(int count, double halfMs, double mostMs, double lastMs, String last) {}

    private record Entry(String name, long nanos) {}

    private final List<Entry> entries = new ArrayList<>();

    public synchronized void add(String name, long nanos) {
        entries.add(new Entry(name, nanos));
    }

    public synchronized void clear() {
        entries.clear();
    }

    public synchronized Summary summary() {
        if (entries.isEmpty()) {
            return new Summary(0, 0, 0, 0, "");
        }
        entries.sort(Comparator.comparingLong(Entry::nanos));
        return new Summary(
                entries.size(),
                millisBy(50),
                millisBy(90),
                millisBy(100),
                entries.getLast().name());
    }

    private double millisBy(int percent) {
        return Clock.millis(
                entries.get(Math.ceilDiv(entries.size() * percent, 100) - 1).nanos());
    }
}
