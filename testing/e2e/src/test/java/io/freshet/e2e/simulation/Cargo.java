package io.freshet.e2e.simulation;

import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Views over the tables {@code cargo} and {@code tags} of both sources, each with a recomputation that shares no code with it. */
enum Cargo {
    ALL("SELECT id, k, v FROM a.cargo", (a, _) -> a.cargo().stream().map(row -> List.of(row.id(), row.k(), row.v()))),
    TOTALS("SELECT k, count(*) AS n, max(v) AS most FROM a.cargo GROUP BY k", (a, _) -> totals(a.cargo())),
    OTHER_TOTALS("SELECT k, count(*) AS n, max(v) AS most FROM b.cargo GROUP BY k", (_, b) -> totals(b.cargo())),
    TOP(
            "SELECT id, v FROM b.cargo ORDER BY v DESC, id LIMIT 5",
            (_, b) -> b.cargo().stream()
                    .sorted(Comparator.comparingLong((Row row) -> -row.v()).thenComparingLong(Row::id))
                    .limit(5)
                    .map(row -> List.of(row.id(), row.v()))),
    TAGGED(
            "SELECT c.id, t.v FROM a.cargo c JOIN a.tags t ON t.id = c.k",
            (a, _) -> a.cargo().stream()
                    .flatMap(row -> a.tags().stream()
                            .filter(tag -> tag.id() == row.k())
                            .map(tag -> List.of(row.id(), tag.v())))),
    TAGS("SELECT id, v FROM a.tags", (a, _) -> a.tags().stream().map(tag -> List.of(tag.id(), tag.v()))),
    ONLY_HERE("SELECT x.id FROM a.cargo x WHERE NOT EXISTS (SELECT 1 FROM b.cargo y WHERE y.id = x.id)", (a, b) -> {
        Set<Long> others = b.cargo().stream().map(Row::id).collect(Collectors.toSet());
        return a.cargo().stream().filter(row -> !others.contains(row.id())).map(row -> List.of(row.id()));
    }),
    PAIRS("SELECT x.k, count(*) AS n FROM a.cargo x JOIN b.cargo y ON x.k = y.k GROUP BY x.k", (a, b) -> {
        Map<Long, Long> others = b.cargo().stream().collect(Collectors.groupingBy(Row::k, Collectors.counting()));
        return totals(a.cargo())
                .filter(group -> others.containsKey(group.get(0)))
                .map(group -> List.of(group.get(0), group.get(1) * others.get(group.get(0))));
    }),
    /** The rows of lot n leave it at once, 8 + 6n seconds after a simulation begins. */
    UNEXPIRED(
            "SELECT id, v FROM a.cargo WHERE timestamptz '2027-01-01 00:00:08+00' + (id / 60) * interval '6 seconds' > now()",
            (a, _) -> a.cargo().stream()
                    .filter(row -> expiryMicros(row.id() / Shippers.LOT) > a.nowMicros())
                    .map(row -> List.of(row.id(), row.v())));

    record Row(long id, long k, long v) {}

    /** One source at one position and time. */
    record Tables(Collection<Row> cargo, Collection<Row> tags, long nowMicros) {}

    private interface Recomputation {
        Stream<List<Long>> over(Tables a, Tables b);
    }

    final String query;

    @SuppressWarnings("ImmutableEnumChecker") // A lambda with no state.
    private final Recomputation recomputation;

    Cargo(String query, Recomputation recomputation) {
        this.query = query;
        this.recomputation = recomputation;
    }

    Map<List<Long>, Long> over(Tables a, Tables b) {
        Map<List<Long>, Long> rows = new HashMap<>();
        recomputation.over(a, b).forEach(row -> rows.merge(row, 1L, Long::sum));
        return rows;
    }

    static long expiryMicros(long lot) {
        return (Instant.parse("2027-01-01T00:00:08Z").getEpochSecond() + 6 * lot) * 1_000_000;
    }

    private static Stream<List<Long>> totals(Collection<Row> rows) {
        return rows.stream()
                .collect(Collectors.groupingBy(Row::k, Collectors.summarizingLong(Row::v)))
                .entrySet()
                .stream()
                .map(group -> List.of(
                        group.getKey(),
                        group.getValue().getCount(),
                        group.getValue().getMax()));
    }
}
