package io.freshet.catalog;

import io.freshet.catalog.Replacements.Request;
import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lets one transaction at a time have a say in a switch. Its requests, from when they are logged until they end, lock their views and
 * all that read those, as they are or as they will be. A transaction that needs any of the same views waits.
 *
 * <p>Two things wait for no lock. Naming a view overtakes the request for that very view, so that a replacement can be mended or given
 * up. And what no statement asks for, a renewal or a change upstream, takes none: it goes along with a switch, or cancels it.
 */
public final class ViewLocks {
    /**
     * The refusal of changes that must wait, for a lock or for a switch that is closing. Gateways of cluster version 6 know it by its
     * value, so the words are part of the protocol.
     */
    private static final SqlError LOCKED = new SqlError(
            SqlState.SERIALIZATION_FAILURE, "could not serialize access because a view is being replaced just now");

    private final Catalog catalog;
    private final boolean isPreparing;
    private final List<ViewDef> requested = new ArrayList<>();
    private final List<ViewDef> created = new ArrayList<>();

    private ViewLocks(Catalog catalog, List<CatalogChange> changes) {
        this.catalog = catalog;
        this.isPreparing = changes.stream().anyMatch(CatalogChange.PrepareViews.class::isInstance);
        for (CatalogChange change : changes) {
            switch (change) {
                case CatalogChange.ReplaceView(ViewDef view) -> requested.add(view);
                case CatalogChange.CreateView(ViewDef view) -> created.add(view);
                default -> {}
            }
        }
    }

    public static SqlException refusal() {
        return LOCKED.toException();
    }

    /** Whether the same changes may be let in once the catalog has changed. */
    public static boolean isRefusal(SqlError error) {
        return error.equals(LOCKED);
    }

    /**
     * Checks all the changes of one transaction against a committed catalog.
     *
     * @throws SqlException the {@link #refusal}, if they must wait
     */
    public static void require(Catalog catalog, List<CatalogChange> changes) {
        List<Request> pending = catalog.replacements.requests.ofStatements();
        if (!pending.isEmpty() && new ViewLocks(catalog, changes).mustWaitFor(pending)) {
            throw refusal();
        }
    }

    private boolean mustWaitFor(List<Request> pending) {
        if (requested.isEmpty() && created.isEmpty()) {
            return false;
        }
        Set<Long> ownOrOvertaken = new HashSet<>();
        for (Request rival : pending) {
            for (ViewDef own : requested) {
                if (own.relation() == rival.view().relation()) {
                    if (own.id() != rival.view().id() && !overtakes(own, rival)) {
                        return true;
                    }
                    ownOrOvertaken.add(rival.batch());
                }
            }
        }

        Map<Long, List<ViewDef>> others = pending.stream()
                .filter(request -> !ownOrOvertaken.contains(request.batch()))
                .collect(Collectors.groupingBy(Request::batch, Collectors.mapping(Request::view, Collectors.toList())));
        Map<Long, List<Long>> readers = readersByInput();
        Set<Long> needed = withReaders(requested.stream().filter(this::needsDraft), readers);
        List<Set<Long>> locks = others.values().stream()
                .map(views -> withReaders(views.stream(), readers))
                .toList();
        // A new view follows the switch of what it reads, and would join two.
        return locks.stream().anyMatch(locked -> !Collections.disjoint(locked, needed))
                || created.stream()
                        .anyMatch(view -> locks.stream()
                                        .filter(locked -> locked.contains(view.relation()))
                                        .count()
                                > 1);
    }

    /** A commit takes over what was prepared for it. Two transactions that could overtake each other's preparations would do so for ever. */
    private boolean overtakes(ViewDef own, Request rival) {
        return rival.precedesCommit() ? !isPreparing : !isTakenAlong(own);
    }

    /** Whether it has the present query, and is planned again only for something else that its transaction replaces. */
    private boolean isTakenAlong(ViewDef view) {
        Set<Long> inputs = view.scannedRelations().collect(Collectors.toSet());
        return catalog.viewOfRelation(view.relation())
                .filter(present -> view.isWrittenAs(present)
                        && !view.isPlannedAs(present)
                        && (!view.words().editions().equals(present.words().editions())
                                || requested.stream().anyMatch(own -> inputs.contains(own.relation()))))
                .isPresent();
    }

    private boolean needsDraft(ViewDef view) {
        return catalog.viewOfRelation(view.relation()).filter(view::isPlannedAs).isEmpty();
    }

    private Map<Long, List<Long>> readersByInput() {
        Map<Long, List<Long>> readers = new HashMap<>();
        Stream.of(catalog.views(), catalog.replacements.requested(), requested, created)
                .flatMap(Collection::stream)
                .forEach(view -> view.scannedRelations()
                        .forEach(input -> readers.computeIfAbsent(input, _ -> new ArrayList<>())
                                .add(view.relation())));
        return readers;
    }

    private static Set<Long> withReaders(Stream<ViewDef> views, Map<Long, List<Long>> readers) {
        Set<Long> reached = views.map(ViewDef::relation).collect(Collectors.toCollection(HashSet::new));
        for (Deque<Long> left = new ArrayDeque<>(reached); !left.isEmpty(); ) {
            readers.getOrDefault(left.remove(), List.of()).stream()
                    .filter(reached::add)
                    .forEach(left::add);
        }
        return reached;
    }
}
