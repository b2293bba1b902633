package io.freshet.catalog;

import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** Follows what uses what, through present and coming definitions. */
public final class Dependents {
    private Dependents() {}

    /** The views and functions that use a view, at any depth. */
    public static Set<Long> of(long relation, Catalog catalog) {
        return of(Set.of(relation), catalog, (_, input) -> List.of(input));
    }

    /**
     * Those that use any of these, apart from these.
     *
     * @param meant gives what a reader's input counts as
     */
    static Set<Long> of(Set<Long> relations, Catalog catalog, BiFunction<Long, Long, List<Long>> meant) {
        Set<Long> found = new LinkedHashSet<>(relations);
        BiPredicate<Long, Stream<Long>> readsFound =
                (reader, inputs) -> inputs.anyMatch(input -> !Collections.disjoint(found, meant.apply(reader, input)));
        for (int known = 0; known < found.size(); ) {
            known = found.size();
            catalog.definitions()
                    .filter(view -> readsFound.test(view.relation(), inputsOf(view)))
                    .forEach(view -> found.add(view.relation()));
            catalog.inlined().stream()
                    .filter(each -> readsFound.test(each.id(), each.query().inputs()))
                    .forEach(each -> found.add(each.id()));
        }
        found.removeAll(relations);
        return found;
    }

    /** The ids of the relations and functions that a materialized view's own query uses. */
    static Stream<Long> inputsOf(ViewDef view) {
        return Stream.concat(view.words().inlined(), view.meanings().stream().map(Reference::relation));
    }

    /** The views and functions that use a view, at any depth, and the sinks of the view and of those. */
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
