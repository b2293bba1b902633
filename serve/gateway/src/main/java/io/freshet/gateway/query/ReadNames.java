package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.plan.TableDef;
import java.util.HashMap;
import java.util.Map;

/**
 * What the names of tables and columns meant when a repeatable transaction first read them. The catalog of its moment lacks
 * a later column, and a primary hears of a drop only after the gateways may have.
 */
final class ReadNames {
    private record Meaning(long table, Map<String, Integer> places) {}

    private final Map<String, Meaning> byName = new HashMap<>();

    /** Notes a read, and fails with 40001 if one of its names has meant something else. What the transaction has made is exempt. */
    void add(Input.Table input, Catalog committed) {
        TableDef table = input.scan().table();
        if (table.isTentative()) {
            return;
        }
        Meaning first = byName.computeIfAbsent(table.qualifiedName(), _ -> new Meaning(table.id(), new HashMap<>()));
        if (first.table != table.id()) {
            throw conflict(table);
        }
        int committedWidth = committed.table(table.id()).orElse(table).columns().size();
        for (int place : input.columns()) {
            if (place < committedWidth && !table.dropped().contains(place)) {
                Integer earlier =
                        first.places.putIfAbsent(table.columns().get(place).name(), place);
                if (earlier != null && earlier != place) {
                    throw conflict(table);
                }
            }
        }
    }

    private static SqlException conflict(TableDef table) {
        return new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "table " + table.qualifiedName() + " was made again or altered after this transaction had read it");
    }
}
