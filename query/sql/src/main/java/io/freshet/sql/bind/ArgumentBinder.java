package io.freshet.sql.bind;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.CastContext;
import io.freshet.expr.resolve.Resolver;
import io.freshet.sql.ast.Parsed;
import io.freshet.sql.ast.Query;
import io.freshet.sql.ast.Statement;
import io.freshet.sql.bound.Computed;
import io.freshet.sql.bound.Environment;
import io.freshet.sql.bound.Prepared;
import java.util.List;
import java.util.stream.IntStream;

/** Binds the arguments of an EXECUTE, which are converted to their parameters' types by assignment casts. */
public final class ArgumentBinder {
    private ArgumentBinder() {}

    public static Prepared bind(Parsed select, Environment environment, List<SqlType> types) {
        Query query = ((Statement.Select) select.statement()).query();
        return Context.bind(environment, List.of(), 0, context -> {
            Selection arguments = new QueryBinder(context).bind(query, Scope.root(Clause.FROM));
            if (!arguments.rel().columns().isEmpty()) {
                throw SqlException.unsupported(
                        "an aggregate, window or set-returning function in an argument of EXECUTE");
            }
            List<Expr> given = arguments.values();
            List<Expr> converted = IntStream.range(0, types.size())
                    .mapToObj(i -> convert(context, given.get(i), types.get(i), i + 1))
                    .toList();
            return context.prepared(StatementBinder.select(arguments.withValues(converted), context), Computed.NONE);
        });
    }

    private static Expr convert(Context context, Expr argument, SqlType type, int number) {
        if (!Resolver.canCast(argument.type(), type, CastContext.ASSIGNMENT)) {
            throw new SqlException(
                    SqlState.DATATYPE_MISMATCH,
                    "parameter $" + number + " of type " + argument.type().withoutModifier()
                            + " cannot be coerced to the expected type " + type);
        }
        return context.resolver.cast(argument, type, CastContext.ASSIGNMENT);
    }
}
