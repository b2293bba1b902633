package io.freshet.gateway.session;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.statement.CallUses;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * Answers one execution's calls of the session's functions, in order, before its query runs. Their results are parameters.
 *
 * <p>{@code set_config} must take effect only if a row or a branch needs it. So its result is at first an error of its own,
 * and the query is tried. Each such error that comes out shows a call that is needed, and the rest never are.
 */
final class SessionCalls {
    private final Session session;
    private final Reads reads;
    private final Job job;
    private final Planned planned;
    private final Bindings given;
    private final List<SessionCall> calls;
    private final CallUses uses;

    /** The calls of {@code set_config} that are not known to be needed. */
    private final BitSet withheld = new BitSet();

    private SessionCalls(Session session, Reads reads, Job job, Statement syntax, Planned planned, Bindings given) {
        this.session = session;
        this.reads = reads;
        this.job = job;
        this.planned = planned;
        this.given = given;
        this.calls = planned.prepared().sessionCalls();
        this.uses = new CallUses(planned, syntax);
    }

    /** The given bindings, with the calls' results. */
    static CompletableFuture<Bindings> answer(
            Session session, Reads reads, Job job, Statement syntax, Planned planned, Bindings given) {
        return planned.prepared().sessionCalls().isEmpty()
                ? CompletableFuture.completedFuture(given)
                : new SessionCalls(session, reads, job, syntax, planned, given).answer();
    }

    private CompletableFuture<Bindings> answer() {
        Runnable undoSettings = session.settings.undo();
        if (planned.prepared().statement() instanceof Bound.ExplainQuery explain && !explain.analyze()) {
            return Futures.andFinally(callAll(true), undoSettings);
        }
        for (int i = 0; i < calls.size(); i++) {
            withheld.set(i, calls.get(i).name().equals(SystemFunctions.SET_CONFIG) && !uses.isMadeRegardless(i));
        }
        return Futures.repeat(() -> withheld.isEmpty()
                        ? Futures.stop()
                        : Futures.andFinally(callAll(true).thenCompose(this::tryOut), undoSettings)
                                .thenApply(_ -> false)
                                .exceptionallyCompose(this::release))
                .thenCompose(_ -> callAll(false));
    }

    /** Lets the call be made whose error this is. */
    private CompletableFuture<Boolean> release(Throwable failure) {
        OptionalInt needed =
                withheld.stream().filter(call -> isPlaceholder(failure, call)).findAny();
        needed.ifPresent(withheld::clear);
        return needed.isPresent() ? Futures.again() : CompletableFuture.failedFuture(failure);
    }

    private CompletableFuture<?> tryOut(Bindings bindings) {
        if (planned.compiled() == null) {
            return job.evaluate(() -> uses.insertedValues().stream()
                    .map(value -> Evaluator.compile(value).value(bindings))
                    .toList());
        }
        return reads.select(job, planned, bindings)
                .thenApply(RowCursor::new)
                .thenCompose(
                        rows -> Futures.andFinally(rows.read(job, RowCursor.ALL, _ -> {}, Futures::done), rows::close));
    }

    private CompletableFuture<Bindings> callAll(boolean trial) {
        List<Datum> values = new ArrayList<>(given.parameters());
        Bindings bindings = new Bindings(values, given.nowMicros());
        return Futures.repeat(() -> {
                    int next = values.size() - given.parameters().size();
                    return next < calls.size() ? call(next, bindings, trial).thenApply(values::add) : Futures.stop();
                })
                .thenApply(_ -> bindings);
    }

    private CompletableFuture<Datum> call(int index, Bindings bindings, boolean trial) {
        SessionCall call = calls.get(index);
        if (withheld.get(index)) {
            return CompletableFuture.completedFuture(new Datum.Failure(placeholder(index)));
        }
        if (trial && call.name().equals(SystemFunctions.PG_SLEEP)) {
            return CompletableFuture.completedFuture(Datum.of(""));
        }
        return Futures.attempt(() -> SystemFunctions.call(session.caller, job, call, bindings))
                .exceptionallyCompose(failure -> {
                    job.checkpoint();
                    return Futures.cause(failure) instanceof SqlException error
                                    && !call.name().equals(SystemFunctions.SET_CONFIG)
                                    && uses.mayFailLater(index)
                            ? CompletableFuture.completedFuture(new Datum.Failure(error.error()))
                            : CompletableFuture.failedFuture(failure);
                });
    }

    private static boolean isPlaceholder(Throwable failure, int call) {
        return Futures.cause(failure) instanceof SqlException error
                && error.error().message().equals(placeholder(call).message());
    }

    /** A client sees it only if the data changes between the last trial and the query. */
    private static SqlError placeholder(int call) {
        return new SqlError(
                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the condition of set_config(), in call " + (call + 1) + ", came true while the statement ran");
    }
}
