package io.freshet.controller.load;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What one run of a group costs. Its views share their operators, so the cost is theirs together.
 *
 * @param leased whether it holds the leases, rather than standing by, being built or having fallen silent
 * @param ready whether it has been filled and has caught up; until then its figures are those of the fill
 * @param tableRows the row counts that its dataflow was compiled with, by table id
 */
public record RunLoad(
        long run,
        long group,
        List<Long> views,
        boolean leased,
        boolean ready,
        Map<Long, Long> tableRows,
        List<Range> ranges) {
    /** One key range, and where it is. */
    public record Range(String worker, RangeLoad load) {}

    public double cores() {
        return ranges.stream().mapToDouble(range -> range.load().cores()).sum();
    }

    public long rowsPerSecond() {
        return ranges.stream().mapToLong(range -> range.load().rowsPerSecond()).sum();
    }

    /** That of its worst machine, since its ranges go in lockstep. */
    public double stolenShare() {
        return ranges.stream()
                .mapToDouble(range -> Objects.requireNonNullElse(range.load().stolenShare(), 0.0))
                .max()
                .orElse(0);
    }

    public long stateBytes() {
        return ranges.stream().mapToLong(range -> range.load().stateBytes()).sum();
    }

    /** How much of its snapshot it has read. It is below 100 until the run is ready, since the tables' sizes are rough. */
    public int fillPercent() {
        long read =
                ranges.stream().mapToLong(range -> range.load().filledRows()).sum();
        long all = tableRows.values().stream().mapToLong(Long::longValue).sum();
        return ready ? 100 : (int) Math.min(99, 100 * read / Math.max(all, 1));
    }

    /** Each range's hot keys added up, hottest first. */
    public List<HotKey> hotKeys() {
        Map<HotKey, Long> rates = new LinkedHashMap<>();
        for (Range range : ranges) {
            for (HotKey key : range.load().hotKeys()) {
                rates.merge(key.withoutRate(), key.rowsPerSecond(), Long::sum);
            }
        }
        return rates.keySet().stream()
                .map(key -> new HotKey(key.table(), key.column(), key.value(), rates.getOrDefault(key, 0L)))
                .sorted(Comparator.comparingLong(HotKey::rowsPerSecond).reversed())
                .toList();
    }
}
