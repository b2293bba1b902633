package io.freshet.plan;

import java.util.LinkedHashSet;
import java.util.Set;

/** Follows what uses what, through present and coming definitions. */
public final class Dependents {
    private Dependents() {}

    /** The views and functions that use a view, at any depth. */
    public static Set<Long> of(long relation, Catalog catalog) {
        return of(Set.of(relation), catalog);
    }

    /** Those that use any of these, apart from these. */
    static Set<Long> of(Set<Long> relations, Catalog catalog) {
        Set<Long> found = new LinkedHashSet<>(relations);
        for (int known = 0; known < found.size(); ) {
            known = found.size();
            catalog.definitions()
                    .filter(view -> view.words().inlined().anyMatch(found::contains)
                            || view.meanings().stream().anyMatch(input -> found.contains(input.relation())))
                    .forEach(view -> found.add(view.relation()));
            catalog.inlined().stream()
                    .filter(each -> each.query().inputs().anyMatch(found::contains))
                    .forEach(each -> found.add(each.id()));
        }
        found.removeAll(relations);
        return found;
    }

    /** The same, and the sinks of the view and of those. */
    static Set<Long> withSinks(long relation, Catalog catalog) {
        Set<Long> found = of(relation, catalog);
        for (SinkDef sink : catalog.sinks()) {
            if (sink.relation() == relation || found.contains(sink.relation())) {
                found.add(sink.id());
            }
        }
        return found;
    }
}
