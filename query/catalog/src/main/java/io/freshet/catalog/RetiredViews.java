package io.freshet.catalog;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The definitions that have been replaced and are still computed, each after those that it reads. It is mutable. */
final class RetiredViews {
    private final LinkedHashMap<Long, ViewDef> byId = new LinkedHashMap<>();

    /** Made when one is first forgotten. It may list some that have gone since. */
    private @Nullable Links links;

    private record Links(Map<Long, List<Long>> readers, Map<Long, List<Long>> ofRelation) {}

    void addLast(ViewDef view) {
        byId.put(view.id(), view);
    }

    List<ViewDef> all() {
        return List.copyOf(byId.values());
    }

    @Nullable
    ViewDef withId(long id) {
        return byId.get(id);
    }

    /** Puts these at the front, since those that were retired earlier may read them. */
    void add(List<ViewDef> views) {
        views.reversed().forEach(view -> byId.putFirst(view.id(), view));
        links = null;
    }

    /** Forgets the definition with this id, if it is here, and all that read it at any depth. */
    void forgetWithReaders(long id) {
        Map<Long, List<Long>> readers = links().readers();
        Deque<Long> gone = new ArrayDeque<>(List.of(id));
        while (!gone.isEmpty()) {
            long next = gone.remove();
            byId.remove(next);
            gone.addAll(readers.getOrDefault(next, List.of()));
            readers.remove(next);
        }
    }

    void rename(long relation, QualifiedName name) {
        byId.replaceAll((_, view) -> view.relation() == relation ? view.renamed(name) : view);
    }

    void forgetRelation(long relation) {
        links().ofRelation().getOrDefault(relation, List.of()).forEach(this::forgetWithReaders);
    }

    private Links links() {
        if (links == null) {
            links = new Links(new HashMap<>(), new HashMap<>());
            for (ViewDef view : byId.values()) {
                links.ofRelation()
                        .computeIfAbsent(view.relation(), _ -> new ArrayList<>())
                        .add(view.id());
                for (long input : view.plan().scannedIds()) {
                    links.readers()
                            .computeIfAbsent(input, _ -> new ArrayList<>())
                            .add(view.id());
                }
            }
        }
        return links;
    }
}
