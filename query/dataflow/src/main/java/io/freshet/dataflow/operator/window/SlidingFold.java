package io.freshet.dataflow.operator.window;

import io.freshet.core.Hashing;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.Column;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.aggregate.Groups;
import io.freshet.dataflow.state.StateStore;
import io.freshet.expr.SqlType;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import io.freshet.plan.WindowCall.Frame;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate of a moving frame, kept by adding and retracting the rows that its edges pass. For a frame that starts with
 * the partition, it rests holding all the partition's rows. Retracting a segment at the end then gives the aggregate of
 * everything before it, without a visit to those rows.
 */
final class SlidingFold {
    private final Frame frame;
    private final boolean cumulative;
    private final Groups groups;
    private final RowBuilder key = new RowBuilder();
    private int group;
    // The rows of the current segment that are in the aggregate.
    private int start;
    private int end;

    SlidingFold(WindowFunction.Folded function, List<SqlType> types, StateStore store) {
        this.frame = function.frame();
        this.cumulative = frame.start() instanceof Edge.Unbounded;
        this.groups = new Groups(List.of(function.fold()), types, false, store);
    }

    /** Starts on a segment as it was before the change. */
    void begin(int partition, Segment old) {
        groups.table().makeRoom();
        key.clear().addWord(partition);
        group = groups.table().findOrAdd(key.data(), 0, key.length(), (int) Hashing.hash(key.data(), 0, key.length()));
        start = 0;
        end = cumulative ? old.size() : 0;
    }

    void appendResult(Segment segment, int row, RowBuilder out) {
        int first = segment.start(frame, row);
        moveTo(segment, first, Math.max(first, segment.end(frame, row)));
        addExcluded(segment, row, -1);
        groups.appendResults(group, out);
        addExcluded(segment, row, 1);
    }

    boolean isCumulative() {
        return cumulative;
    }

    /** The aggregate of the whole partition, while its frame starts with that and hasn't been moved. */
    void appendTotal(RowBuilder out) {
        groups.appendResults(group, out);
    }

    /** In place of moving such a frame through a segment, puts the new core in the old one's place. */
    void replaceCore(Segment old, Segment current) {
        add(current, current.coreStart(), current.coreEnd(), 1);
        add(old, old.coreStart(), old.coreEnd(), -1);
    }

    private void addExcluded(Segment segment, int row, long diff) {
        int from = Math.max(start, segment.excludedStart(frame, row));
        int to = Math.min(end, segment.excludedEnd(frame, row));
        if (frame.exclusion() == WindowCall.Exclusion.TIES) {
            add(segment, from, Math.min(to, row), diff);
            add(segment, Math.max(from, row + 1), to, diff);
        } else {
            add(segment, from, to, diff);
        }
    }

    /** Lets go of all the segment's rows, ready for another version of it. */
    void leave(Segment segment) {
        moveTo(segment, start, start);
        start = 0;
        end = 0;
    }

    /** Finishes with the segment as it is after the change. */
    void finish(Segment segment) {
        moveTo(segment, start, cumulative ? segment.size() : start);
        groups.removeIfEmpty(group);
    }

    private void moveTo(Segment segment, int newStart, int newEnd) {
        add(segment, end, newEnd, 1);
        add(segment, newEnd, end, -1);
        add(segment, newStart, start, 1);
        add(segment, start, newStart, -1);
        start = newStart;
        end = newEnd;
    }

    /** Adds or retracts the rows from one place up to another, if there are any. */
    private void add(Segment segment, int from, int to, long diff) {
        for (int first = from; first < to; first += Chunk.ROWS) {
            int[] rows =
                    IntStream.range(first, Math.min(to, first + Chunk.ROWS)).toArray();
            long[] diffs = new long[rows.length];
            Arrays.fill(diffs, diff);
            int[] groupOfRow = new int[rows.length];
            Arrays.fill(groupOfRow, group);
            @Nullable Column[] columns = new Column[segment.rows().columns().length];
            segment.rows().gatherInto(columns, 0, rows, rows.length);
            groups.add(groupOfRow, new Chunk(rows.length, diffs, columns));
        }
    }
}
