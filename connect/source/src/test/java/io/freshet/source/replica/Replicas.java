package io.freshet.source.replica;

import io.freshet.core.storage.Slice;
import io.freshet.source.state.Table;
import io.freshet.storage.SpillingMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reaches into a replica, for tests of whole sources. */
public final class Replicas {
    private Replicas() {}

    public static void forEachMap(Replica replica, Consumer<SpillingMap> visitor) {
        replica.forEachMap(visitor);
    }

    /** Takes a row out of a table, as a copy from a bad snapshot would lack it. */
    public static void loseARow(Replica replica, long tableId) {
        Table table = replica.database().table(tableId);
        List<Slice> keys = new ArrayList<>();
        for (long place = 0; keys.isEmpty(); ) {
            place = table.view().scanPage(place, place + (1 << 24), (key, _) -> keys.add(key.copy()));
        }
        table.write(keys.getFirst(), table.get(keys.getFirst()).copy(), null);
    }
}
