package io.freshet.catalog;

import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Sorts drafts into the sets that must take their names together. */
final class Switches {
    private Switches() {}

    static List<List<ViewDef>> of(ViewNames named, ViewNames drafts, List<Replacements.Request> requests) {
        Map<Long, Long> batches = new HashMap<>();
        requests.forEach(request -> batches.putIfAbsent(request.view().relation(), request.batch()));
        Map<Long, Long> firstOfBatch = new HashMap<>();
        // Each draft points toward the one that stands for its set.
        Map<Long, Long> parents = new HashMap<>();
        drafts.all().forEach(draft -> parents.put(draft.id(), draft.id()));
        for (ViewDef draft : drafts.all()) {
            Set<Long> linked = draft.plan().scannedIds();
            // Or the definition that it replaces would go on over an input that has been retired.
            for (Plan.ViewScan scan : named.require(draft.scan()).plan().find(Plan.ViewScan.class)) {
                Optional.ofNullable(drafts.ofRelation(scan.relation())).ifPresent(input -> linked.add(input.id()));
            }
            Long batch = batches.get(draft.relation());
            if (batch != null) {
                linked.add(firstOfBatch.computeIfAbsent(batch, _ -> draft.id()));
            }
            linked.stream()
                    .filter(parents::containsKey)
                    .forEach(other -> parents.put(root(parents, draft.id()), root(parents, other)));
        }
        Map<Long, List<ViewDef>> switches = new LinkedHashMap<>();
        drafts.all()
                .forEach(draft -> switches.computeIfAbsent(root(parents, draft.id()), _ -> new ArrayList<>())
                        .add(draft));
        return List.copyOf(switches.values());
    }

    private static long root(Map<Long, Long> parents, long id) {
        long root = id;
        for (long parent = parents.getOrDefault(root, root);
                parent != root;
                parent = parents.getOrDefault(root, root)) {
            parents.put(root, parents.getOrDefault(parent, parent));
            root = parent;
        }
        return root;
    }
}
