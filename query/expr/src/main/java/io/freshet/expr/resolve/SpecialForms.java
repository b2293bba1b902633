package io.freshet.expr.resolve;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.PostgresCatalog;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeDetail;
import io.freshet.expr.TypeKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.Ascii;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is written as a call of a function, and stands for another expression than a call of one of its overloads. */
final class SpecialForms {
    private final Resolver resolver;
    private final Predicates predicates;

    SpecialForms(Resolver resolver, Predicates predicates) {
        this.resolver = resolver;
        this.predicates = predicates;
    }

    /** The expression, or null for an ordinary call. */
    @Nullable
    Expr of(String name, List<Expr> arguments) {
        if (arguments.isEmpty()) {
            return clock(name);
        }
        return switch (name) {
            case "coalesce" -> coalesce(arguments);
            case "greatest", "least" -> extreme(name, arguments);
            case "nullif" -> arguments.size() == 2 ? predicates.nullIf(arguments.get(0), arguments.get(1)) : null;
            default -> arguments.size() == 1 ? unary(name, arguments.getFirst()) : null;
        };
    }

    private Expr coalesce(List<Expr> arguments) {
        List<Expr> operands = resolver.unify("COALESCE", arguments);
        return Evaluator.foldNode(
                new Expr.Coalesce(operands, operands.getFirst().type()));
    }

    private Expr extreme(String name, List<Expr> arguments) {
        List<Expr> operands = resolver.unify(Ascii.upper(name), arguments);
        SqlType type = operands.getFirst().type();
        if (type.kind().isShape()) {
            throw new SqlException(
                    SqlState.UNDEFINED_FUNCTION, "could not identify a comparison function for type " + type);
        }
        Comparisons.operandTypes("<", type, type);
        return Evaluator.foldNode(new Expr.Call(name, Exactness.checked(name, operands), type));
    }

    private @Nullable Expr clock(String name) {
        SqlType type = switch (name) {
            case "now", "current_timestamp", "transaction_timestamp", "statement_timestamp" -> SqlType.TIMESTAMPTZ;
            case "localtimestamp" -> SqlType.TIMESTAMP;
            case "current_date" -> SqlType.DATE;
            case "localtime" -> SqlType.TIME;
            case "current_time" -> throw SqlException.unsupported("current_time, which has a zone,");
            case "random", "gen_random_uuid", "uuidv4", "uuidv7", "clock_timestamp", "timeofday" ->
                throw SqlException.unsupported(name + "(), which gives a different result each time,");
            default -> null;
        };
        return type == null ? null : resolver.cast(resolver.now(), type, CastContext.EXPLICIT);
    }

    private @Nullable Expr unary(String name, Expr argument) {
        return switch (name) {
            case "citext" -> resolver.cast(argument, SqlType.named(name, List.of()), CastContext.EXPLICIT);
            case "age" -> resolver.function(name, List.of(resolver.function("current_date", List.of()), argument));
            case "timezone" ->
                resolver.cast(
                        argument,
                        argument.type().kind() == TypeKind.TIMESTAMP ? SqlType.TIMESTAMPTZ : SqlType.TIMESTAMP,
                        CastContext.EXPLICIT);
            // The types of a followed database have no OIDs here.
            case "pg_typeof" ->
                argument.type().scalar().detail() instanceof TypeDetail.Named
                        ? Exprs.text(argument.type().withoutModifier().toString())
                        : new Expr.Literal(Datum.of(argument.type().oid()), SqlType.of(TypeKind.REGTYPE));
            default -> PostgresCatalog.categoryOf(name).isPresent() ? castTo(name, argument) : null;
        };
    }

    /** A type's name casts to it. Where there is no such cast, it is a function's name. */
    private @Nullable Expr castTo(String name, Expr argument) {
        try {
            return resolver.cast(argument, SqlType.named("pg_catalog." + name, List.of()), CastContext.EXPLICIT);
        } catch (SqlException e) {
            if (e.state() != SqlState.CANNOT_COERCE) {
                throw e;
            }
            return null;
        }
    }
}
