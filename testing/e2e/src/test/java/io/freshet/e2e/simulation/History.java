package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.core.Frontier;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowReader;
import io.freshet.e2e.simulation.ViewKind.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** What clients sent and were shown, and the check of that record against the promises. */
final class History {
    /** A source that skips goes on at the time in microseconds, which no count of commits comes near. */
    private static final long LEAST_SKIPPED_TO = 1L << 40;

    private record Shown(ViewKind kind, Frontier frontier, Map<List<Long>, Long> rows) {}

    private final List<Commit> commits = new ArrayList<>();
    private final List<Shown> shown = new ArrayList<>();
    private final Map<Long, Frontier> furthestShown = new HashMap<>();
    private final Set<String> maySkip = new HashSet<>();
    private Frontier acknowledged = Frontier.EMPTY;
    private long events;

    /** Adds the batches' rows to a multiset. */
    static Map<List<Long>, Long> accumulate(Map<List<Long>, Long> rows, List<RowBatch> batches) {
        RowReader reader = new RowReader();
        for (RowBatch batch : batches) {
            for (RowBatch.Cursor entry = batch.cursor(); entry.next(); ) {
                reader.wrap(entry);
                List<Long> row = IntStream.range(0, reader.columns())
                        .mapToObj(reader::word)
                        .toList();
                rows.merge(row, entry.diff(), (had, diff) -> had + diff == 0 ? null : had + diff);
            }
        }
        return rows;
    }

    Commit send(String source) {
        commits.add(new Commit(source, commits.size() + 1L, ++events));
        return commits.getLast();
    }

    void acknowledge(Commit commit, long position) {
        commit.acknowledged = ++events;
        commit.position = position;
        acknowledged = acknowledged.join(Frontier.of(commit.source, position));
    }

    /** Most of the source's voters have come back empty, so it may go on at fresh positions, once. It may still lose nothing. */
    void allowSkip(String source) {
        maySkip.add(source);
    }

    /** The last acknowledged position of each source. */
    Frontier acknowledged() {
        return acknowledged;
    }

    /** The furthest frontier of the view that any client has been shown. */
    Frontier furthestShown(long view) {
        return furthestShown.getOrDefault(view, Frontier.EMPTY);
    }

    /** Records an answer, and checks promise 4: it is no older than {@code floor}. */
    void show(long view, ViewKind kind, Frontier floor, Frontier frontier, Map<List<Long>, Long> rows) {
        assertThat(frontier.sources()).as("the sources of %s", kind).isEqualTo(kind.sources());
        assertThat(frontier.covers(floor))
                .as("%s was shown at %s after %s", kind, frontier, floor)
                .isTrue();
        furthestShown.merge(view, frontier, Frontier::join);
        shown.add(new Shown(kind, frontier, Map.copyOf(rows)));
    }

    /** Checks promises 1 to 3 against each source's ledger: the ids of its commits, in order. */
    void check(Map<String, List<Long>> ledgers) {
        Map<String, SourceHistory> sources = new TreeMap<>();
        ledgers.forEach((source, ids) -> sources.put(source, new SourceHistory(source, ids)));
        assertThat(shown).isNotEmpty();
        checkThatFrontiersAreOrdered();
        for (Shown answer : shown) {
            Frontier frontier = answer.frontier();
            long lastSent = 0;
            long firstLeftOut = Long.MAX_VALUE;
            for (String source : frontier.sources()) {
                int position = sources.get(source).countAt(frontier.position(source));
                lastSent = Math.max(lastSent, sources.get(source).lastSentUpTo[position]);
                firstLeftOut = Math.min(firstLeftOut, sources.get(source).firstAcknowledgedAfter[position]);
            }
            assertThat(lastSent).as("%s was never real", frontier).isLessThan(firstLeftOut);
            assertThat(answer.rows())
                    .as("%s at %s", answer.kind(), frontier)
                    .isEqualTo(answer.kind()
                            .over(
                                    sources.get("a").at(frontier),
                                    sources.get("b").at(frontier)));
        }
    }

    private void checkThatFrontiersAreOrdered() {
        List<Frontier> frontiers = shown.stream()
                .map(Shown::frontier)
                .filter(frontier -> frontier.has("a") && frontier.has("b"))
                .sorted(Comparator.comparingLong(frontier -> frontier.position("a") + frontier.position("b")))
                .toList();
        for (int i = 1; i < frontiers.size(); i++) {
            assertThat(frontiers.get(i).covers(frontiers.get(i - 1)))
                    .as("%s and %s are ordered", frontiers.get(i - 1), frontiers.get(i))
                    .isTrue();
        }
    }

    /** A source's table at each position, once its ledger is known to agree with what clients were told. */
    private final class SourceHistory {
        private final String source;
        private final List<List<Row>> tables = new ArrayList<>(List.of(List.of()));
        private final long[] lastSentUpTo;
        private final long[] firstAcknowledgedAfter;

        /** How many positions it has skipped, and between which counts of commits. Those that nobody was told of may be on either side. */
        private long skipped;

        private long leastBeforeSkip;
        private long mostBeforeSkip = Long.MAX_VALUE;

        SourceHistory(String source, List<Long> ledger) {
            this.source = source;
            // The first position made the ledger itself.
            List<Commit> byPosition = new ArrayList<>(List.of(new Commit(source, 0, 0)));
            tables.add(List.of());
            for (long id : ledger) {
                byPosition.add(commits.get((int) id - 1));
                tables.add(byPosition.getLast().applyTo(tables.getLast()));
            }
            assertThat(byPosition)
                    .doesNotHaveDuplicates()
                    .allMatch(commit -> commit.source.equals(source) && !commit.refused);
            if (maySkip.contains(source)) {
                findSkip(byPosition);
            }
            for (Commit commit : commits) {
                if (commit.source.equals(source) && commit.position > 0) {
                    long count = byPosition.indexOf(commit) + 1L;
                    assertThat(count > mostBeforeSkip ? count + skipped : count)
                            .as("the position in %s of commit %d", source, commit.id)
                            .isEqualTo(commit.position);
                }
            }
            int head = byPosition.size();
            lastSentUpTo = new long[head + 1];
            firstAcknowledgedAfter = new long[head + 1];
            firstAcknowledgedAfter[head] = Long.MAX_VALUE;
            for (int i = 0; i < head; i++) {
                lastSentUpTo[i + 1] = Math.max(lastSentUpTo[i], byPosition.get(i).sent);
                firstAcknowledgedAfter[head - i - 1] =
                        Math.min(firstAcknowledgedAfter[head - i], byPosition.get(head - i - 1).acknowledged);
            }
        }

        private void findSkip(List<Commit> byPosition) {
            for (int count = 1; count <= byPosition.size() && skipped == 0; count++) {
                long position = byPosition.get(count - 1).position;
                if (position >= LEAST_SKIPPED_TO) {
                    skipped = position - count;
                    mostBeforeSkip = count - 1L;
                } else if (position > 0) {
                    leastBeforeSkip = count;
                }
            }
        }

        /** How many commits there are up to a position. */
        int countAt(long position) {
            boolean isAfterSkip = skipped > 0 && position >= LEAST_SKIPPED_TO;
            assertThat(isAfterSkip ? position - skipped >= leastBeforeSkip : position <= mostBeforeSkip)
                    .as("%s has not skipped position %d", source, position)
                    .isTrue();
            return Math.toIntExact(isAfterSkip ? position - skipped : position);
        }

        List<Row> at(Frontier frontier) {
            return frontier.has(source) ? tables.get(countAt(frontier.position(source))) : List.of();
        }
    }
}
