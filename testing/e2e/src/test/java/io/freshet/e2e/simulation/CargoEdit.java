package io.freshet.e2e.simulation;

import io.freshet.core.row.RowBuilder;
import io.freshet.e2e.simulation.Cargo.Row;
import io.freshet.source.Operation;
import java.util.List;
import java.util.NavigableMap;

/** One statement on the rows of a table whose ids lie in a range, in SQL and again in Java. */
record CargoEdit(Kind kind, String table, long first, long last) {
    static final int KEYS = 7;

    enum Kind {
        /** Of one row. */
        UPSERT,
        UPDATE,
        DELETE
    }

    Operation operation(Scenario scenario, String source) {
        String name = source + "." + table;
        String where = first == last ? " WHERE id = $1" : " WHERE id BETWEEN $1 AND $2";
        RowBuilder parameters = new RowBuilder();
        parameters.addWord(first);
        if (first < last) {
            parameters.addWord(last);
        }
        return scenario.change(
                switch (kind) {
                    case UPSERT ->
                        "INSERT INTO %s AS t VALUES ($1, $1::bigint %% %d, 0) ON CONFLICT (id) DO UPDATE SET v = t.v + 1"
                                .formatted(name, KEYS);
                    case UPDATE -> "UPDATE " + name + " SET k = (k + 1) % " + KEYS + ", v = v + 2" + where;
                    case DELETE -> "DELETE FROM " + name + where;
                },
                parameters.toBytes());
    }

    void applyTo(NavigableMap<Long, Row> rows) {
        NavigableMap<Long, Row> range = rows.subMap(first, true, last, true);
        switch (kind) {
            case UPSERT ->
                rows.merge(first, new Row(first, first % KEYS, 0), (had, _) -> new Row(first, had.k(), had.v() + 1));
            case UPDATE ->
                List.copyOf(range.values())
                        .forEach(row -> rows.put(row.id(), new Row(row.id(), (row.k() + 1) % KEYS, row.v() + 2)));
            case DELETE -> range.clear();
        }
    }
}
