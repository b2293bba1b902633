package io.freshet.dataflow.operator.recursion;

import io.freshet.core.Check;
import io.freshet.core.row.RowBuilder;
import io.freshet.dataflow.batch.Chunk;
import io.freshet.dataflow.batch.ChunkWriter;
import io.freshet.dataflow.batch.Layout;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.operator.Columns;
import io.freshet.dataflow.operator.DeferringOperator;
import io.freshet.dataflow.operator.Workspace;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the rows of a recursion's base and step, and gives its result, which the step reads too. What it gives in one
 * round comes back for a later one, so the flush goes through the rounds until nothing is left to do.
 *
 * <p>No other operator is called while it is giving a chunk. So that this one is never met half updated, it gives chunks only
 * between two rows of its agenda.
 */
public abstract sealed class FixpointOperator extends DeferringOperator
        permits BagFixpoint, LooseFixpoint, SetFixpoint {
    /** One that is taken back, and one in its place. */
    private static final int MOST_ROWS_SETTLED = 2;

    /** The number of columns before the round. */
    final int width;
    /** Takes rows followed by their rounds. */
    final ChunkWriter output;

    private final List<DeferringOperator> holding = new ArrayList<>();
    private final Agenda agenda;
    private final RowBuilder task = new RowBuilder();
    private boolean settling;

    FixpointOperator(Op.Fixpoint fixpoint, Workspace workspace) {
        this.width = fixpoint.types().size() - 1;
        this.agenda = new Agenda(workspace.store());
        this.output = workspace.writer(Layout.whole(width + 1), this::emit);
    }

    public static FixpointOperator of(Op.Fixpoint fixpoint, Columns columns, Workspace workspace) {
        if (fixpoint.copied() > 0 && columns.live().length() <= fixpoint.copied()) {
            return new LooseFixpoint(fixpoint, workspace);
        }
        return fixpoint.distinct() ? new SetFixpoint(fixpoint, workspace) : new BagFixpoint(fixpoint, workspace);
    }

    /** Adds an operator of the step that holds changes back, after those that it reads. */
    public final void flushEachRound(DeferringOperator operator) {
        holding.add(operator);
    }

    @Override
    public final void accept(Chunk changes) {
        Check.that(!settling, "a recursion's rows came back while it was settling one");
        arrive(changes);
    }

    @Override
    public final void flush() {
        for (long round = agenda.beginRound(); round != Agenda.NO_ROUND; round = agenda.beginRound()) {
            for (long count = agenda.take(task); count != 0; count = agenda.take(task)) {
                settling = true;
                settle(round, task.data(), 0, task.length(), count);
                settling = false;
                output.makeRoom(MOST_ROWS_SETTLED);
            }
            output.flush();
            holding.forEach(operator -> operator.unlessStopped(operator::flush));
        }
    }

    /** Adds to a row's count in a round's agenda. */
    final void schedule(long round, byte[] row, int offset, int length, long count) {
        agenda.add(round, row, offset, length, count);
    }

    /** Notes rows of the base or the step, and schedules them. */
    abstract void arrive(Chunk changes);

    /**
     * Deals with a scheduled row, once all changes to this round and those before have arrived. It may add {@link
     * #MOST_ROWS_SETTLED} rows to the output.
     */
    abstract void settle(long round, byte[] row, int offset, int length, long count);
}
