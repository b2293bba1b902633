package io.freshet.gateway.session;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.eval.Bindings;
import io.freshet.expr.eval.Evaluator;
import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.query.KeptInputs;
import io.freshet.gateway.rows.RowCursor;
import io.freshet.gateway.statement.CachedStatement;
import io.freshet.gateway.statement.CallUses;
import io.freshet.gateway.statement.Planned;
import io.freshet.gateway.statement.ZoneChange;
import io.freshet.gateway.system.Demands;
import io.freshet.gateway.system.SystemFunctions;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.SessionCall;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Answers one execution's calls of the session's functions, in order, before its query runs. Their results are parameters.
 *
 * <p>{@code set_config} must take effect only if a row or a branch needs it. So its result is at first an error of its own,
 * and the query is tried. Each such error that comes out shows a call that is needed, and the rest never are.
 */
final class SessionCalls {
    private static final Set<String> ON_SETTINGS = Set.of(SystemFunctions.SET_CONFIG, SystemFunctions.CURRENT_SETTING);

    private final Session session;
    private final Reads reads;
    private final Job job;
    private final CachedStatement statement;
    private final Planned planned;
    private final Bindings given;
    private final List<SessionCall> calls;
    private final CallUses uses;

    /** The calls of {@code set_config} that are not known to be needed. */
    private final BitSet withheld = new BitSet();

    /** Takes back what a trial has done to the settings. */
    private Runnable undoSettings;

    private SessionCalls(
            Session session, Reads reads, Job job, CachedStatement statement, Planned planned, Bindings given) {
        this.session = session;
        this.reads = reads;
        this.job = job;
        this.statement = statement;
        this.planned = planned;
        this.given = given;
        this.calls = planned.prepared().sessionCalls();
        this.uses = new CallUses(planned, statement.syntax());
        this.undoSettings = session.settings.rewind();
    }

    /** The statement, with the calls' results after the given bindings. */
    static CompletableFuture<Execution> answer(
            Session session, Reads reads, Job job, CachedStatement statement, Planned planned, Bindings given) {
        return planned.prepared().sessionCalls().isEmpty()
                ? CompletableFuture.completedFuture(new Execution(planned, given))
                : new SessionCalls(session, reads, job, statement, planned, given).answer();
    }

    private CompletableFuture<Execution> answer() {
        if (planned.prepared().statement() instanceof Bound.ExplainQuery explain && !explain.analyze()) {
            return Futures.andFinally(callAll(true), undoSettings);
        }
        for (int i = 0; i < calls.size(); i++) {
            withheld.set(i, calls.get(i).name().equals(SystemFunctions.SET_CONFIG) && !uses.isMadeRegardless(i));
        }
        boolean hasDemands = calls.stream().anyMatch(call -> call.name().equals(SessionCall.ON_DEMAND));
        if (hasDemands && !(planned.prepared().statement() instanceof Bound.Select)) {
            throw SqlException.unsupported(
                    "a function of the session that acts, or takes a column, in any statement but a plain SELECT");
        }
        if (hasDemands) {
            KeptInputs.of(job).expect(planned.compiled());
        }
        return Futures.repeat(() -> withheld.isEmpty() && !hasDemands
                        ? Futures.stop()
                        : Futures.andFinally(callAll(true).thenCompose(this::tryOut), undoSettings)
                                .thenApply(_ -> false)
                                .exceptionallyCompose(this::release))
                .thenCompose(_ -> planned.prepared().statement() instanceof Bound.DeclareCursor cursor
                                && cursor.rows() instanceof Bound.Select
                        ? declare(cursor)
                        : callAll(false));
    }

    /** A cursor's rows are those of this moment, but PostgreSQL reads and changes settings for it only when it is fetched from. */
    private CompletableFuture<Execution> declare(Bound.DeclareCursor cursor) {
        if (cursor.withHold() && session.transactions.current().isSingleStatement()) {
            return callAll(false);
        }
        for (int i = 0; i < calls.size(); i++) {
            if (calls.get(i).name().equals(SystemFunctions.SET_CONFIG) && !withheld.get(i)) {
                if (cursor.withHold()) {
                    throw SqlException.unsupported("set_config() in a cursor WITH HOLD within a transaction");
                }
                uses.requireAtFirstRow(i);
            }
        }
        return Futures.andFinally(callAll(false), undoSettings)
                .thenApply(declared -> cursor.withHold()
                        ? declared
                        : new Execution(declared.planned(), declared.bindings(), fetch -> callAgain(fetch, declared)));
    }

