package io.freshet.gateway.statement;

import io.freshet.catalog.Catalog;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/** Lets go of one loop's plans of all but its latest few catalogs. A plan keeps its whole catalog alive, and is of no use with another. */
final class KeptPlans {
    /** Transactions with DDL or an older moment have catalogs of their own, beside the cluster's. */
    private static final int CATALOGS = 4;

    private record Generation(Catalog catalog, Set<CachedStatement> statements) {}

    private final List<Generation> oldestFirst = new ArrayList<>();

    /** Notes that the statement is being planned with this catalog. */
    @SuppressWarnings("ReferenceEquality") // Two transactions' uncommitted catalogs may have the same version.
    void add(CachedStatement statement, Catalog catalog) {
        oldestFirst.forEach(generation -> generation.statements.remove(statement));
        Generation used = oldestFirst.stream()
                .filter(generation -> generation.catalog == catalog)
                .findFirst()
                .orElseGet(() -> new Generation(catalog, Collections.newSetFromMap(new WeakHashMap<>())));
        oldestFirst.removeIf(generation -> generation == used);
        oldestFirst.add(used);
        used.statements.add(statement);
        if (oldestFirst.size() > CATALOGS) {
            oldestFirst.removeFirst().statements.forEach(CachedStatement::forgetPlan);
        }
    }
}
