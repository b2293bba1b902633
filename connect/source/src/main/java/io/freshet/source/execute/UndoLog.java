package io.freshet.source.execute;

import io.freshet.core.storage.RowMapView;
import io.freshet.core.storage.Slice;
import io.freshet.source.state.Overlay;
import io.freshet.source.state.TableView;
import io.freshet.storage.SpillingMap;
import java.util.function.Consumer;

/** What takes one table's overlay back to the start of a stretch of steps. It grows only with that stretch's own writes. */
final class UndoLog {
    /** The overlay as the stretch found it, and the totals that went with it. */
    record Start(Overlay overlay, long addedRows, long loggedRows, long loggedBytes, Numbering numbering) {}

    private final int depth;
    private final Start start;

    /** Each written key's earlier entry, behind one byte. Empty if it had none. */
    private final SpillingMap entries = new SpillingMap();

    /** Whether the table has been emptied, so that later writes go to an overlay that is simply thrown away. */
    private boolean replaced;

    private long undoneUpTo;

    /** @param depth how many stretches are open, with this one */
    UndoLog(int depth, Start start) {
        this.depth = depth;
        this.start = start;
    }

    int depth() {
        return depth;
    }

    Start start() {
        return start;
    }

    void beforeWrite(Slice key) {
        if (!replaced && entries.get(key) == null) {
            Slice entry = start.overlay.entries().get(key);
            byte[] marked = new byte[entry == null ? 0 : 1 + entry.length()];
            if (entry != null) {
                System.arraycopy(entry.data(), entry.offset(), marked, 1, entry.length());
            }
            entries.replace(key, null, Slice.of(marked));
        }
    }

    void beforeEmptying() {
        replaced = true;
    }

    /** Does what the turn allows, and says whether the first overlay is as it was. */
    boolean undo(Turn turn) {
        while (undoneUpTo < RowMapView.END) {
            if (turn.isSpent()) {
                return false;
            }
            long end = TableView.pageEnd(entries, undoneUpTo, 0);
            entries.scan(undoneUpTo, end, (key, marked) -> {
                turn.spend(1, marked.length());
                start.overlay.restore(
                        key,
                        marked.isEmpty() ? null : new Slice(marked.data(), marked.offset() + 1, marked.length() - 1));
            });
            undoneUpTo = end;
        }
        start.overlay.restoreCount(start.addedRows);
        return true;
    }

    void forEachMap(Consumer<SpillingMap> visitor) {
        visitor.accept(entries);
        if (replaced) {
            visitor.accept(start.overlay.entries());
        }
    }
}