    private CompletableFuture<Done> callAgain(Job fetch, Execution declared) {
        PrimitiveIterator.OfInt left = IntStream.range(0, calls.size())
                .filter(i -> ON_SETTINGS.contains(calls.get(i).name()))
                .iterator();
        return Futures.repeat(() -> {
            if (!left.hasNext()) {
                return Futures.stop();
            }
            int next = left.nextInt();
            return call(fetch, next, declared, false).thenApply(value -> {
                if (!value.equals(declared.bindings().parameters().get(uses.parameter(next)))) {
                    throw ReadSettings.changed();
                }
                return true;
            });
        });
    }

    /** Lets the call be made whose error this is. */
    private CompletableFuture<Boolean> release(Throwable failure) {
        OptionalInt needed =
                withheld.stream().filter(call -> isPlaceholder(failure, call)).findAny();
        needed.ifPresent(withheld::clear);
        if (needed.isPresent()) {
            return Futures.again();
        }
        return Demands.of(job)
                .meet(session.caller, job, failure)
                .map(made -> made.thenCompose(outlastsRollback -> {
                    undoSettings = session.settings.rewind();
                    if (outlastsRollback) {
                        session.rerun.forget();
                    }
                    return Futures.againAfter(job.share());
                }))
                .orElseGet(() -> CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<?> tryOut(Execution trial) {
        Bindings bindings = trial.bindings();
        if (planned.compiled() == null) {
            return job.evaluate(() -> uses.insertedValues().stream()
                    .map(value -> Evaluator.compile(value).value(bindings))
                    .toList());
        }
        return KeptInputs.of(job)
                .tryOut(
                        job,
                        () -> reads.select(job, trial.planned(), bindings)
                                .thenApply(RowCursor::new)
                                .thenCompose(rows -> Futures.andFinally(
                                        rows.read(job, RowCursor.ALL, _ -> {}, Futures::done), rows::close)));
    }

    private CompletableFuture<Execution> callAll(boolean trial) {
        List<Datum> values = new ArrayList<>(given.parameters());
        Bindings bindings = new Bindings(values, given.nowMicros());
        Execution[] latest = {new Execution(planned, bindings)};
        return Futures.repeat(() -> {
                    int next = values.size() - given.parameters().size();
                    if (next == calls.size()) {
                        return Futures.stop();
                    }
                    String zone = session.settings.zone();
                    return call(job, next, latest[0], trial)
                            .thenApply(values::add)
                            .thenCompose(_ -> Objects.equals(zone, session.settings.zone())
                                    ? Futures.again()
                                    : inNewZone(latest[0].planned(), next).thenApply(moved -> {
                                        latest[0] = new Execution(moved, bindings);
                                        return true;
                                    }));
                })
                .thenCompose(_ -> withheld.isEmpty()
                        ? CompletableFuture.completedFuture(latest[0])
                        : job.evaluate(() -> withholding(latest[0])));
    }

    private CompletableFuture<Planned> inNewZone(Planned before, int call) {
        return session.server
                .statements()
                .planInZone(job, statement, session.transactions.current(), before, session.settings.zone())
                .thenApply(after -> ZoneChange.across(before, after, call));
    }

    private Execution withholding(Execution execution) {
        BitSet parameters = new BitSet();
        withheld.stream().map(uses::parameter).forEach(parameters::set);
        return new Execution(execution.planned().testingHere(parameters), execution.bindings());
    }

    private CompletableFuture<Datum> call(Job caller, int index, Execution execution, boolean trial) {
        SessionCall call = execution.planned().prepared().sessionCalls().get(index);
        if (withheld.get(index)) {
            return CompletableFuture.completedFuture(new Datum.Failure(placeholder(index)));
        }
        if (trial && call.name().equals(SystemFunctions.PG_SLEEP)) {
            return CompletableFuture.completedFuture(Datum.of(""));
        }
        return Futures.attempt(() -> SystemFunctions.call(session.caller, caller, call, execution.bindings()))
                .exceptionallyCompose(failure -> {
                    caller.checkpoint();
                    return Futures.cause(failure) instanceof SqlException error
                                    && !call.name().equals(SystemFunctions.SET_CONFIG)
                                    // An error that only some rows raise could tell of those that a view hides.
                                    && (call.seesAllRows()
                                            || !planned.prepared().lookups().hidesRows())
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
