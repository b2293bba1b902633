package io.freshet.gateway.console;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.gateway.auth.User;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** What a view reads, down to the sources. An input that the user may not read gives way to its sources. */
final class InputGraph {
    enum Kind {
        SOURCE,
        TABLE,
        VIEW
    }

    /** @param inputs places in the list, all before its own */
    record Vertex(Kind kind, String name, Set<Integer> inputs) {}

    private final Catalog catalog;
    private final User user;
    private final List<Vertex> vertices = new ArrayList<>();
    private final Map<Vertex, Integer> places = new HashMap<>();
    private final Map<Long, Integer> viewPlaces = new HashMap<>();

    private InputGraph(Catalog catalog, User user) {
        this.catalog = catalog;
        this.user = user;
    }

    /** The view itself comes last. */
    static List<Vertex> of(ViewDef view, Catalog catalog, User user) {
        InputGraph graph = new InputGraph(catalog, user);
        graph.addView(view);
        return graph.vertices;
    }

    private int addView(ViewDef view) {
        Integer known = viewPlaces.get(view.id());
        if (known != null) {
            return known;
        }
        Set<Integer> inputs = new TreeSet<>();
        for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
            inputs.add(addTable(scan.table()));
        }
        for (Plan.ViewScan scan : view.plan().find(Plan.ViewScan.class)) {
            catalog.view(scan.viewId()).ifPresent(input -> {
                if (user.mayRead(catalog, input.id())) {
                    inputs.add(addView(input));
                } else {
                    input.sources().forEach(source -> inputs.add(addSource(source)));
                }
            });
        }
        if (view.sources().contains(Frontier.TIME)) {
            inputs.add(addSource(Frontier.TIME));
        }
        int place = add(new Vertex(Kind.VIEW, view.name(), inputs));
        viewPlaces.put(view.id(), place);
        return place;
    }

    private int addTable(TableDef table) {
        int source = addSource(table.source());
        return user.mayRead(catalog, table.id()) ? add(new Vertex(Kind.TABLE, table.name(), Set.of(source))) : source;
    }

    private int addSource(String name) {
        return add(new Vertex(Kind.SOURCE, name, Set.of()));
    }

    private int add(Vertex vertex) {
        return places.computeIfAbsent(vertex, _ -> {
            vertices.add(vertex);
            return vertices.size() - 1;
        });
    }
}
