package io.freshet.sql.bound;

import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A bound statement and its inputs. The values that its {@code Expr.Param}s read are the client's parameters, followed
 * by the result of each session call.
 *
 * @param afterFirstRow how much of the other rows PostgreSQL has computed when it has given a query's first
 */
public record Prepared(
        Bound statement,
        List<SqlType> parameterTypes,
        List<SessionCall> sessionCalls,
        Computed afterFirstRow,
        Lookups lookups,
        List<ResultOrigin> origins) {}
