package io.freshet.gateway.system;

import io.freshet.core.SqlError;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.Resolver;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.settings.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The calls of the session's functions that one statement's rows ask for. An expression may be computed for a row that is dropped later,
 * so a call's result is at first an error of its own. If that comes out of the query, the call is made, and the query is run again.
 */
public final class Demands {
    /** Which of a call's arguments tells it from the statement's others. The handle and the name come before. */
    private static final int PLACE = 2;

    private static final String PLACEHOLDER = "the rows changed while the statement called ";

    /** The function that gives the placeholder with a given message. */
    private static final String AGAIN = "$again";

    private final Map<Demand, Datum> results = new ConcurrentHashMap<>();
    private final Map<String, Demand> byMessage = new ConcurrentHashMap<>();
    private final AtomicInteger asked = new AtomicInteger();

    /** @param arguments the first tells the call from the statement's others */
    private record Demand(String function, List<Datum> arguments) {}

    private Demands() {}

    public static Demands of(Job job) {
        return job.local(Demands.class, Demands::new);
    }

    /** Whether this is a call that is not the same when it is made twice. */
    public static boolean isCounted(Expr expr) {
        return expr instanceof Expr.Call call
                && HostedCalls.acts(call)
                && LockFunctions.isCounted(HostedCalls.functionOf(call));
    }

    /** The call, made once for each value of a bigint as well. */
    public static Expr numbered(Expr expr, Expr number, Resolver resolver) {
        Expr.Call call = (Expr.Call) expr;
        List<Expr> arguments = new ArrayList<>(call.arguments());
        long place = ((Expr.Literal) arguments.get(PLACE)).value().word();
        arguments.set(PLACE, resolver.operator("+", Exprs.int8(place << Integer.SIZE), number));
        return new Expr.Call(call.name(), arguments, call.type());
    }

    /** A text that stands for the call which a value waits for, or NULL if there is none. This asks for no call. */
    public static Expr awaitedBy(Expr value) {
        Expr message = Exprs.errorOf(value);
        Expr waits = new Expr.Call("starts_with", List.of(message, Exprs.text(PLACEHOLDER)), SqlType.BOOLEAN);
        return new Expr.Case(List.of(new Expr.When(waits, message)), Exprs.nullOf(SqlType.TEXT), SqlType.TEXT);
    }

    /** A condition that asks for the call which such a text stands for, in the statement of any given call. */
    public static Expr askingAgain(Expr anyCall, Expr awaited) {
        return HostedCalls.actingCall(anyCall.children().getFirst(), AGAIN, List.of(awaited), SqlType.BOOLEAN);
    }

    Datum handle() {
        return HostedCalls.handleOf((function, arguments) -> function.equals(AGAIN)
                ? failure(arguments.getFirst().text())
                : results.computeIfAbsent(new Demand(function, arguments), this::placeholder));
    }

    /** A client sees it only if the data changes between the last trial and the query. */
    private Datum placeholder(Demand demand) {
        String message = PLACEHOLDER + demand.function + "(), at call " + asked.incrementAndGet();
        byMessage.put(message, demand);
        return failure(message);
    }

    private static Datum failure(String message) {
        return new Datum.Failure(new SqlError(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message));
    }

    /** Makes the call whose error this is, if it is one's, and tells whether its effect would outlast a rollback. */
    public Optional<CompletableFuture<Boolean>> meet(Caller caller, Job job, Throwable failure) {
        Demand demand = Futures.cause(failure) instanceof SqlException error
                ? byMessage.remove(error.error().message())
                : null;
        if (demand == null) {
            return Optional.empty();
        }
        List<Datum> arguments = demand.arguments.subList(1, demand.arguments.size());
        if (demand.function.equals(SystemFunctions.SET_CONFIG)
                && !arguments.getFirst().isNull()
                && Setting.named(arguments.getFirst().text()).equals(Optional.of(Setting.TIME_ZONE))) {
            throw SqlException.unsupported("set_config() of TimeZone, with a column or subquery as an argument,");
        }
        return Optional.of(
                SystemFunctions.call(caller, job, demand.function, arguments).thenApply(result -> {
                    results.put(demand, result);
                    return !LockFunctions.endsWithTransaction(demand.function);
                }));
    }
}
