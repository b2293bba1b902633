package io.freshet.sql.rel;

import io.freshet.expr.Expr;
import java.util.List;

/**
 * A subquery without its dependence on an outer query. For any outer row, the subquery's rows are those rows of {@code
 * rel} that meet the conditions. It has the subquery's columns, and any more that the conditions need.
 */
record Unnested(Rel rel, List<Expr> conditions) {}
