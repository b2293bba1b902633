package io.freshet.mirror.delivery;

import io.freshet.core.row.RowBatch;
import io.freshet.core.row.RowBuilder;
import io.freshet.core.storage.Slice;
import io.freshet.mirror.contents.ErrorRows;
import io.freshet.mirror.contents.KeyColumns;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the topics of a changed row by one lookup, among those whose filters fix the same columns. */
final class Router {
    private final KeyColumns columns;
    private final Map<Slice, List<Topic>> byKey = new HashMap<>();
    private final RowBuilder scratch = new RowBuilder();

    Router(KeyColumns columns) {
        this.columns = columns;
    }

    boolean isEmpty() {
        return byKey.isEmpty();
    }

    void add(Topic topic) {
        byKey.computeIfAbsent(topic.filter().key(), _ -> new ArrayList<>(1)).add(topic);
    }

    void remove(Topic topic) {
        byKey.computeIfPresent(topic.filter().key(), (_, topics) -> {
            topics.remove(topic);
            return topics.isEmpty() ? null : topics;
        });
    }

    /** Gives each row to its topics, and lists each of those once in {@code touched}. */
    void route(RowBatch changes, List<Topic> touched) {
        for (RowBatch.Cursor row = changes.cursor(); row.next(); ) {
            List<Topic> topics = ErrorRows.isError(row) ? null : byKey.get(columns.keyOf(row, scratch));
            for (int i = 0; topics != null && i < topics.size(); i++) {
                if (topics.get(i).add(row)) {
                    touched.add(topics.get(i));
                }
            }
        }
    }
}
