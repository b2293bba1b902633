package io.freshet.mirror.delivery;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.plan.read.Region;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the topics of a changed row by one lookup, among those whose filters fix the same columns, and then by one search of their regions. */
final class Router {
    private final KeyColumns columns;
    private final Map<Slice, Route> byKey = new HashMap<>();
    private final List<Route> touched = new ArrayList<>();
    private final RowBuilder scratch = new RowBuilder();

    /** The topics with one key. They share one copy of its rows. */
    private static final class Route {
        /** Those that may want any row with the key. */
        final Set<Topic> topics = new LinkedHashSet<>(2);

        @Nullable
        Sieve<Topic> sieve;

        @Nullable
        Batches rows;
    }

    Router(KeyColumns columns) {
        this.columns = columns;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    void add(Topic topic) {
        Route route = byKey.computeIfAbsent(topic.filter().key(), _ -> new Route());
        List<Region> regions = topic.filter().regions();
        if (regions != null && route.sieve == null) {
            route.sieve = new Sieve<>();
        }
        if (regions == null || route.sieve == null || !route.sieve.add(topic, regions)) {
            route.topics.add(topic);
        } else {
            topic.setSieved();
        }
    }

    void remove(Topic topic) {
        byKey.computeIfPresent(topic.filter().key(), (_, route) -> {
            if (!route.topics.remove(topic) && route.sieve != null) {
                route.sieve.remove(topic);
            }
            route.sieve = route.sieve == null || route.sieve.owners().isEmpty() ? null : route.sieve;
            return route.topics.isEmpty() && route.sieve == null ? null : route;
        });
    }

    private @Nullable Route routeOf(RowBatch.Cursor row) {
        return ErrorRows.isError(row) ? null : byKey.get(columns.keyOf(row, scratch));
    }

    /**
     * Gives each topic the rows that have its key, if there are any. Once the step has been copied often enough for other
     * columns' topics, it gives them all the rows instead.
     *
     * @param onFirst hears of each topic that had no rows of the step before
     */
    void route(RowBatch changes, StepBudget budget, Consumer<Topic> onFirst) {
        boolean copies = budget.mayRoute();
        for (RowBatch.Cursor row = changes.cursor(); row.next(); ) {
            Route route = routeOf(row);
            if (route != null) {
                if (route.rows == null) {
                    route.rows = new Batches();
                    touched.add(route);
                }
                if (copies) {
                    route.rows.add(row);
                }
            }
        }
        for (Route route : touched) {
            List<RowBatch> rows =
                    Check.notNull(route.rows, "a touched route's rows").take();
            route.rows = null;
            budget.spendOnRouting(Batches.byteSize(rows));
            for (Topic topic : route.topics) {
                if (copies ? topic.add(rows, budget) : topic.addUnsorted(changes)) {
                    onFirst.accept(topic);
                }
            }
            if (route.sieve != null) {
                sift(route.sieve, copies ? rows : List.of(changes), copies, budget, onFirst);
            }
        }
        touched.clear();
    }

    /** Where the topics want more copies than there is room for, they share all the rows, and filter them later. */
    private static void sift(
            Sieve<Topic> sieve, List<RowBatch> batches, boolean haveKey, StepBudget budget, Consumer<Topic> onFirst) {
        for (RowBatch rows : batches) {
            boolean isDealt = haveKey
                    && sieve.deal(rows, Math.max(budget.room(), 2L * rows.byteSize()), (topic, own) -> {
                        if (topic.add(List.of(own), budget)) {
                            onFirst.accept(topic);
                        }
                    });
            for (Topic topic : isDealt ? Set.<Topic>of() : sieve.owners()) {
                if (topic.addUnsorted(rows)) {
                    onFirst.accept(topic);
                }
            }
        }
    }
}
