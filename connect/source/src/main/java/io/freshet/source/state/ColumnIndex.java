package io.freshet.source.state;

import io.freshet.core.row.RowBuilder;
import io.freshet.core.row.RowFormat;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.plan.KeyEncoder;
import io.freshet.source.log.LogEntry;
import io.freshet.storage.SpillingMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The primary keys of a table's rows by the value of one column. It is built a page at a time while the table changes:
 * it follows the changes of the rows that it has passed, and will meet the others as they are by then.
 *
 * <p>Each value has a tree, whose nodes are entries of one map. A node is a count, and in a leaf that many keys. A long
 * leaf is split by four more bits of the keys' hashes, so a common value costs little more to maintain than a rare one.
 */
public final class ColumnIndex {
    private static final int MAX_LEAF_BYTES = 512;
    private static final int BITS = 4;
    private static final int MAX_DEPTH = 15;

    /** A path is a 1 and then the bits that lead to its node. */
    private static final long ROOT = 1;

    private final LogEntry.IndexedColumn column;
    private final KeyEncoder encoder;
    private final SpillingMap nodes;
    private final RowBuilder nodeKey = new RowBuilder();
    private final RowBuilder written = new RowBuilder();
    private final RowReader node = new RowReader();
    private long builtUpTo;

    ColumnIndex(LogEntry.IndexedColumn column) {
        this(column, new SpillingMap(), 0);
    }

    ColumnIndex(LogEntry.IndexedColumn column, SpillingMap nodes, long builtUpTo) {
        this.column = column;
        this.encoder = column.encoder();
        this.nodes = nodes;
        this.builtUpTo = builtUpTo;
    }

    /** One that is built, since there is nothing to cover yet. */
    static ColumnIndex ofNoRows(LogEntry.IndexedColumn column) {
        return new ColumnIndex(column, new SpillingMap(), RowMapView.END);
    }

    /** The one of these that is on the column. */
    static @Nullable ColumnIndex on(int column, List<ColumnIndex> indexes) {
        for (ColumnIndex index : indexes) {
            if (index.column.column() == column) {
                return index;
            }
        }
        return null;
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
        return read(value, ROOT);
    }

    /** Visits the primary keys of the rows that have this canonical value. */
    public void forEachKey(Slice value, Consumer<Slice> visitor) {
        forEachKey(value, ROOT, visitor);
    }

    SpillingMap nodes() {
        return nodes;
    }

    boolean isBuilt() {
        return builtUpTo == RowMapView.END;
    }

    void buildPage(RowMapView rows) {
        long end = rows.pageEnd(builtUpTo);
        rows.scan(builtUpTo, end, (key, row) -> change(valueOf(row), key, 0, 1));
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
            change(oldValue, key, 0, -1);
        }
        if (newRow != null) {
            change(valueOf(newRow), key, 0, 1);
        }
    }

    /** Adds a key that it doesn't have, unless its row keeps its value. */
    void addIfMoved(Slice key, @Nullable Slice oldRow, Slice newRow) {
        if (oldRow == null || !valueOf(oldRow).copy().equals(valueOf(newRow))) {
            change(valueOf(newRow), key, 0, 1);
        }
    }

    private void forEachKey(Slice value, long path, Consumer<Slice> visitor) {
        if (read(value, path) > 0 && node.columns() == 1) {
            for (int child = 0; child < 1 << BITS; child++) {
                forEachKey(value, path << BITS | child, visitor);
            }
            return;
        }
        for (int i = 1; i < node.columns(); i++) {
            visitor.accept(Slice.of(node, i));
        }
    }

    /** Adds a key that isn't there, or removes one that is, at and below this depth. */
    private void change(Slice value, Slice key, int depth, int diff) {
        long path = ROOT << (BITS * depth)
                | (key.hash() & ((1L << (BITS * MAX_DEPTH)) - 1)) >>> (BITS * (MAX_DEPTH - depth));
        long count = read(value, path);
        if (count > 0 && node.columns() == 1) {
            write(count + diff, written.clear().addWord(count + diff));
            change(value, key, depth + 1, diff);
            return;
        }
        written.clear().addWord(count + diff);
        for (int i = 1; i < node.columns(); i++) {
            Slice other = Slice.of(node, i);
            if (diff > 0 || !other.equals(key)) {
                written.addBytes(other.data(), other.offset(), other.length());
            }
        }
        if (diff > 0) {
            written.addBytes(key.data(), key.offset(), key.length());
        }
        if (written.length() <= MAX_LEAF_BYTES || count + diff <= 1 || depth == MAX_DEPTH) {
            write(count + diff, written);
            return;
        }
        RowReader moved = new RowReader().wrap(written.toBytes());
        write(count + diff, written.clear().addWord(count + diff));
        for (int i = 1; i < moved.columns(); i++) {
            change(value, Slice.of(moved, i), depth + 1, 1);
        }
    }

    /** Gives a node's count, and leaves it in {@link #node} and its key in {@link #nodeKey}. */
    private long read(Slice value, long path) {
        nodeKey.clear().addEncoded(value.data(), value.offset(), value.length()).addWord(path);
        Slice found = Objects.requireNonNullElse(nodes.get(Slice.of(nodeKey)), Slice.EMPTY);
        node.wrap(found.data(), found.offset(), found.length());
        return found.isEmpty() ? 0 : RowFormat.word(found.data(), found.offset());
    }

    /** Replaces the node that was read last. */
    private void write(long count, RowBuilder contents) {
        if (count == 0) {
            nodes.remove(Slice.of(nodeKey));
        } else {
            nodes.put(Slice.of(nodeKey), Slice.of(contents));
        }
    }
}
