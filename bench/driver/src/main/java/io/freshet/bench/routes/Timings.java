package io.freshet.bench.routes;

import io.freshet.bench.drive.BenchException;
import io.freshet.bench.measure.Clock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The time of each route at each size. */
public final class Timings {
    private final Map<String, SortedMap<Integer, Long>> nanos = new LinkedHashMap<>();

    /** One use of a route. It gives the number of rows that it moved. */
    @FunctionalInterface
    interface Use {
        long run(int turn) throws Exception;
    }

    /** Uses a route several times, checks the rows moved each time, and keeps the median. */
    void time(String route, int size, int turns, long expectedRows, Use use) {
        long[] times = new long[turns];
        for (int turn = 0; turn < turns; turn++) {
            long start = Clock.now();
            long rows;
            try {
                rows = use.run(turn);
            } catch (Exception e) {
                throw new BenchException(route + " failed at " + size + " rows: " + e.getMessage());
            }
            times[turn] = Clock.now() - start;
            if (rows != expectedRows) {
                throw new BenchException(route + " moved " + rows + " rows, not " + expectedRows);
            }
        }
        Arrays.sort(times);
        nanos.computeIfAbsent(route, _ -> new TreeMap<>()).put(size, times[turns / 2]);
    }

    /** A table with a line for each route, and milliseconds at each of these sizes. */
    public String table(List<Integer> sizes) {
        StringBuilder text = new StringBuilder(String.format("%-44s", "milliseconds, at this many rows"));
        sizes.forEach(size -> text.append(String.format(Locale.ROOT, "%,12d", size)));
        nanos.forEach((route, bySize) -> {
            text.append(String.format("%n%-44s", route));
            sizes.forEach(
                    size -> text.append(String.format(Locale.ROOT, "%,12.2f", bySize.getOrDefault(size, 0L) / 1e6)));
        });
        return text.toString();
    }
}
