package io.freshet.gateway.statement;

import io.freshet.core.SqlException;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.resolve.Zoning;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.Bound;
import io.freshet.sql.bound.Computed;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A query whose rows are fetched later than they were read. PostgreSQL computes them as they are fetched, in the time zone of
 * that time.
 *
 * @param planned for the zone that the rows are in now
 * @param kept columns of the last projection's input, which follow the plan's own in each row
 */
public record OpenQuery(Planned planned, List<Expr.Column> kept) {
    /** With what it takes to compute its results again in another zone, unless keeping that could bring out an error. */
    public static OpenQuery ofCursor(Planned planned) {
        if (!(planned.query().select().plan() instanceof Plan.Project(Plan input, List<Expr> outputs))) {
            return new OpenQuery(planned, List.of());
        }
        boolean mayHoldErrors = Stream.of(Plan.Project.class, Plan.Aggregate.class, Plan.Window.class)
                .anyMatch(computing -> !input.find(computing).isEmpty());
        BitSet read = new BitSet();
        outputs.stream()
                .filter(output -> Exprs.anyMatch(output, Zoning::varies))
                .filter(output -> !mayHoldErrors || !Exprs.anyMatch(output, OpenQuery::maySkipOperands))
                .forEach(output -> read.or(Exprs.columns(output)));
        return new OpenQuery(
                planned,
                read.stream()
                        .mapToObj(place -> new Expr.Column(place, input.types().get(place)))
                        .toList());
    }

    private static boolean maySkipOperands(Expr node) {
        return node instanceof Expr.Case
                || node instanceof Expr.Coalesce
                || node instanceof Expr.And
                || node instanceof Expr.Or;
    }

    /** The query that gives the rows with their kept columns. */
    public Planned toRun() {
        Bound.Select select = planned.query().select();
        if (kept.isEmpty() || !(select.plan() instanceof Plan.Project(Plan input, List<Expr> outputs))) {
            return planned;
        }
        Plan wider = new Plan.Project(
                input, Stream.concat(outputs.stream(), kept.stream()).toList());
        return planned.with(
                planned.prepared().sessionCalls(),
                new Bound.Select(select.columns(), wider, select.order(), select.offset(), select.limit()));
    }

    /**
     * What makes each row that is left one of the other zone, or nothing if it stays. It fails with 0A000 if that would take
     * the query's inputs, or if the rows' zone depends on PostgreSQL's plan.
     *
     * @param moved the same statement, planned in that zone
     */
    public List<Expr> conversionTo(Planned moved, Computed computed) {
        Bound.Select old = planned.query().select();
        Bound.Select next = moved.query().select();
        if (computed == Computed.ALL) {
            return List.of();
        }
        require(planned.prepared().sessionCalls().equals(moved.prepared().sessionCalls()));
        if (old.equals(next)) {
            return List.of();
        }
        require(computed == Computed.NONE);
        if (!(old.plan() instanceof Plan.Project(Plan input, List<Expr> early)
                && next.plan() instanceof Plan.Project(Plan nextInput, List<Expr> late))) {
            throw refusal();
        }
        require(input.equals(nextInput)
                && early.size() == late.size()
                && next.equals(new Bound.Select(old.columns(), next.plan(), old.order(), old.offset(), old.limit())));
        old.order().forEach(key -> require(early.get(key.column()).equals(late.get(key.column()))));
        List<Expr> row = new ArrayList<>();
        IntStream.range(0, late.size())
                .mapToObj(place -> early.get(place).equals(late.get(place))
                        ? new Expr.Column(place, late.get(place).type())
                        : Exprs.replaceColumns(late.get(place), column -> keptIn(late.size(), column)))
                .forEach(row::add);
        kept.forEach(column -> row.add(keptIn(late.size(), column)));
        return row;
    }

    private Expr keptIn(int width, Expr.Column column) {
        int place = kept.stream().map(Expr.Column::index).toList().indexOf(column.index());
        require(place >= 0);
        return new Expr.Column(width + place, column.type());
    }

    private static void require(boolean possible) {
        if (!possible) {
            throw refusal();
        }
    }

    private static SqlException refusal() {
        return SqlException.unsupported("fetching rows that depend on the time zone after it has changed");
    }
}
