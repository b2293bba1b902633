package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.function.Builtins;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Name;
import io.freshet.sql.bound.Effect;
import io.freshet.sql.bound.SessionCall;
import io.freshet.sql.bound.SystemObjects;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds calls of the functions that a gateway computes: the session's, and those that read the catalog. */
final class SystemCalls {
    private final Context context;
    private final Resolver resolver;

    SystemCalls(Context context) {
        this.context = context;
        this.resolver = context.resolver;
    }

    /** A call on demand takes its own number first, so that two which look the same are both made. */
    Expr session(String schema, Name name, SystemObjects.SessionFunction function, List<Expr> given) {
        List<Expr> arguments = converted(name, given, function.parameters());
        context.effects.add(effectOf(name.name(), function));
        context.settings.note(name.name(), arguments);
        if (!function.acts() && !readsColumns(arguments)) {
            return context.sessionCall(new SessionCall(schema, name.name(), arguments, function.result()));
        }
        context.requireSession(name + "()");
        Expr handle = handle(SessionCall.ON_DEMAND);
        List<Expr> numbered =
                Lists.concat(List.of(Exprs.int4(context.sessionCalls().size())), arguments);
        return function.acts()
                ? HostedCalls.actingCall(handle, name.name(), numbered, function.result())
                : HostedCalls.call(handle, name.name(), numbered, function.result());
    }

    private static Effect effectOf(String name, SystemObjects.SessionFunction function) {
        return switch (name) {
            case "set_config", "pg_sleep" -> Effect.ACTS;
            case "statement_timestamp" -> Effect.READS_CLOCK;
            default -> function.acts() ? Effect.ACTS : Effect.READS_SESSION;
        };
    }

    /** The arguments of a function that is called once, before the query runs. */
    List<Expr> constants(Name function, List<Expr> given, List<SqlType> types) {
        if (readsColumns(given)) {
            throw SqlException.unsupported("a column or subquery as an argument of " + function + "()");
        }
        return converted(function, given, types);
    }

    private List<Expr> converted(Name function, List<Expr> given, List<SqlType> types) {
        List<Expr> arguments = new ArrayList<>();
        for (Expr argument : given) {
            SqlType type = types.get(arguments.size());
            if (!Resolver.canCast(argument.type(), type, CastContext.IMPLICIT)) {
                throw new SqlException(
                        SqlState.UNDEFINED_FUNCTION,
                        "function " + function + " does not exist for an argument of type " + argument.type());
            }
            arguments.add(resolver.cast(argument, type, CastContext.IMPLICIT));
        }
        return arguments;
    }

    /** The call of the overload that fits best, if a function of the catalog has one that fits at all. */
    Optional<Expr> catalog(String schema, String name, List<Expr> given) {
        if (!context.hasSession() && !Builtins.signatures(name).isEmpty()) {
            return Optional.empty();
        }
        return context.environment.system().catalogFunctions(schema, name).stream()
                .filter(function -> fit(function, given) >= 0)
                .max(Comparator.comparingInt(function -> fit(function, given)))
                .map(function -> {
                    context.requireSession(name + "()");
                    context.effects.add(Effect.READS_CATALOG);
                    List<Expr> arguments = IntStream.range(0, given.size())
                            .mapToObj(i ->
                                    argument(given.get(i), function.parameters().get(i)))
                            .toList();
                    return readsColumns(arguments)
                            ? HostedCalls.call(
                                    handle(SessionCall.CATALOG), function.signature(), arguments, function.result())
                            : context.sessionCall(
                                    new SessionCall(schema, function.signature(), arguments, function.result()));
                });
    }

    /** A cast to {@code regclass} or its like, or null if it needs no catalog or has none. */
    @Nullable
    Expr toObjectName(Expr value, SqlType type) {
        if (!context.hasSession()
                || (value instanceof Expr.Literal literal && literal.value().isNull())) {
            return null;
        }
        SqlType source = value.type().scalar().kind().category() == 'N' ? SqlType.OID : SqlType.TEXT;
        Expr operand = resolver.cast(
                new NamingLiterals(context).current(value, type),
                type.isArray() ? source.array() : source,
                CastContext.EXPLICIT);
        Expr named = catalog(Relations.SYSTEM_SCHEMA, type.toString(), List.of(operand))
                .orElse(null);
        return named == null || type.firstIndex() == 1 ? named : new Expr.Cast(named, type, false);
    }

    /** How well the arguments suit it, or a negative number if they don't. A literal is taken for text where it can be. */
    private static int fit(SystemObjects.CatalogFunction function, List<Expr> given) {
        if (function.parameters().size() != given.size()) {
            return -1;
        }
        int fit = 0;
        for (int i = 0; i < given.size(); i++) {
            SqlType from = given.get(i).type();
            SqlType to = function.parameters().get(i);
            boolean isUnknown = from.kind() == TypeKind.UNKNOWN;
            if ((isUnknown && to.kind() == TypeKind.XID)
                    || !(Resolver.canCast(from, to, CastContext.IMPLICIT)
                            || (to.kind() == TypeKind.REGCLASS && from.kind().isString()))) {
                return -1;
            }
            fit += from.isSameType(to) || (isUnknown && to.kind().isString()) ? 1 : 0;
        }
        return fit;
    }

    /** An OID is as good as the name that it stands for, and saves looking that up. */
    private Expr argument(Expr given, SqlType type) {
        boolean isOid = type.kind().namesObjects() && given.type().kind().category() == 'N';
        return resolver.cast(given, isOid ? SqlType.OID : type, CastContext.EXPLICIT);
    }

    private Expr handle(String name) {
        return context.sessionCall(new SessionCall(Relations.SYSTEM_SCHEMA, name, List.of(), SqlType.INT8));
    }

    private static boolean readsColumns(List<Expr> arguments) {
        return arguments.stream().anyMatch(argument -> !Exprs.columns(argument).isEmpty());
    }
}
