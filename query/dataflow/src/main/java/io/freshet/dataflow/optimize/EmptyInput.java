package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Gives an aggregate without keys its row for an empty input, by adding one row of NULLs that every fold skips. */
final class EmptyInput {
    private EmptyInput() {}

    static Node seed(Graph graph, Node aggregate) {
        Node input = aggregate.input();
        List<Expr> arguments = new ArrayList<>();
        List<Fold> folds = new ArrayList<>();
        for (Fold fold : ((Op.Aggregate) aggregate.op()).folds()) {
            Function<Expr, Integer> columnOf = argument -> {
                arguments.add(argument);
                return arguments.indexOf(argument);
            };
            folds.add(
                    fold.countsRows()
                            ? Fold.of(fold.kind(), columnOf.apply(Exprs.TRUE), fold.type())
                            : fold.map(column -> columnOf.apply(input.column(column))));
        }
        Node rows = graph.project(input, arguments);
        Node seed = graph.add(new Op.Constant(rows.types(), List.of(Collections.nCopies(rows.width(), Datum.NULL))));
        return graph.add(new Op.Aggregate(List.of(), folds, false), graph.add(new Op.Union(), rows, seed));
    }
}
