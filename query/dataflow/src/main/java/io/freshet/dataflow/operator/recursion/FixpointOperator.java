package io.freshet.dataflow.operator.recursion;

import io.freshet.core.Check;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.HoldingOperator;
import io.freshet.dataflow.operator.TreeKeys;
import io.freshet.dataflow.operator.Workspace;
import io.freshet.dataflow.state.SortedBag;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the rows of a recursion's base and step, and gives its result, which the step reads too. What it gives in one
 * round comes back for a later one, so the flush goes through the rounds until nothing is left to do.
 *
 * <p>No other operator is called while it is giving a chunk. So that this one is never met half updated, it gives chunks only
 * between two rows of its agenda.
 */
public abstract sealed class FixpointOperator extends HoldingOperator permits BagFixpoint, LooseFixpoint, SetFixpoint {
    /** One that is taken back, and one in its place. */
    private static final int MOST_ROWS_SETTLED = 2;

    /** The number of columns before the round. */
    final int width;
    /** Takes rows followed by their rounds. */
    final ChunkWriter output;

    private final List<HoldingOperator> holding = new ArrayList<>();
    private final SortedBag agenda;
    private final SortedBag.Cursor next;
    private final ByteArrayList task = new ByteArrayList();
    private final ByteArrayList scheduled = new ByteArrayList();
    private boolean settling;

    FixpointOperator(Op.Fixpoint fixpoint, Workspace workspace) {
        this.width = fixpoint.types().size() - 1;
        this.agenda = workspace.store().sortedBag();
        this.next = agenda.cursor();
        this.output = workspace.writer(Layout.whole(width + 1), this::emit);
    }

    public static FixpointOperator of(Op.Fixpoint fixpoint, Columns columns, Workspace workspace) {
        if (fixpoint.copied() > 0 && columns.live().length() <= fixpoint.copied()) {
            return new LooseFixpoint(fixpoint, workspace);
        }
        return fixpoint.distinct() ? new SetFixpoint(fixpoint, workspace) : new BagFixpoint(fixpoint, workspace);
    }

    /** Adds an operator of the step that holds changes back, after those that it reads. */
    public final void flushEachRound(HoldingOperator operator) {
        holding.add(operator);
    }

    @Override
    public final void accept(Chunk changes) {
        Check.that(!settling, "a recursion's rows came back while it was settling one");
        arrive(changes);
    }

    @Override
    public final void flush() {
        while (findTask(0)) {
            long round = TreeKeys.readLong(task, 0);
            while (findTask(round) && TreeKeys.readLong(task, 0) == round) {
                long count = next.count();
                agenda.add(task, -count);
                settling = true;
                settle(round, task.elements(), Long.BYTES, task.size() - Long.BYTES, count);
                settling = false;
                output.makeRoom(MOST_ROWS_SETTLED);
            }
            output.flush();
            holding.forEach(operator -> operator.unlessStopped(operator::flush));
        }
    }

    /** Reads the first task of this round or a later one, if there is any. */
    private boolean findTask(long round) {
        task.clear();
        TreeKeys.appendLong(task, round);
        boolean found = next.seek(task);
        if (found) {
            next.copyKey(task);
        }
        return found;
    }

    /** Adds to a row's count in a round's agenda. */
    final void schedule(long round, byte[] row, int offset, int length, long count) {
        scheduled.clear();
        TreeKeys.appendLong(scheduled, round);
        scheduled.addElements(Long.BYTES, row, offset, length);
        agenda.add(scheduled, count);
    }

    /** Notes rows of the base or the step, and schedules them. */
    abstract void arrive(Chunk changes);

    /**
     * Deals with a scheduled row, once all changes to this round and those before have arrived. It may add {@link
     * #MOST_ROWS_SETTLED} rows to the output.
     */
    abstract void settle(long round, byte[] row, int offset, int length, long count);
}
