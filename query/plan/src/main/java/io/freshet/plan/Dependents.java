package io.freshet.plan;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Follows what uses what, through present and coming definitions. */
public final class Dependents {
    private Dependents() {}

    /** The views and functions that use a view, at any depth. */
    public static Set<Long> of(long relation, Catalog catalog) {
        Set<Long> found = new LinkedHashSet<>(List.of(relation));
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
        found.remove(relation);
        return found;
    }
}
