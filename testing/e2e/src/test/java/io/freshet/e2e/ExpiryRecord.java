package io.freshet.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one frontier of an expiring table, its rollup and its views. A second table gets the same writes and never expires, and all else is
 * worked out here from its rows.
 */
public final class ExpiryRecord {
    /** An event, whose time is in seconds since 1970. */
    public record Event(
            long id, @Nullable Long truck, @Nullable Long at, long km) {}

    private final Map<String, List<List<String>>> parts;

    /** @param rows those of {@link #view} */
    public ExpiryRecord(List<List<String>> rows) {
        this.parts = rows.stream()
                .collect(Collectors.groupingBy(
                        List::getFirst, Collectors.mapping(row -> row.subList(1, row.size()), Collectors.toList())));
    }

    /** The rollup of a table with the columns id, truck, at and km. */
    public static String rollup(String name, String table) {
        return "CREATE TABLE %s ON EXPIRY AS SELECT truck, count(*) n, sum(km) km, max(id) last FROM %s WHERE km <> 7 GROUP BY truck"
                .formatted(name, table);
    }

    /** All that is to be compared, in one query so that it has one frontier. */
    public static String view(String table, String rollup, String whole) {
        return """
                SELECT 'whole' part, id a, truck::bigint b, extract(epoch FROM at)::bigint c, km::bigint d FROM %3$s
                UNION ALL SELECT 'live', id, truck, extract(epoch FROM at)::bigint, km FROM %1$s
                UNION ALL SELECT 'past', truck, n, km, last FROM %2$s
                UNION ALL (SELECT DISTINCT ON (truck) 'first', truck, id, 0, 0 FROM %1$s ORDER BY truck, id)""".formatted(table, rollup, whole);
    }

    /** Checks that no row which both frontiers have is older than one that has expired between them. */
    public void checkOrderSince(ExpiryRecord earlier) {
        Set<Event> gone = check();
        gone.removeAll(earlier.check());
        long latest = gone.stream().map(Event::at).filter(Objects::nonNull).reduce(Long.MIN_VALUE, Math::max);
        Set<Event> stayed = new HashSet<>(live());
        stayed.retainAll(Set.copyOf(earlier.live()));
        assertThat(stayed)
                .as("rows that outlasted one of %d", latest)
                .noneMatch(event -> event.at != null && event.at < latest);
    }

    /** Checks that the parts agree with each other, and gives the events that have expired. */
    public Set<Event> check() {
        Set<Event> gone = new HashSet<>(events("whole"));
        for (Event event : live()) {
            assertThat(gone.remove(event))
                    .as("%s was written, and is there once", event)
                    .isTrue();
        }
        Map<String, List<Event>> counted = byTruck(gone.stream().filter(event -> event.km != 7));
        assertThat(part("past"))
                .as("the rollup")
                .containsExactlyInAnyOrderElementsOf(counted.entrySet().stream()
                        .map(truck -> List.of(
                                truck.getKey(),
                                "" + truck.getValue().size(),
                                ""
                                        + truck.getValue().stream()
                                                .mapToLong(Event::km)
                                                .sum(),
                                ""
                                        + truck.getValue().stream()
                                                .mapToLong(Event::id)
                                                .max()
                                                .orElseThrow()))
                        .toList());
        assertThat(part("first"))
                .as("each truck's first row")
                .containsExactlyInAnyOrderElementsOf(byTruck(live().stream()).entrySet().stream()
                        .map(truck -> List.of(
                                truck.getKey(),
                                ""
                                        + truck.getValue().stream()
                                                .mapToLong(Event::id)
                                                .min()
                                                .orElseThrow(),
                                "0",
                                "0"))
                        .toList());
        return gone;
    }

    public List<Event> live() {
        return events("live");
    }

    private static Map<String, List<Event>> byTruck(Stream<Event> events) {
        return events.collect(Collectors.groupingBy(event -> Objects.toString(event.truck, "")));
    }

    private List<Event> events(String name) {
        return part(name).stream()
                .map(row -> new Event(
                        Long.parseLong(row.get(0)),
                        numberOrNull(row.get(1)),
                        numberOrNull(row.get(2)),
                        Long.parseLong(row.get(3))))
                .toList();
    }

    private List<List<String>> part(String name) {
        return parts.getOrDefault(name, List.of());
    }

    private static @Nullable Long numberOrNull(String text) {
        return text.isEmpty() ? null : Long.valueOf(text);
    }
}
