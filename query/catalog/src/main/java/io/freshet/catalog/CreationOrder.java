package io.freshet.catalog;

import io.freshet.plan.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Puts views of both kinds and functions in an order in which they can be made. */
public final class CreationOrder {
    private CreationOrder() {}

    /** Their ids, each after those that it uses. A chain may be too deep for recursion. */
    public static List<Long> of(Catalog catalog) {
        Map<Long, List<Long>> unvisited = new LinkedHashMap<>();
        catalog.views().forEach(view -> unvisited.put(view.relation(), inputsOf(view, catalog)));
        catalog.inlined()
                .forEach(each -> unvisited.put(each.id(), each.query().inputs().toList()));
        List<Long> order = new ArrayList<>();
        Deque<Long> path = new ArrayDeque<>();
        Deque<Iterator<Long>> inputs =
                new ArrayDeque<>(List.of(List.copyOf(unvisited.keySet()).iterator()));
        while (inputs.element().hasNext() || !path.isEmpty()) {
            if (!inputs.element().hasNext()) {
                inputs.pop();
                order.add(path.pop());
                continue;
            }
            long next = inputs.element().next();
            List<Long> own = unvisited.remove(next);
            if (own != null) {
                path.push(next);
                inputs.push(own.iterator());
            }
        }
        return order;
    }

    /** Its text may name views that its plan doesn't read, as in a WITH query that nothing uses. Those may have come to read it. */
    private static List<Long> inputsOf(ViewDef view, Catalog catalog) {
        List<Long> inputs = Stream.concat(
                        view.words().inlined(),
                        view.plan().find(Plan.ViewScan.class).stream().map(Plan.ViewScan::relation))
                .toList();
        List<Reference> meanings = view.meanings();
        Stream<Long> unread = view.words().mentions().stream()
                .filter(mention -> mention.use().isOfRelation())
                .flatMap(mention -> meanings.stream()
                        .filter(input -> input.isCalled(mention.meant()))
                        .findFirst()
                        .map(Reference::relation)
                        .or(() -> catalog.relationNamed(mention.meant()))
                        .stream())
                .filter(id -> !inputs.contains(id)
                        && catalog.tableOfRelation(id).isEmpty()
                        && !Dependents.of(view.relation(), catalog).contains(id));
        return Stream.concat(inputs.stream(), unread).toList();
    }

    /**
     * The changes that make them and their schemas in a {@link Restoration}, once that has the tables. Workers need each materialized view after
     * those that it reads. Nothing reads the others yet, and their texts may even name each other in a circle.
     */
    public static List<CatalogChange> changesFor(Catalog catalog) {
        List<CatalogChange> changes = new ArrayList<>();
        catalog.madeSchemas.values().forEach(schema -> changes.add(new CatalogChange.CreateSchema(schema)));
        catalog.inlined().forEach(definition -> changes.add(new CatalogChange.DefineInlined(definition)));
        catalog.views()
                .forEach(view -> changes.add(new CatalogChange.CreateView(
                        view.afresh().of(view.relation(), view.name(), view.qualifiedName()))));
        return changes;
    }
}
