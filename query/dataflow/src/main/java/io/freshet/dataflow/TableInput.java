package io.freshet.dataflow;

import io.freshet.plan.TableDef;
import java.util.List;

/**
 * A table that a group reads.
 *
 * @param columns the places of the columns that fed rows must hold, ascending; there may be none
 */
public record TableInput(TableDef table, List<Integer> columns) {}
