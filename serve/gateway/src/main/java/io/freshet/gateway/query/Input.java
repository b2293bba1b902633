package io.freshet.gateway.query;

import io.freshet.expr.Expr;
import io.freshet.expr.eval.Evaluator;
import io.freshet.plan.ViewDef;
import io.freshet.source.Operation;
import java.util.List;

/** A leaf of a query with its filter. Each gives rows with all the leaf's columns, though unread ones may be NULL. */
sealed interface Input {
    record View(ViewDef view, Expr filter) implements Input {}

    /**
     * A source's table.
     *
     * @param scan the read as a primary runs it
     * @param columns those that the query or the filter reads, ascending
     */
    record Table(Operation.Scan scan, int[] columns, Evaluator filter) implements Input {
        String source() {
            return scan.table().source();
        }
    }

    record Computed(String schema, String name, List<Evaluator> arguments, int width, Evaluator filter)
            implements Input {}

    record Values(List<List<Evaluator>> rows, int width, Evaluator filter) implements Input {}
}
