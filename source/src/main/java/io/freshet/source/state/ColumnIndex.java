package io.freshet.source.state;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.log.LogEntry;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys of a table's rows by the value of one column. It is built a page at a time while the table changes:
 * it follows the changes of the rows that it has passed, and will meet the others as they are by then.
 */
public final class ColumnIndex {
    /** A longer list of keys becomes a map, so that a common value costs no more to maintain than a rare one. */
    private static final int MAX_LIST_BYTES = 256;

    private final LogEntry.IndexedColumn column;
    private final KeyEncoder encoder;
    private final RowMap keyLists = RowMap.inMemory();
    private final Map<Slice, RowMap> keySets = new HashMap<>();
    private final RowBuilder list = new RowBuilder();
    private final RowReader listReader = new RowReader();
    private long builtUpTo;

    ColumnIndex(LogEntry.IndexedColumn column) {
        this.column = column;
        this.encoder = KeyEncoder.of(column);
    }

    public LogEntry.IndexedColumn column() {
        return column;
    }

    /** The row's canonical value in this column, valid until the index is next used. */
    public Slice valueOf(Slice row) {
        return encoder.ofRow(row);
    }

    /** How many rows have this canonical value. */
    public long count(Slice value) {
        RowMap keys = keySets.get(value);
        return keys == null ? readList(value).columns() : keys.size();
    }

    /** Visits the primary keys of the rows that have this canonical value. */
    public void forEachKey(Slice value, Consumer<Slice> visitor) {
        RowMap keys = keySets.get(value);
        if (keys != null) {
            keys.forEach((key, _) -> visitor.accept(key));
            return;
        }
        RowReader listed = readList(value);
        for (int i = 0; i < listed.columns(); i++) {
            visitor.accept(Slice.of(listed, i));
        }
    }

    boolean isBuilt() {
        return builtUpTo == RowMapView.END;
    }

    void buildPage(RowMapView rows) {
        long end = rows.pageEnd(builtUpTo);
        rows.scan(builtUpTo, end, (key, row) -> add(valueOf(row), key));
        builtUpTo = end;
    }

    void follow(Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        if (!isBuilt() && key.place() >= builtUpTo) {
            return;
        }
        if (oldRow != null) {
            Slice oldValue = valueOf(oldRow).copy();
            if (newRow != null && oldValue.equals(valueOf(newRow))) {
                return;
            }
            remove(oldValue, key);
        }
        if (newRow != null) {
            add(valueOf(newRow), key);
        }
    }

    private void add(Slice value, Slice key) {
        RowMap keys = keySets.get(value);
        if (keys != null) {
            keys.put(key, Slice.EMPTY);
            return;
        }
        Slice listed = listOf(value);
        if (listed.length() < MAX_LIST_BYTES) {
            list.clear().addEncoded(listed.data(), listed.offset(), listed.length());
            keyLists.put(value, Slice.of(list.addBytes(key.data(), key.offset(), key.length())));
            return;
        }
        RowMap promoted = RowMap.inMemory();
        forEachKey(value, other -> promoted.put(other, Slice.EMPTY));
        promoted.put(key, Slice.EMPTY);
        keyLists.remove(value);
        keySets.put(value.copy(), promoted);
    }

    private void remove(Slice value, Slice key) {
        RowMap keys = keySets.get(value);
        if (keys != null) {
            if (keys.remove(key) && keys.size() == 0) {
                keySets.remove(value);
            }
            return;
        }
        list.clear();
        forEachKey(value, other -> {
            if (!other.equals(key)) {
                list.addBytes(other.data(), other.offset(), other.length());
            }
        });
        if (list.length() == 0) {
            keyLists.remove(value);
        } else {
            keyLists.put(value, Slice.of(list));
        }
    }

    private Slice listOf(Slice value) {
        return Objects.requireNonNullElse(keyLists.get(value), Slice.EMPTY);
    }

    private RowReader readList(Slice value) {
        Slice listed = listOf(value);
        return listReader.wrap(listed.data(), listed.offset(), listed.length());
    }
}
