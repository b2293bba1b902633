package io.freshet.gateway.live;

import io.freshet.core.Moment;
import io.freshet.mirror.Update;
import io.freshet.store.rows.Batches;
import io.freshet.store.rows.RowSum;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The difference between two answers of one query. Any thread may use it. */
public final class Edit {
    /** A row, and its place in the answer that has it, from 0. */
    public record Placed(int place, SortedRow row) {}

    @SuppressWarnings("ArrayRecordComponent") // The bytes are never changed, and these are not compared.
    private record Encoded(Object format, byte[] bytes) {}

    /** More would be kept as long as the answer, and counted by nobody. */
    private static final int MOST_KEPT_BYTES = 64 << 10;

    private final long from;
    private final List<Placed> removed = new ArrayList<>();
    private final List<Placed> added = new ArrayList<>();
    private volatile @Nullable Update update;
    private volatile @Nullable Encoded encoded;

    Edit(long from, List<SortedRow> before, List<SortedRow> after) {
        this.from = from;
        for (int old = 0, next = 0; old < before.size() || next < after.size(); ) {
            int order = old == before.size()
                    ? 1
                    : next == after.size() ? -1 : before.get(old).compareTo(after.get(next));
            if (order < 0) {
                removed.add(new Placed(old, before.get(old)));
            } else if (order > 0) {
                added.add(new Placed(next, after.get(next)));
            }
            old += order <= 0 ? 1 : 0;
            next += order >= 0 ? 1 : 0;
        }
    }

    boolean startsFrom(long answer) {
        return from == answer;
    }

    /** In ascending order of their places in the earlier answer. */
    public List<Placed> removed() {
        return removed;
    }

    /** In ascending order of their places in the later answer. */
    public List<Placed> added() {
        return added;
    }

    public boolean isEmpty() {
        return removed.isEmpty() && added.isEmpty();
    }

    /** As a subscription's update, which knows no order. */
    Update asUpdate(Moment moment) {
        Update known = update;
        if (known != null && known.moment().equals(moment)) {
            return known;
        }
        Batches rows = new Batches();
        removed.forEach(each -> each.row.addTo(rows, -1));
        added.forEach(each -> each.row.addTo(rows, 1));
        Update made = new Update(moment, RowSum.of(rows.take()));
        update = made.heapBytes() <= MOST_KEPT_BYTES ? made : null;
        return made;
    }

    /** Its bytes in some format, which are computed once for all who ask for an equal one in a row. */
    public byte[] encoding(Object format, Supplier<byte[]> encoder) {
        Encoded known = encoded;
        if (known != null && known.format.equals(format)) {
            return known.bytes;
        }
        byte[] made = encoder.get();
        encoded = made.length <= MOST_KEPT_BYTES ? new Encoded(format, made) : null;
        return made;
    }
}
