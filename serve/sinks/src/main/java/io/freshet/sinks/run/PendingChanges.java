package io.freshet.sinks.run;

import io.freshet.core.row.RowBatch;
import io.freshet.core.storage.RowMultiset;
import io.freshet.core.storage.Slice;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import java.util.function.Consumer;

/** The sum of the changes that a target has yet to get. It never outgrows twice the view, and spills to disk. */
final class PendingChanges implements MapOwner {
    private final SpillingMap rowMap = new SpillingMap();
    private final SpillingMap keyMap = new SpillingMap();
    private final RowMultiset rows = new RowMultiset(rowMap);
    /** How many rows each key has gained. */
    private final RowMultiset keys = new RowMultiset(keyMap);

    private final RowKeys keyOf;

    PendingChanges(Target target) {
        this.keyOf = new RowKeys(target);
    }

    void add(RowBatch changes) {
        for (RowBatch.Cursor entry = changes.cursor(); entry.next(); ) {
            rows.add(Slice.of(entry), entry.diff());
            keys.add(keyOf.key(entry), entry.diff());
        }
    }

    boolean isEmpty() {
        return rows.isEmpty();
    }

    /** Nothing may be added afterwards. */
    KeyedChanges finish() {
        return new KeyedChanges(rows.image(), keys.image(), keyOf);
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(rowMap);
        visitor.accept(keyMap);
    }
}
