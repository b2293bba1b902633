package io.freshet.sql.rel;

import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import java.util.List;

/** Keeps rows from a subquery's joins while no outer row reaches it, if their keys could fail. Unlike a {@link Domain}, it multiplies no rows. */
final class SubqueryGate {
    private final Hazards hazards;

    /** Stands for the outer query until the subquery has been unnested, which must not look into that. */
    private final Rel mark;

    SubqueryGate(Hazards hazards, ColumnIds ids) {
        this.hazards = hazards;
        this.mark = Rel.UNIT.project(List.of(Exprs.TRUE), List.of(ids.fresh(SqlType.BOOLEAN)));
    }

    Rel placedIn(Rel rel) {
        if (!hazards.inComparedValues(rel) || rel.readsRecursion()) {
            return rel;
        }
        return Rel.of(
                rel.step()
                        .mapInputs(input -> hazards.comparesFailingValue(rel, input)
                                ? placedIn(input).join(JoinKind.SEMI, mark, Exprs.TRUE)
                                : placedIn(input)),
                rel.columns());
    }

    /** The relation that it has been placed in, with the gate open while there are any of these outer rows. */
    Rel openedBy(Rel outer, Rel rel) {
        if (rel.equals(mark)) {
            return outer.aggregate(List.of(Exprs.TRUE), List.of(), mark.columns());
        }
        Step step = rel.step().mapInputs(input -> openedBy(outer, input));
        return step.inputs().equals(rel.step().inputs()) ? rel : Rel.of(step, rel.columns());
    }
}
