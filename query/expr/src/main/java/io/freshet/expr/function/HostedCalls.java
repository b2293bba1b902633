package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Calls of functions that only the process which runs a statement can compute, such as those that read its catalog. An expression is
 * plain data, so it holds a handle: a parameter whose value stands for a {@link Host} for as long as that very datum is reachable.
 */
public final class HostedCalls {
    public static final String NAME = "$hosted";

    /** Follows the name of a function that has an effect. */
    private static final String ACTING = "!";

    private static final Map<Datum, Host> HOSTS = Collections.synchronizedMap(new WeakHashMap<>());
    private static final AtomicLong LAST_HANDLE =
            new AtomicLong(ProcessHandle.current().pid() << Integer.SIZE);

    /** Like any function, it may be asked on any thread, and about rows that are dropped later. */
    @FunctionalInterface
    public interface Host {
        Datum call(String function, List<Datum> arguments);
    }

    private HostedCalls() {}

    /** The host must not refer to its handle. */
    public static Datum handleOf(Host host) {
        Datum handle = Datum.of(LAST_HANDLE.incrementAndGet());
        HOSTS.put(handle, host);
        return handle;
    }

    /** A call through a handle, which is a bigint. */
    public static Expr call(Expr handle, String function, List<Expr> arguments, SqlType type) {
        return new Expr.Call(
                NAME,
                Stream.concat(Stream.of(handle, Exprs.text(function)), arguments.stream())
                        .toList(),
                type);
    }

    /** The same for a function that has an effect. Until its host has made the call, its value is an error. */
    public static Expr actingCall(Expr handle, String function, List<Expr> arguments, SqlType type) {
        return call(handle, function + ACTING, arguments, type);
    }

    /** The function that such a call asks for. */
    public static String functionOf(Expr.Call call) {
        return labelOf(call).replace(ACTING, "");
    }

    /** Whether an expression can be computed only in this process. */
    public static boolean occurIn(Expr expression) {
        return Exprs.anyMatch(
                expression,
                part -> part instanceof Expr.Call call && call.name().equals(NAME));
    }

    /** Whether this very expression is an {@link #actingCall}. */
    public static boolean acts(Expr expression) {
        return expression instanceof Expr.Call call
                && call.name().equals(NAME)
                && labelOf(call).endsWith(ACTING);
    }

    public static boolean actIn(Expr expression) {
        return Exprs.anyMatch(expression, HostedCalls::acts);
    }

    /** A condition that asks for no call: it is also true while it waits for one. */
    public static Expr mayHold(Expr condition) {
        return new Expr.Case(
                List.of(new Expr.When(new Expr.IsNull(Exprs.errorOf(condition)), condition)),
                Exprs.TRUE,
                SqlType.BOOLEAN);
    }

    static void define(Library library) {
        library.takingNulls(
                NAME + "(int8, any...) text",
                a -> a.remembered(a.get(0), HostedCalls::host)
                        .call(
                                a.text(1).replace(ACTING, ""),
                                IntStream.range(2, a.count()).mapToObj(a::get).toList()));
    }

    private static String labelOf(Expr.Call call) {
        return ((Expr.Literal) call.children().get(1)).value().text();
    }

    private static Host host(Datum handle) {
        Host host = HOSTS.get(handle);
        if (host == null) {
            throw SqlException.unsupported("a function of the catalogs on each row of a source's table");
        }
        return host;
    }
}
