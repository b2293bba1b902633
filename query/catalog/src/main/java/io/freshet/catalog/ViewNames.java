package io.freshet.catalog;

import io.freshet.plan.Plan;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The definitions that the views' names stand for, each after those that it reads. It is mutable. */
final class ViewNames {
    private final Map<Long, ViewDef> byId = new LinkedHashMap<>();
    private final Map<Long, ViewDef> byRelation = new HashMap<>();
    private final Map<String, ViewDef> byName = new HashMap<>();

    /** By the id of what they scan. Only a drop needs it, so it is made for the first. */
    private @Nullable Map<Long, Map<Long, ViewDef>> readers;

    ViewNames(Collection<ViewDef> views) {
        views.forEach(this::put);
    }

    Collection<ViewDef> all() {
        return Collections.unmodifiableCollection(byId.values());
    }

    @Nullable
    ViewDef withId(long id) {
        return byId.get(id);
    }

    @Nullable
    ViewDef ofRelation(long relation) {
        return byRelation.get(relation);
    }

    @Nullable
    ViewDef named(String name) {
        return byName.get(name);
    }

    /** The definition that a scan's view has here. */
    ViewDef require(Plan.ViewScan scan) {
        ViewDef view = ofRelation(scan.relation());
        if (view == null) {
            throw CatalogEdit.missing(scan.name());
        }
        return view;
    }

    /** It keeps its place. */
    void rename(long relation, QualifiedName name) {
        ViewDef old = ofRelation(relation);
        if (old != null) {
            byName.remove(old.name());
            index(old.renamed(name));
        }
    }

    /** The definitions that scan the table or view with this id, oldest first. Only a catalog's editor may ask. */
    Collection<ViewDef> readersOf(long id) {
        Map<Long, Map<Long, ViewDef>> known = readers;
        if (known == null) {
            known = new HashMap<>();
            readers = known;
            byId.values().forEach(this::addReader);
        }
        return known.getOrDefault(id, Map.of()).values();
    }

    /** Adds a definition at the end, in place of any other of its relation. */
    void put(ViewDef view) {
        remove(view.relation());
        index(view);
    }

    /** Puts a definition in the place of the one that has its id and name. */
    void update(ViewDef view) {
        index(view);
    }

    private void index(ViewDef view) {
        byId.put(view.id(), view);
        byRelation.put(view.relation(), view);
        byName.put(view.name(), view);
        addReader(view);
    }

    void remove(long relation) {
        ViewDef view = byRelation.remove(relation);
        if (view != null) {
            byId.remove(view.id());
            byName.remove(view.name());
            if (readers != null) {
                for (long input : view.plan().scannedIds()) {
                    readers.getOrDefault(input, new HashMap<>()).remove(view.id());
                }
            }
        }
    }

    private void addReader(ViewDef view) {
        if (readers != null) {
            for (long input : view.plan().scannedIds()) {
                readers.computeIfAbsent(input, _ -> new LinkedHashMap<>()).put(view.id(), view);
            }
        }
    }
}
