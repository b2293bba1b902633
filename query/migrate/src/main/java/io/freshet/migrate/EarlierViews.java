package io.freshet.migrate;

import io.freshet.catalog.ViewDef;
import io.freshet.plan.Plan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** One definition for each of some views, in the order in which they came. */
final class EarlierViews {
    private final Map<Long, ViewDef> byRelation = new LinkedHashMap<>();

    List<ViewDef> all() {
        return List.copyOf(byRelation.values());
    }

    Optional<ViewDef> ofRelation(long relation) {
        return Optional.ofNullable(byRelation.get(relation));
    }

    Optional<ViewDef> named(String name) {
        return byRelation.values().stream()
                .filter(view -> view.name().equals(name))
                .findFirst();
    }

    boolean hasId(long id) {
        return byRelation.values().stream().anyMatch(view -> view.id() == id);
    }

    ViewDef require(long relation) {
        return ofRelation(relation).orElseThrow(Release::refusal);
    }

    ViewDef require(Plan.ViewScan scan) {
        return require(scan.relation());
    }

    /** Adds a definition at the end, in place of any other of its view. */
    void put(ViewDef view) {
        remove(view.relation());
        byRelation.put(view.relation(), view);
    }

    void remove(long relation) {
        byRelation.remove(relation);
    }
}
