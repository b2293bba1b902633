package io.freshet.controller.placement;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Which views belong in one group. Those that are linked by common tables share work. Others would only share their fate: a big step, a
 * breakage, a fill. But each group costs something at every moment, so views over small tables, whose fate is mild, are put together.
 */
final class Affinity {
    /** Tables with fewer rows between them are filled within a step or two. */
    private static final long SMALL_ROWS = 200_000;

    /** Tables with less than this part of their sources' rows count as small too, which bounds the groups. */
    private static final int MOST_APART = 32;

    /** Groups are merged as small only at this part of the size at which they would be split. */
    private static final int MERGE_MARGIN = 2;

    /** The key of the part that has the views over small tables. No table has this id. */
    private static final long SMALL = -1;

    /** By view, the tables that it reads at any depth. */
    private final Map<Long, Set<Long>> tables = new HashMap<>();

    /** The views of these units, which are never divided, dealt into groups. All are over the same sources. */
    List<List<Long>> parts(List<List<Long>> units, Situation situation) {
        return deal(units, unit -> unit, situation, 1).stream()
                .map(part -> part.stream().flatMap(List::stream).toList())
                .toList();
    }

    /** These groups in sets, within which any merge would last. */
    List<List<Group>> mergeable(List<Group> groups, Situation situation) {
        return deal(groups, Group::views, situation, MERGE_MARGIN);
    }

    /** Frees what it knows of dropped views, once they are many. */
    void forgetOthers(Catalog catalog) {
        if (tables.size() > 2 * catalog.views().size()) {
            tables.keySet().removeIf(view -> catalog.view(view).isEmpty());
        }
    }

    private <T> List<List<T>> deal(List<T> units, Function<T, List<Long>> viewsOf, Situation situation, int margin) {
        if (units.size() < 2) {
            return List.of(units);
        }
        FollowedTables reader = new FollowedTables(situation.catalog());
        Links links = new Links();
        List<Long> anchors = new ArrayList<>();
        for (T unit : units) {
            List<Long> read = viewsOf.apply(unit).stream()
                    .flatMap(view -> tablesOf(view, reader).stream())
                    .toList();
            read.forEach(table -> links.join(table, read.getFirst()));
            anchors.add(read.isEmpty() ? SMALL : read.getFirst());
        }
        Map<Long, Long> rows = new HashMap<>();
        links.tables()
                .forEach(table ->
                        rows.merge(links.rootOf(table), situation.tableRows().getOrDefault(table, 0L), Long::sum));
        long least =
                Math.max(SMALL_ROWS, rowsOfSources(viewsOf.apply(units.getFirst()), situation) / MOST_APART) / margin;
        Map<Long, List<T>> parts = new LinkedHashMap<>();
        for (int unit = 0; unit < units.size(); unit++) {
            long root = links.rootOf(anchors.get(unit));
            parts.computeIfAbsent(rows.getOrDefault(root, 0L) < least ? SMALL : root, _ -> new ArrayList<>())
                    .add(units.get(unit));
        }
        return List.copyOf(parts.values());
    }

    private static long rowsOfSources(List<Long> views, Situation situation) {
        List<String> sources = views.stream()
                .flatMap(view -> situation.catalog().view(view).stream())
                .findFirst()
                .map(ViewDef::sources)
                .orElse(List.of());
        return situation.catalog().tables().stream()
                .filter(table -> sources.contains(table.source()))
                .mapToLong(table -> situation.tableRows().getOrDefault(table.id(), 0L))
                .sum();
    }

    private Set<Long> tablesOf(long view, FollowedTables reader) {
        return tables.computeIfAbsent(
                view,
                _ -> reader.catalog().view(view).stream()
                        .flatMap(found -> reader.tablesOf(found).stream())
                        .map(TableDef::id)
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    /** Sets of tables, each known by one of its members. */
    private static final class Links {
        private final Map<Long, Long> parents = new HashMap<>();

        List<Long> tables() {
            return List.copyOf(parents.keySet());
        }

        void join(long table, long other) {
            parents.put(rootOf(table), rootOf(other));
        }

        long rootOf(long table) {
            long root = table;
            while (parents.getOrDefault(root, root) != root) {
                root = parents.getOrDefault(root, root);
            }
            parents.replace(table, root);
            return root;
        }
    }
}
