package io.freshet.mirror.delivery;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.store.rows.Batches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the topics of a changed row by one lookup, among those whose filters fix the same columns. */
final class Router {
    private final KeyColumns columns;
    private final Map<Slice, Route> byKey = new HashMap<>();
    private final List<Route> touched = new ArrayList<>();
    private final RowBuilder scratch = new RowBuilder();

    /** The topics with one key. They share one copy of its rows. */
    private static final class Route {
        final List<Topic> topics = new ArrayList<>(1);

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
        byKey.computeIfAbsent(topic.filter().key(), _ -> new Route()).topics.add(topic);
    }

    void remove(Topic topic) {
        byKey.computeIfPresent(topic.filter().key(), (_, route) -> {
            route.topics.remove(topic);
            return route.topics.isEmpty() ? null : route;
        });
    }

    boolean hasTopicFor(RowBatch.Cursor row) {
        return routeOf(row) != null;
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
        }
        touched.clear();
    }
}
