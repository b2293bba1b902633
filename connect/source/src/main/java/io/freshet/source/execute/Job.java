package io.freshet.source.execute;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.row.Allowance;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.source.LostKey;
import io.freshet.source.TransactionResult;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a request's steps in a workspace. Steps that the client has been answered before must give the same answer
 * again. If they all do, the transaction might as well have run here from its start, whatever has changed since.
 */
public final class Job {
    /** The error of a transaction whose answers no longer hold. */
    public static final SqlError CONFLICT = new SqlError(
            SqlState.SERIALIZATION_FAILURE,
            "could not serialize access due to read/write dependencies among transactions",
            "Another transaction changed rows that this one had read or written. It might succeed if retried.");

    private static final Logger LOG = LoggerFactory.getLogger(Job.class);

    /** A step, with the statement that it names. */
    public record Call(Statement statement, WriterProtocol.Step step) {}

    private record Running(Execution execution, Output output) {}

    private final Workspace workspace;
    private final List<Call> calls;
    private final List<TransactionResult.Effect> effects = new ArrayList<>(2);
    private final Detour detour = new Detour();
    private int next;
    private long returnedBytes;

    /** How many stretches are left to undo after the step that has just run. */
    private int closing;

    /** The detour on which an earlier job computed the keys of the last step. */
    private @Nullable Detour lastKeys;

    private @Nullable Running running;
    private @Nullable SqlError error;

    public Job(Workspace workspace, List<Call> calls) {
        this.workspace = workspace;
        this.calls = calls;
    }

    public Workspace workspace() {
        return workspace;
    }

    public Detour detour() {
        return detour;
    }

    /** The effects so far of the steps that had not been answered before. */
    public List<TransactionResult.Effect> effects() {
        return effects;
    }

    /** The size of the rows that it has to return so far. */
    public long returnedBytes() {
        return returnedBytes;
    }

    /** Ends the job early, between turns. */
    public void fail(SqlError reason) {
        error = reason;
    }

    /** Why the job ended early, if it did. */
    public @Nullable SqlError error() {
        return error;
    }

    /** Whether it can go on only when a {@linkplain Helpers helper} has finished. */
    public boolean isWaiting() {
        return running != null && running.execution().isWaiting();
    }

    /** Whether the answer is already settled, although it is still being read from an image. */
    public boolean onlyReadsAnImage() {
        return next == calls.size() - 1
                && running != null
                && running.execution().onlyReadsAnImage();
    }

    /** Whether its last step is a read that needs a detour for the values which it looks its rows up by. */
    public boolean seeksKeysOfLastRead() {
        return next == calls.size() - 1
                && running != null
                && running.execution() instanceof MatchingRows.Select
                && detour.seeksKeys();
    }

    /** Takes those values from a job of the same steps that has been given up after that detour. */
    public void takeKeysOf(Job earlier) {
        lastKeys = earlier.detour;
    }

    /** Does what the turn allows, and says whether the job has ended. */
    public boolean advance(Turn turn) {
        detour.beginTurn();
        try {
            while (next < calls.size()) {
                Call call = calls.get(next);
                WriterProtocol.Undo undo = call.step().undo();
                if (!Allowance.within(() -> undo == null ? advance(call, turn) : advance(call, undo, turn))) {
                    return false;
                }
                next++;
            }
        } catch (Detour.Needed _) {
            return false;
        } catch (SqlException e) {
            Call call = calls.get(next);
            error = call.step().expected() == null ? e.error() : errorOfAnswered(call, e.error());
        } catch (RuntimeException | StackOverflowError e) {
            // Only the workspace was written. Stopping would let one statement, sent again, stop every voter in turn.
            LOG.error(
                    "A statement failed unexpectedly, and its transaction was rolled back. Please report this as a bug.",
                    e);
            error = new SqlError(SqlState.INTERNAL_ERROR, "the source could not run the statement: " + e);
        }
        return true;
    }

    /** What the client is told when a step fails that it has had another answer for. */
    private static SqlError errorOfAnswered(Call call, SqlError error) {
        if (call.statement().isFence() || error.state() == SqlState.UNDEFINED_TABLE) {
            return error;
        }
        return call.statement().isLoad() && call.step().undo() == null ? LostKey.mark(error) : CONFLICT;
    }

    /** Runs a step at the edge of a stretch that the client has rolled back. */
    private boolean advance(Call call, WriterProtocol.Undo undo, Turn turn) {
        if (closing == 0 && !run(call, undo, turn)) {
            return false;
        }
        while (closing > 0 && workspace.restore(turn)) {
            closing--;
        }
        return closing == 0;
    }

    private boolean run(Call call, WriterProtocol.Undo undo, Turn turn) {
        for (int i = 0; running == null && i < undo.opens(); i++) {
            workspace.save();
        }
        try {
            if (!advance(call, turn)) {
                return false;
            }
        } catch (SqlException e) {
            if (!undo.fails() || !Objects.equals(call.step().expected(), WriterProtocol.digest(e.error()))) {
                throw e;
            }
            running = null;
        }
        closing = undo.closes();
        return true;
    }

    private boolean advance(Call call, Turn turn) {
        if (running == null) {
            running = start(call);
            turn.spend(1, 0);
        }
        boolean finished = running.execution().advance(turn);
        workspace.checkSize();
        if (!finished) {
            return false;
        }
        TransactionResult.Effect effect = running.output().finish();
        running = null;
        Long expected = call.step().expected();
        if (expected == null) {
            effects.add(effect);
        } else if (expected != (call.statement().isDigested() ? WriterProtocol.digest(effect) : effect.count())) {
            throw CONFLICT.toException();
        }
        return true;
    }

    private void keep(long bytes) {
        returnedBytes += bytes;
        workspace.context().returned().check(returnedBytes);
    }

    /** A step that has been answered before keeps no rows. */
    private Running start(Call call) {
        WriterProtocol.Step step = call.step();
        if (lastKeys != null && next == calls.size() - 1) {
            detour.takeKeysOf(lastKeys);
        }
        TableWork work = workspace.open(call.statement());
        Bindings bindings = new Bindings(Datum.fromRow(step.parameters()), step.nowMicros());
        Output output = call.statement()
                .newOutput(this::keep, call.statement().isDigested() || step.expected() != null, bindings, detour);
        RowBatch rows = Objects.requireNonNullElse(step.rows(), RowBatch.EMPTY);
        return new Running(call.statement().start(new Execution.Inputs(work, bindings, rows, output, detour)), output);
    }
}
