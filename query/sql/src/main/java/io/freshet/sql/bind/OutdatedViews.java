package io.freshet.sql.bind;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.FollowedTables;
import io.freshet.catalog.Reference;
import io.freshet.catalog.ViewDef;
import io.freshet.plan.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the views that another dialect or an earlier cluster version planned, and those that see all the columns of a table, or name an enum, that has changed. */
public final class OutdatedViews {
    private OutdatedViews() {}

    /**
     * Those that are not being replaced, in sets that must be planned together. Views of another dialect that read each
     * other are one set, inputs first, so that each is filled once and over new inputs. Any other view is alone.
     */
    public static List<List<ViewDef>> in(Catalog catalog, int clusterVersion) {
        List<List<ViewDef>> sets = new ArrayList<>();
        KnownEnums enums = new KnownEnums(catalog);
        Set<Long> editions = editionsIn(catalog);
        QuotedBodies bodies = new QuotedBodies(catalog);
        catalog.views().stream()
                .filter(ViewDef::isOfThisDialect)
                .filter(view -> view.version() < clusterVersion
                        || (view.failure() == null
                                && (new FollowedTables(catalog).usesAlteredRows(view.plan())
                                        || bodies.readAlteredTable(view)
                                        || holdsReplacedQueries(view, editions)
                                        || readsRetired(view, catalog)
                                        || enums.hasChangedCast(view))))
                .forEach(view -> sets.add(List.of(view)));
        sets.addAll(connect(
                catalog.views().stream().filter(view -> !view.isOfThisDialect()).toList()));
        sets.removeIf(set -> set.stream()
                .anyMatch(view -> catalog.replacements().draftOf(view).isPresent()));
        return sets;
    }

    static Set<Long> editionsIn(Catalog catalog) {
        return catalog.inlined().stream().map(each -> each.query().edition()).collect(Collectors.toSet());
    }

    /** A replacement of a plain view or function takes its users along, but that may be given up, and another may have raced it. */
    static boolean holdsReplacedQueries(ViewDef view, Set<Long> editions) {
        return !editions.containsAll(view.words().editions());
    }

    /** Whether its text uses this plain view or function, or one that does, at any depth. */
    static boolean inlines(ViewDef view, long inlined, Catalog catalog) {
        Set<Long> seen = new HashSet<>();
        Deque<Long> reached = view.words().inlined().collect(Collectors.toCollection(ArrayDeque::new));
        while (!reached.isEmpty()) {
            catalog.inlined(reached.pop())
                    .filter(each -> seen.add(each.id()))
                    .ifPresent(each -> each.query().wording().inlined().forEach(reached::push));
        }
        return seen.contains(inlined);
    }

    /** Earlier releases could switch a view's input without it, while it was being replaced itself. */
    static boolean readsRetired(ViewDef view, Catalog catalog) {
        return view.plan().find(Plan.ViewScan.class).stream()
                .anyMatch(scan -> catalog.viewOfRelation(scan.relation())
                        .filter(input -> input.id() != scan.viewId())
                        .isPresent());
    }

    private static Collection<List<ViewDef>> connect(List<ViewDef> views) {
        Map<Long, Set<Long>> neighbours = new HashMap<>();
        views.forEach(view -> neighbours.put(view.relation(), new HashSet<>()));
        for (ViewDef view : views) {
            for (Reference input : view.meanings()) {
                Set<Long> ofInput = neighbours.get(input.relation());
                if (ofInput != null) {
                    ofInput.add(view.relation());
                    neighbours
                            .computeIfAbsent(view.relation(), _ -> new HashSet<>())
                            .add(input.relation());
                }
            }
        }
        Map<Long, Long> firstOfSet = new HashMap<>();
        for (ViewDef view : views) {
            Deque<Long> reached = new ArrayDeque<>(List.of(view.relation()));
            while (!reached.isEmpty()) {
                Long relation = reached.pop();
                if (firstOfSet.putIfAbsent(relation, view.relation()) == null) {
                    reached.addAll(neighbours.getOrDefault(relation, Set.of()));
                }
            }
        }
        return views.stream()
                .collect(Collectors.groupingBy(
                        view -> firstOfSet.getOrDefault(view.relation(), view.relation()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values();
    }
}
