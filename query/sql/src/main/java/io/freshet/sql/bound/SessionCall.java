package io.freshet.sql.bound;

import io.freshet.expr.Expr;
import io.freshet.expr.SqlType;
import java.util.List;

/**
 * A call that the session answers once for each execution.
 *
 * @param arguments they read no column, but may read parameters and earlier calls
 */
public record SessionCall(String schema, String name, List<Expr> arguments, SqlType type) {}
