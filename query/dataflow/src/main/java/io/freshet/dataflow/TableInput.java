package io.freshet.dataflow;

import io.freshet.expr.Expr;
import io.freshet.plan.TableDef;
import java.util.List;

/**
 * A table that a group reads.
 *
 * @param columns the places of the columns that fed rows must hold, ascending; there may be none
 * @param condition over the table's columns. A row for which it is false or NULL changes nothing, and need not be fed.
 */
public record TableInput(TableDef table, List<Integer> columns, Expr condition) {}
