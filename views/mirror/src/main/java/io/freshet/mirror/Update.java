package io.freshet.mirror;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import io.freshet.mirror.contents.LazyRows;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The changes that lead to one frontier. All subscribers of one view and filter get the same instance. */
public class Update {
    /** The arrival of an update that is not one step's rows: a first, a merged or an empty one. */
    public static final long UNTIMED = Long.MIN_VALUE;

    private final Moment moment;
    private final List<RowBatch> changes;
    private final long arrivedNanos;
    private final long heapBytes;
    private final boolean isUnbroken;
    private volatile @Nullable Encoded encoded;

    private record Encoded(
            Object format, Object value, @Nullable Encoded next) {}

    public Update(Moment moment, List<RowBatch> changes) {
        this(moment, changes, UNTIMED);
    }

    public Update(Moment moment, List<RowBatch> changes, long arrivedNanos) {
        this(moment, changes, arrivedNanos, arrivedNanos != UNTIMED);
    }

    /** @param isUnbroken see {@link #isUnbroken} */
    public Update(Moment moment, List<RowBatch> changes, long arrivedNanos, boolean isUnbroken) {
        this.isUnbroken = isUnbroken;
        this.arrivedNanos = arrivedNanos;
        this.moment = moment;
        this.changes = changes;
        this.heapBytes = LazyRows.heapBytes(changes);
    }

    /** The moment reached, restricted to the view's sources. A quiet stream may repeat a frontier. */
    public Moment moment() {
        return moment;
    }

    /** When this gateway had the step, or {@link #UNTIMED}. */
    public long arrivedNanos() {
        return arrivedNanos;
    }

    /** How much of the heap its changes take. Those of a very big update are read from disk, or filtered, when they are asked for. */
    public long heapBytes() {
        return heapBytes;
    }

    /** Whether it is known that the rows stood still at every step between the last update's and its own. */
    public boolean isUnbroken() {
        return isUnbroken;
    }

    public boolean isStreamed() {
        return changes instanceof LazyRows;
    }

    /** Each changed row once, in batches of modest size. None is empty, but for those of a {@linkplain #isStreamed streamed} update. */
    public List<RowBatch> changes() {
        return changes;
    }

    /**
     * This update's encoding in some format, computed once for all its subscribers unless two threads race.
     *
     * @param format compared with {@code equals}; one format must always give one type
     */
    @SuppressWarnings("unchecked") // The value was stored under the same format, so by an encoder of the same type.
    public <T> T encoding(Object format, Function<Update, T> encoder) {
        Encoded known = encoded;
        for (Encoded entry = known; entry != null; entry = entry.next) {
            if (entry.format.equals(format)) {
                return (T) entry.value;
            }
        }
        T value = encoder.apply(this);
        encoded = new Encoded(format, value, known);
        return value;
    }
}
