package io.freshet.gateway.live;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The rows of a live query at some moment, in its order. Any thread may use it. */
public final class Answer {
    private static final AtomicLong MADE = new AtomicLong();

    static final Answer EMPTY = new Answer(List.of(), 0);

    private final List<SortedRow> rows;
    private final long heapBytes;

    /** Edits name the answer that they start from by this, or each answer would keep all earlier ones. */
    private final long number = MADE.getAndIncrement();

    private volatile @Nullable Edit whole;
    private volatile @Nullable Edit latest;

    Answer(List<SortedRow> rows, long heapBytes) {
        this.rows = rows;
        this.heapBytes = heapBytes;
    }

    public List<SortedRow> rows() {
        return rows;
    }

    /** At least what it takes. */
    long heapBytes() {
        return heapBytes;
    }

    boolean hasSameRows(Answer other) {
        return equals(other) || rows.equals(other.rows);
    }

    /** What turns an earlier answer into this one. Nearly all its readers come from the same one or from none, and share it. */
    public Edit editFrom(Answer earlier) {
        boolean isWhole = earlier.rows.isEmpty();
        long from = isWhole ? EMPTY.number : earlier.number;
        Edit known = isWhole ? whole : latest;
        if (known != null && known.startsFrom(from)) {
            return known;
        }
        Edit made = new Edit(from, earlier.rows, rows);
        if (isWhole) {
            whole = made;
        } else {
            latest = made;
        }
        return made;
    }
}
