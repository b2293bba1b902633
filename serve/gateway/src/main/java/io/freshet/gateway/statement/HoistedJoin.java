package io.freshet.gateway.statement;

import static io.freshet.gateway.statement.ActingCalls.awaiting;
import static io.freshet.gateway.statement.ActingCalls.columnOf;
import static io.freshet.gateway.statement.ActingCalls.columnsOf;
import static io.freshet.gateway.statement.ActingCalls.extended;
import static io.freshet.gateway.statement.ActingCalls.isKnown;
import static io.freshet.gateway.statement.ActingCalls.once;
import static io.freshet.gateway.statement.ActingCalls.when;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.function.HostedCalls;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Takes the calls of a join's sides above it. A left row that can't be joined before some call is made goes around the join, and waits. */
record HoistedJoin(Hoisted left, Hoisted right, Plan.Join original) {
    Hoisted hoisted() {
        List<Expr> needs = needs();
        Hoisted ready = needs.isEmpty() ? left : readyRows(isKnown(needs));
        Hoisted pairs = beside(ready, right, JoinKind.INNER, Exprs.TRUE);
        List<Expr> early = new ArrayList<>();
        List<Expr> late = new ArrayList<>();
        for (Expr test : Exprs.conjuncts(original.condition())) {
            (pairs.waits(Exprs.substitute(test, pairs.outputs())) ? late : early).add(test);
        }
        JoinKind kind = original.kind();
        if (kind != JoinKind.INNER && !late.isEmpty()) {
            throw Hoisting.refusal("that decides what an outer join or a subquery matches");
        }
        Expr on = Exprs.substitute(Exprs.and(early), pairs.outputs());
        Hoisted joined = beside(ready, kind == JoinKind.LEFT ? paddable() : right, kind, on)
                .filter(Exprs.and(late));
        return needs.isEmpty() ? joined : withWaitingRows(joined, needs);
    }

    /**
     * What must be known of a left row before it is joined. That includes its condition if a subquery is computed for it, or if the join
     * could fail for it: PostgreSQL would never get there with a row whose lock is another's.
     */
    private List<Expr> needs() {
        int width = left.outputs().size();
        List<Expr> needs = new ArrayList<>();
        boolean needsOutcome = left.hasCalls()
                && !ActingCalls.partsOf(original.right(), ActingMark.COPY::isOn).isEmpty();
        for (Expr test : Exprs.conjuncts(original.condition())) {
            for (Expr part : test instanceof Expr.Compare ? test.children() : List.of(test)) {
                BitSet read = Exprs.columns(part).get(0, width);
                read.stream().mapToObj(left.outputs()::get).filter(left::waits).forEach(needs::add);
                if (!left.hasUndecidedRows() || read.isEmpty() || !Exprs.canFail(part) || HostedCalls.actIn(part)) {
                    continue;
                }
                if (read.equals(Exprs.columns(part))) {
                    needs.add(Exprs.substitute(part, left.outputs()));
                } else {
                    needsOutcome = true;
                }
            }
        }
        return needsOutcome ? Lists.append(needs, left.condition()) : needs;
    }

    /** The left rows that can be joined, followed by their outputs. Those that the join reads wait no longer. */
    private Hoisted readyRows(Expr isReady) {
        int width = left.rows().types().size();
        Plan rows = extended(
                new Plan.Filter(left.candidates(), isReady),
                Lists.map(left.outputs(), output -> once(isReady, output)));
        BitSet read = Exprs.columns(original.condition());
        return new Hoisted(
                rows,
                left.pending(),
                left.condition(),
                IntStream.range(0, left.outputs().size())
                        .mapToObj(i -> read.get(i)
                                ? columnOf(rows, width + i)
                                : left.outputs().get(i))
                        .toList());
    }

    private Hoisted withWaitingRows(Hoisted joined, List<Expr> needs) {
        Expr isReady = isKnown(needs);
        List<SqlType> types = joined.rows().types();
        Plan waiting = extended(
                new Plan.Filter(left.candidates(), new Expr.Not(isReady)),
                Lists.map(types.subList(left.rows().types().size(), types.size()), Exprs::nullOf));
        Expr reached = when(isReady, Exprs.TRUE, when(left.condition(), awaiting(needs), Exprs.FALSE));
        List<Expr> others =
                joined.outputs().subList(left.outputs().size(), joined.outputs().size());
        return new Hoisted(
                new Plan.UnionAll(List.of(joined.rows(), waiting)),
                joined.pending(),
                when(reached, joined.condition(), Exprs.FALSE),
                Lists.concat(left.outputs(), Lists.map(others, output -> once(reached, output))));
    }

    /** The right side of a left join: a row of NULLs meets the condition, and no output is known before that is. */
    private Hoisted paddable() {
        if (!right.hasCalls()) {
            return right;
        }
        Plan marked = extended(right.candidates(), List.of(Exprs.TRUE));
        Expr present = columnsOf(marked).getLast();
        Expr given = when(present, right.condition(), Exprs.FALSE);
        return new Hoisted(
                marked,
                right.pending(),
                when(present, right.condition(), Exprs.TRUE),
                Lists.map(right.outputs(), output -> when(new Expr.Not(given), Exprs.nullOf(output.type()), output)));
    }

    private static Hoisted beside(Hoisted first, Hoisted other, JoinKind kind, Expr on) {
        Hoisted second = other.shifted(first.rows().types().size());
        second.pending().or(first.pending());
        return new Hoisted(
                new Plan.Join(kind, first.rows(), second.rows(), on),
                second.pending(),
                Exprs.and(first.condition(), second.condition()),
                kind.keepsRight() ? Lists.concat(first.outputs(), second.outputs()) : first.outputs());
    }
}
