package io.freshet.worker;

import io.freshet.catalog.ViewDef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** The views that a run has been told to give up, and what its others still read. None of them ever comes back. */
final class DroppedViews {
    private final List<Long> views;
    private final Map<Long, Set<Long>> scannedBy;
    private final Set<Long> dropped = new TreeSet<>();

    /** The definitions are those of the views, and of all that they read. */
    DroppedViews(List<Long> views, List<ViewDef> definitions) {
        this.views = views;
        this.scannedBy = definitions.stream()
                .collect(Collectors.toMap(ViewDef::id, view -> view.plan().scannedIds()));
    }

    /** Returns whether any of them is news. */
    boolean addAll(List<Long> more) {
        return dropped.addAll(more);
    }

    List<Long> all() {
        return List.copyOf(dropped);
    }

    /** The ids of the tables and views that the other views read, at any depth. */
    Set<Long> stillRead() {
        Set<Long> read = new HashSet<>();
        Deque<Long> open = new ArrayDeque<>(views);
        open.removeAll(dropped);
        while (!open.isEmpty()) {
            long id = open.pop();
            if (read.add(id)) {
                open.addAll(scannedBy.getOrDefault(id, Set.of()));
            }
        }
        return read;
    }
}
