package io.freshet.e2e.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.sql.Sql;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.SystemObjects;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;

/**
 * A view that is replaced again and again, a view that depends on it, and the record of what clients saw of them. Each
 * definition puts its number in every row, and has a marker row, so any answer tells which one it came from.
 */
final class Generations {
    static final List<String> NAMES = List.of("changing", "dependent");

    private static final List<ViewKind> KINDS = List.of(ViewKind.COPY, ViewKind.COPY, ViewKind.PAIRS, ViewKind.TOTALS);
    private static final long MARKER = -1;

    private final Scenario scenario;
    private final Map<Long, LongSummaryStatistics> momentsShown = new TreeMap<>();
    private final Map<String, Frontier> furthest = new HashMap<>();
    private long lastGeneration;
    private long lastId = 1L << 40;

    /** How many times a subscriber was taken from one definition to another. */
    int handovers;

    Generations(Scenario scenario) {
        this.scenario = scenario;
    }

    /** The next definition. One over {@code a.t} takes its number from a column that is added for it. */
    List<CatalogChange> next(Catalog catalog) {
        long generation = ++lastGeneration;
        String marker = " UNION ALL SELECT %d, 0, 0, %d".formatted(MARKER, generation);
        String replace = "CREATE OR REPLACE MATERIALIZED VIEW changing (x, y, z, generation) AS ";
        ViewKind kind = kindOf(generation);
        if (kind == ViewKind.COPY) {
            return bind(
                    catalog,
                    "ALTER TABLE a.t ADD COLUMN g%d bigint DEFAULT %<d".formatted(generation),
                    replace + "SELECT id, k, v, g" + generation + " FROM a.t" + marker);
        }
        String zero = kind == ViewKind.PAIRS ? "0::bigint, " : "";
        return bind(
                catalog, replace + "SELECT *, " + zero + generation + "::bigint FROM (" + kind.query + ") q" + marker);
    }

    List<CatalogChange> bind(Catalog catalog, String... statements) {
        List<CatalogChange> changes = new ArrayList<>();
        for (String sql : statements) {
            Environment environment = new Environment(catalog.apply(changes), SystemObjects.NONE, () -> ++lastId);
            changes.addAll(((Bound.Define) Sql.bind(Sql.parse(sql).getFirst(), environment, List.of())
                            .statement())
                    .changes());
        }
        return changes;
    }

    Frontier furthestShown(String name) {
        return furthest.getOrDefault(name, Frontier.EMPTY);
    }

    /** Records an answer, which must be wholly of one generation, and returns that. */
    long show(String name, Frontier floor, Moment moment, Map<List<Long>, Long> rows) {
        List<Long> generations =
                rows.keySet().stream().map(List::getLast).distinct().toList();
        assertThat(generations).as("the generations in %s at %s", name, moment).hasSize(1);
        long generation = generations.getFirst();
        assertThat(rows).containsEntry(List.of(MARKER, 0L, 0L, generation), 1L);
        ViewKind kind = kindOf(generation);
        Map<List<Long>, Long> own = new HashMap<>();
        rows.forEach((row, copies) -> own.put(row.subList(0, kind == ViewKind.PAIRS ? 2 : 3), copies));
        own.keySet().removeIf(row -> row.getFirst() == MARKER);
        scenario.history.show(-generation, kind, floor, moment.frontier(), own);
        furthest.merge(name, moment.frontier(), Frontier::join);
        momentsShown
                .computeIfAbsent(generation, _ -> new LongSummaryStatistics())
                .accept(moment.seq());
        return generation;
    }

    int generationsShown() {
        return momentsShown.size();
    }

    /** Each generation has a stretch of the log of moments to itself, in both views and for every client. */
    void checkThatEachSwitchWasAtOneMoment() {
        List<LongSummaryStatistics> stretches = momentsShown.values().stream()
                .sorted(Comparator.comparingLong(LongSummaryStatistics::getMin))
                .toList();
        for (int i = 1; i < stretches.size(); i++) {
            assertThat(stretches.get(i).getMin())
                    .as("%s", momentsShown)
                    .isGreaterThan(stretches.get(i - 1).getMax());
        }
    }

    private static ViewKind kindOf(long generation) {
        return KINDS.get((int) (generation % KINDS.size()));
    }
}
