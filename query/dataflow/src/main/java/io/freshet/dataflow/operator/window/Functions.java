package io.freshet.dataflow.operator.window;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.graph.WindowFunction;
import io.freshet.dataflow.operator.WorkingMemory;
import io.freshet.dataflow.operator.aggregate.Running;
import io.freshet.dataflow.state.StateStore;
import io.freshet.dataflow.state.Tally;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.plan.WindowCall;
import io.freshet.plan.WindowCall.Edge;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes a window's functions over the two versions of a segment. */
final class Functions {
    /**
     * What lies before a segment.
     *
     * @param pick gives the value that a pick from the partition's start finds there
     */
    record Prefix(long rows, long peerGroups, Function<WindowFunction.Pick, Datum> pick) {}

    private final List<WindowFunction> functions;
    /** The state of each function that is an aggregate. */
    private final @Nullable SlidingFold[] folds;

    private final List<SlidingFold> allFolds = new ArrayList<>();
    private final WorkingMemory memory;
    private final RowBuilder row = new RowBuilder();

    Functions(List<WindowFunction> functions, List<SqlType> types, StateStore store, WorkingMemory memory) {
        this.memory = memory;
        this.functions = functions;
        this.folds = new SlidingFold[functions.size()];
        for (int i = 0; i < folds.length; i++) {
            if (functions.get(i) instanceof WindowFunction.Folded folded) {
                allFolds.add(new SlidingFold(folded, types, store));
                folds[i] = allFolds.getLast();
            }
        }
    }

    /** Retracts each row of the old version with its results, and inserts each of the new. */
    void compare(int partition, Prefix prefix, Segment old, Segment current, Tally changes) {
        allFolds.forEach(fold -> fold.begin(partition, old));
        evaluate(prefix, null, old, -1, changes);
        allFolds.forEach(fold -> fold.leave(old));
        evaluate(prefix, null, current, 1, changes);
        allFolds.forEach(fold -> fold.finish(current));
    }

    /** Whether the change from one version to the other leaves all rows beyond the segment as they are, given the rows before it. */
    boolean cancels(Summary before, Segment old, Segment current) {
        long rowsBeforeCore = before.rows() + old.coreStart();
        return functions.stream().allMatch(function -> switch (function) {
                    case WindowFunction.Rank rank ->
                        rank.ranking() == WindowCall.Ranking.DENSE_RANK
                                ? old.peerGroups() == current.peerGroups()
                                : old.size() == current.size();
                    case WindowFunction.Pick pick ->
                        !(pick.frame().start() instanceof Edge.Unbounded)
                                || pick.place() == WindowCall.Pick.LAST
                                || pick.place() <= rowsBeforeCore;
                    case WindowFunction.Folded _ -> true;
                })
                && Arrays.equals(before.foldsThroughCore(old), before.foldsThroughCore(current));
    }

    /** As {@link #compare}, for a change that {@link #cancels}. */
    void compareWithin(int partition, Prefix prefix, Summary before, Segment old, Segment current, Tally changes) {
        allFolds.forEach(fold -> fold.begin(partition, old));
        evaluate(prefix, before.copy(), old, -1, changes);
        allFolds.stream().filter(fold -> !fold.isCumulative()).forEach(fold -> fold.leave(old));
        evaluate(prefix, before.copy(), current, 1, changes);
        for (SlidingFold fold : allFolds) {
            if (fold.isCumulative()) {
                fold.replaceCore(old, current);
            } else {
                fold.finish(current);
            }
        }
    }

    /** With a summary of the rows before the segment, aggregates from the start go on from that, and use it up. */
    private void evaluate(Prefix prefix, @Nullable Summary before, Segment segment, long diff, Tally changes) {
        int[] added = new int[folds.length];
        for (int at = 0; at < segment.size(); at++) {
            segment.appendRow(at, row.clear());
            for (int i = 0; i < folds.length; i++) {
                switch (functions.get(i)) {
                    case WindowFunction.Rank rank -> row.addWord(rank(rank, prefix, segment, at));
                    case WindowFunction.Pick pick -> pick(pick, prefix, segment, at);
                    case WindowFunction.Folded folded -> {
                        SlidingFold fold = Check.notNull(folds[i], "a fold");
                        Running running = before == null ? null : before.fold(i);
                        if (running == null) {
                            fold.appendResult(segment, at, row);
                        } else if (folded.frame().end() instanceof Edge.Unbounded) {
                            fold.appendTotal(row);
                        } else {
                            for (int end = segment.end(folded.frame(), at); added[i] < end; added[i]++) {
                                running.add(segment.rows(), added[i], 1);
                            }
                            running.appendResult(row);
                        }
                    }
                }
            }
            changes.add(row, diff);
            memory.addedToState(row.length());
        }
    }

    private static long rank(WindowFunction.Rank rank, Prefix prefix, Segment segment, int at) {
        return switch (rank.ranking()) {
            case ROW_NUMBER -> prefix.rows + at + 1;
            case RANK -> prefix.rows + segment.firstPeer(at) + 1;
            case DENSE_RANK -> prefix.peerGroups + segment.peerGroup(at) + 1;
        };
    }

    private void pick(WindowFunction.Pick pick, Prefix prefix, Segment segment, int at) {
        long start = pick.frame().start() instanceof Edge.Unbounded ? -prefix.rows : segment.start(pick.frame(), at);
        long end = segment.end(pick.frame(), at);
        boolean last = pick.place() == WindowCall.Pick.LAST;
        long picked = last ? lastIncluded(pick.frame(), segment, at, end) : nthIncluded(pick, segment, at, start);
        if (picked < start || picked >= end || (last && picked < 0)) {
            row.addNull();
        } else if (picked < 0) {
            prefix.pick.apply(pick).addTo(row);
        } else {
            row.add(segment.rows().vector(pick.column()), (int) picked);
        }
    }

    private static long lastIncluded(WindowCall.Frame frame, Segment segment, int at, long end) {
        long picked = end - 1;
        while (segment.excludes(frame, at, picked)) {
            picked--;
        }
        return picked;
    }

    private static long nthIncluded(WindowFunction.Pick pick, Segment segment, int at, long start) {
        long picked = start + pick.place() - 1;
        int end = segment.excludedEnd(pick.frame(), at);
        for (long other = Math.max(start, segment.excludedStart(pick.frame(), at));
                other < end && other <= picked;
                other++) {
            picked += segment.excludes(pick.frame(), at, other) ? 1 : 0;
        }
        return picked;
    }
}
