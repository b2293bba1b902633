package io.freshet.dataflow.graph;

import io.freshet.expr.Expr;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import java.util.Optional;

/** The table's column whose values a node's column holds unchanged. */
public record Origin(TableDef table, int column) {
    public ColumnDef definition() {
        return table.columns().get(column);
    }

    /** Nothing if the column is computed, or comes through an operation that isn't followed. */
    public static Optional<Origin> of(Node node, int column) {
        Node at = node;
        int place = column;
        while (place >= 0) {
            if (at.op() instanceof Op.Source(Plan.TableScan scan)) {
                return Optional.of(new Origin(scan.table(), place));
            }
            at = at.unfused();
            place = placeAmongInputs(at.op(), place);
            Node next = null;
            for (int side = 0; side < at.inputs().size() && next == null && place >= 0; side++) {
                Node input = at.inputs().get(side);
                next = place < input.width() ? input : null;
                place -= next == null ? input.width() : 0;
            }
            if (next == null) {
                break;
            }
            at = next;
        }
        return Optional.empty();
    }

    /** Where the column is, counting through all the inputs' columns, or -1. */
    private static int placeAmongInputs(Op op, int column) {
        return switch (op) {
            case Op.Project project -> project.outputs().get(column) instanceof Expr.Column plain ? plain.index() : -1;
            case Op.Aggregate aggregate ->
                column < aggregate.keys().size() ? aggregate.keys().get(column) : -1;
            case Op.Filter _, Op.Lookup _, Op.Join _, Op.Index _, Op.Exchange _, Op.Broadcast _, Op.Boundary _ ->
                column;
            default -> -1;
        };
    }
}
