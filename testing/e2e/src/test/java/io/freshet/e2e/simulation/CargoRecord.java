package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.e2e.simulation.Cargo.Row;
import io.freshet.e2e.simulation.Cargo.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the clients of {@link Cargo} sent and were shown. Commits share no ledger, since that would make each conflict with every big one.
 * So one whose client was never answered is tried at each position that no other claims.
 */
final class CargoRecord {
    /** A transaction. It also inserts its id into its source's {@code marks}, which tells afterwards whether it committed. */
    static final class Sent {
        final long id;
        final String source;
        final List<CargoEdit> edits;
        final long after;
        long position;
        boolean isAnswered;
        boolean isRefused;

        private Sent(long id, String source, List<CargoEdit> edits, long after) {
            this.id = id;
            this.source = source;
            this.edits = edits;
            this.after = after;
        }
    }

    private record Version(Cargo kind, Frontier frontier, long nowMicros) {}

    private final List<Sent> sent = new ArrayList<>();
    private final Map<Version, Map<List<Long>, Long>> shown = new LinkedHashMap<>();
    private final Map<Long, Frontier> furthestShown = new HashMap<>();
    private final Frontier start;
    private Frontier acknowledged;

    /** The tables are empty at {@code start}. */
    CargoRecord(Frontier start) {
        this.start = start;
        this.acknowledged = start;
    }

    Sent send(String source, List<CargoEdit> edits) {
        sent.add(new Sent(sent.size() + 1L, source, edits, acknowledged.position(source)));
        return sent.getLast();
    }

    void acknowledge(Sent commit, long position) {
        commit.position = position;
        acknowledged = acknowledged.join(Frontier.of(commit.source, position));
    }

    Frontier acknowledged() {
        return acknowledged;
    }

    Frontier furthestShown(long view) {
        return furthestShown.getOrDefault(view, Frontier.EMPTY);
    }

    void show(long view, Cargo kind, Frontier floor, Moment moment, Map<List<Long>, Long> rows) {
        Frontier frontier = moment.frontier();
        long nowMicros = frontier.has(Frontier.TIME) ? moment.nowMicros() : 0;
        assertThat(frontier.covers(floor))
                .as("%s was shown at %s after %s", kind, frontier, floor)
                .isTrue();
        furthestShown.merge(view, frontier, Frontier::join);
        Map<List<Long>, Long> first =
                shown.computeIfAbsent(new Version(kind, frontier, nowMicros), _ -> Map.copyOf(rows));
        if (!first.equals(rows)) {
            assertThat(rows).as("%s at %s, shown twice", kind, frontier).isEqualTo(first);
        }
    }

    /** Checks every answer, given the ids that the sources have. Every position must be at or before an acknowledged one. */
    void check(Set<Long> marks) {
        assertThat(shown).isNotEmpty();
        for (Sent commit : sent) {
            assertThat(marks.contains(commit.id) ? commit.isRefused : commit.position > 0)
                    .as("commit %d was answered falsely", commit.id)
                    .isFalse();
        }
        List<Optional<String>> faults = new ArrayList<>();
        boolean isExplained = histories("a", marks)
                .flatMap(a -> histories("b", marks).map(b -> firstWrongAnswer(a, b)))
                .anyMatch(fault -> faults.add(fault) && fault.isEmpty());
        assertThat(isExplained)
                .as(() -> "no order of %d explains the answers: %s"
                        .formatted(faults.size(), faults.stream().limit(2).toList()))
                .isTrue();
    }

    private Optional<String> firstWrongAnswer(NavigableMap<Long, Tables> a, NavigableMap<Long, Tables> b) {
        for (Map.Entry<Version, Map<List<Long>, Long>> answer : shown.entrySet()) {
            Version version = answer.getKey();
            Map<List<Long>, Long> right = version.kind().over(at(a, "a", version), at(b, "b", version));
            if (!right.equals(answer.getValue())) {
                return Optional.of(answer + " should be " + right);
            }
        }
        return Optional.empty();
    }

    private static Tables at(NavigableMap<Long, Tables> history, String source, Version version) {
        Frontier frontier = version.frontier();
        Tables tables = history.floorEntry(frontier.has(source) ? frontier.position(source) : 0)
                .getValue();
        return new Tables(tables.cargo(), tables.tags(), version.nowMicros());
    }

    /** The source's tables by position, for each order that agrees with what clients were told. */
    private Stream<NavigableMap<Long, Tables>> histories(String source, Set<Long> marks) {
        NavigableMap<Long, Sent> known = new TreeMap<>();
        List<Sent> unknown = new ArrayList<>();
        for (Sent commit : sent) {
            if (commit.source.equals(source) && commit.position > 0) {
                assertThat(known.put(commit.position, commit)).isNull();
            } else if (commit.source.equals(source) && marks.contains(commit.id)) {
                unknown.add(commit);
            }
        }
        return orders(source, known, unknown).map(CargoRecord::replay);
    }

    private Stream<NavigableMap<Long, Sent>> orders(String source, NavigableMap<Long, Sent> placed, List<Sent> left) {
        if (left.isEmpty()) {
            return Stream.of(placed);
        }
        // The last one sent has the fewest positions to choose from.
        Sent last = left.getLast();
        return LongStream.rangeClosed(Math.max(last.after, start.position(source)) + 1, acknowledged.position(source))
                .filter(position -> !placed.containsKey(position))
                .boxed()
                .flatMap(position -> {
                    NavigableMap<Long, Sent> more = new TreeMap<>(placed);
                    more.put(position, last);
                    return orders(source, more, left.subList(0, left.size() - 1));
                });
    }

    private static NavigableMap<Long, Tables> replay(NavigableMap<Long, Sent> commits) {
        NavigableMap<Long, Row> cargo = new TreeMap<>();
        NavigableMap<Long, Row> tags = new TreeMap<>();
        NavigableMap<Long, Tables> history = new TreeMap<>(Map.of(0L, new Tables(List.of(), List.of(), 0)));
        commits.forEach((position, commit) -> {
            commit.edits.forEach(edit -> edit.applyTo(edit.table().equals("tags") ? tags : cargo));
            history.put(position, new Tables(List.copyOf(cargo.values()), List.copyOf(tags.values()), 0));
        });
        return history;
    }
}
