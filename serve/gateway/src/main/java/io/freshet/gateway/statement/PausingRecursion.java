package io.freshet.gateway.statement;

import static io.freshet.gateway.statement.ActingCalls.awaiting;
import static io.freshet.gateway.statement.ActingCalls.columnsOf;
import static io.freshet.gateway.statement.ActingCalls.once;
import static io.freshet.gateway.statement.ActingCalls.when;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.HostedCalls;
import io.freshet.gateway.system.Demands;
import io.freshet.plan.Plan;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Takes a recursion's calls above it. It pauses at each row that waits for a call, and that row stands for all that would come of it. So
 * only its origin and its round are known. Two columns go before a row's own: whether it waits, and for which call.
 */
final class PausingRecursion {
    private static final Expr WAITS = new Expr.Column(0, SqlType.BOOLEAN);
    private static final Expr CALL = new Expr.Column(1, SqlType.TEXT);
    private static final List<SqlType> ADDED = List.of(WAITS.type(), CALL.type());

    private PausingRecursion() {}

    static Hoisted of(Plan.Recursive recursion) {
        int own = recursion.step().types().size();
        Plan rows = new Plan.Recursive(
                pausing(recursion.base(), own),
                pausing(resumed(recursion.step()), own),
                recursion.distinct(),
                recursion.rounds(),
                recursion.wanted(),
                null);
        Expr condition = ActingCalls.partsOf(recursion, HostedCalls::acts).stream()
                .findFirst()
                .map(any -> when(WAITS, Demands.askingAgain(any, CALL), Exprs.TRUE))
                .orElse(Exprs.TRUE);
        List<Expr> outputs = new ArrayList<>(ownColumnsOf(rows));
        outputs.subList(0, own).replaceAll(output -> once(condition, output));
        return new Hoisted(rows, new BitSet(), condition, outputs);
    }

    private static Plan pausing(Plan term, int own) {
        Hoisted rows = Hoisting.of(term);
        Expr call = Demands.awaitedBy(when(
                rows.condition(),
                awaiting(rows.outputs().stream().filter(rows::waits).toList()),
                Exprs.FALSE));
        Expr goesOn = new Expr.IsNull(call);
        List<Expr> outputs = new ArrayList<>(rows.outputs());
        outputs.subList(0, own).replaceAll(output -> once(goesOn, output));
        return new Plan.Project(
                new Plan.Filter(rows.rows(), when(goesOn, rows.condition(), Exprs.TRUE)),
                Lists.concat(List.of(new Expr.Not(goesOn), call), outputs));
    }

    /** A step that reads only the rows which don't wait. */
    private static Plan resumed(Plan step) {
        return switch (step) {
            case Plan.RecursiveScan(List<SqlType> types) -> {
                Plan scan = new Plan.RecursiveScan(Lists.concat(ADDED, types));
                yield new Plan.Project(new Plan.Filter(scan, new Expr.Not(WAITS)), ownColumnsOf(scan));
            }
            case Plan.Recursive inner ->
                new Plan.Recursive(
                        resumed(inner.base()),
                        inner.step(),
                        inner.distinct(),
                        inner.rounds(),
                        inner.wanted(),
                        inner.finite());
            default -> step.mapInputs(PausingRecursion::resumed);
        };
    }

    private static List<Expr> ownColumnsOf(Plan rows) {
        return columnsOf(rows).subList(ADDED.size(), rows.types().size());
    }
}
