package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.List;

/** Prepares the columns that operators hash or sort by. */
final class Keys {
    private Keys() {}

    /** A form of the value that is encoded alike for all equal values of its own type. */
    static Expr canonical(Expr value) {
        return value.type().hasUniqueEncoding() ? value : Exprs.key(value);
    }

    /** The input without the rows that have an ERROR in one of these columns, which are raised. */
    static Node checked(Graph graph, Node input, List<Integer> columns) {
        return graph.filter(
                input,
                columns.stream()
                        .distinct()
                        .map(input::column)
                        .filter(input::mayFail)
                        .map(column -> new Condition(column, Condition.Mode.EVALUATES))
                        .toList());
    }
}
