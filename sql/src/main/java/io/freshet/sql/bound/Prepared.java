package io.freshet.sql.bound;

import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A bound statement and its inputs. The values that its {@code Expr.Param}s read are the client's parameters, followed
 * by the result of each session call.
 */
public record Prepared(Bound statement, List<SqlType> parameterTypes, List<SessionCall> sessionCalls) {}
