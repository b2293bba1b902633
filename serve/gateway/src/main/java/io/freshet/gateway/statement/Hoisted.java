package io.freshet.gateway.statement;

import static io.freshet.gateway.statement.ActingCalls.awaiting;
import static io.freshet.gateway.statement.ActingCalls.columnOf;
import static io.freshet.gateway.statement.ActingCalls.columnsOf;
import static io.freshet.gateway.statement.ActingCalls.isKnown;
import static io.freshet.gateway.statement.ActingCalls.once;
import static io.freshet.gateway.statement.ActingCalls.when;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.function.HostedCalls;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.Plan;
import io.freshet.sql.bound.ActingMark;
import io.freshet.sql.rel.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A plan with its calls that act taken to the top: it gives the outputs of those rows that meet the condition.
 *
 * @param pending the columns of the rows that are errors until some call has been made
 */
record Hoisted(Plan rows, BitSet pending, Expr condition, List<Expr> outputs) {
    /** Each row gets its number, by which a column with calls chooses its value. */
    static Hoisted of(Plan.Values values) {
        List<List<Expr>> written = values.rows();
        Plan rows = new Plan.Values(
                Lists.append(values.types(), SqlType.INT8),
                IntStream.range(0, written.size())
                        .mapToObj(i -> Lists.<Expr>append(
                                Lists.map(
                                        written.get(i),
                                        each -> HostedCalls.actIn(each) ? Exprs.nullOf(each.type()) : each),
                                Exprs.int8(i)))
                        .toList());
        List<Expr> outputs = new ArrayList<>(columnsOf(values));
        for (int i = 0; i < outputs.size(); i++) {
            int place = i;
            List<Expr> column = Lists.map(written, row -> row.get(place));
            if (column.stream().anyMatch(HostedCalls::actIn)) {
                outputs.set(
                        i,
                        chosenBy(
                                columnsOf(rows).getLast(),
                                column,
                                values.types().get(i)));
            }
        }
        return new Hoisted(rows, new BitSet(), Exprs.TRUE, outputs);
    }

    /** Whether an expression over the rows may have to wait for a call. */
    boolean waits(Expr expr) {
        return HostedCalls.actIn(expr) || Exprs.columns(expr).intersects(pending);
    }

    /** The rows that meet the condition, or may yet. */
    Plan candidates() {
        return condition.equals(Exprs.TRUE) ? rows : new Plan.Filter(rows, HostedCalls.mayHold(condition));
    }

    /** A plan that makes all the calls. */
    Plan plan() {
        Plan kept = filtered(rows, condition);
        return outputs.equals(columnsOf(rows)) ? kept : new Plan.Project(kept, outputs);
    }

    /** A plan that makes none: the rows that are known to meet the condition, with NULL for each output that waits. */
    Plan knownRows() {
        return new Hoisted(rows, pending, orNull(condition), Lists.map(outputs, this::orNull)).plan();
    }

    Expr orNull(Expr value) {
        return waits(value) ? once(isKnown(List.of(value)), value) : value;
    }

    private static Plan filtered(Plan input, Expr test) {
        return test.equals(Exprs.TRUE) ? input : new Plan.Filter(input, test);
    }

    static Hoisted unchanged(Plan plan) {
        return new Hoisted(plan, new BitSet(), Exprs.TRUE, columnsOf(plan));
    }

    /** Each branch gets columns of its own, after one with its number. So the first branch's rows are tried first. */
    static Hoisted union(List<Hoisted> branches, List<SqlType> types) {
        List<Expr> blank = Stream.concat(
                        Stream.of(SqlType.INT8), branches.stream().flatMap(branch -> branch.rows.types().stream()))
                .<Expr>map(Exprs::nullOf)
                .toList();
        List<Plan> widened = new ArrayList<>();
        List<Hoisted> placed = new ArrayList<>();
        BitSet pending = new BitSet();
        int start = 1;
        for (Hoisted branch : branches) {
            List<Expr> row = new ArrayList<>(blank);
            row.set(0, Exprs.int8(placed.size()));
            placed.add(branch.shifted(start));
            pending.or(placed.getLast().pending);
            for (Expr column : columnsOf(branch.rows)) {
                row.set(start++, column);
            }
            widened.add(new Plan.Project(branch.rows, row));
        }
        Expr number = new Expr.Column(0, SqlType.INT8);
        return new Hoisted(
                new Plan.UnionAll(widened),
                pending,
                chosenBy(number, Lists.map(placed, Hoisted::condition), SqlType.BOOLEAN),
                IntStream.range(0, types.size())
                        .mapToObj(
                                i -> chosenBy(number, Lists.map(placed, branch -> branch.outputs.get(i)), types.get(i)))
                        .toList());
    }

    private static Expr chosenBy(Expr number, List<Expr> values, SqlType type) {
        return new Expr.Case(
                IntStream.range(0, values.size())
                        .mapToObj(i ->
                                new Expr.When(new Expr.Compare(Comparison.EQUAL, number, Exprs.int8(i)), values.get(i)))
                        .toList(),
                Exprs.nullOf(type),
                type);
    }

    boolean hasUndecidedRows() {
        return waits(condition);
    }

    boolean hasCalls() {
        return hasUndecidedRows() || outputs.stream().anyMatch(this::waits);
    }

    Hoisted orElsePlain() {
        return hasCalls() ? this : unchanged(plan());
    }

    Hoisted project(List<Expr> values) {
        return new Hoisted(rows, pending, condition, Lists.map(values, each -> Exprs.substitute(each, outputs)));
    }

    Hoisted filter(Expr predicate) {
        List<Expr> early = new ArrayList<>();
        List<Expr> late = new ArrayList<>(List.of(condition));
        for (Expr marked : Exprs.conjuncts(Exprs.substitute(predicate, outputs))) {
            Expr test = ActingMark.PLACE.replaced(marked, Hoisted::leastOf);
            if (waits(test)) {
                if (!test.equals(marked)) {
                    throw Hoisting.refusal("that decides the count");
                }
                late.add(test);
            } else if (!pending.isEmpty() && Exprs.canFail(test)) {
                // It must not fail for a row that a limit below never gives.
                early.add(HostedCalls.mayHold(test));
                late.add(test);
            } else {
                early.add(test);
            }
        }
        return new Hoisted(filtered(rows, Exprs.and(early)), pending, Exprs.and(late), outputs);
    }

    /** Of a row's number that {@link Turns#ranked} gives. */
    private static Expr leastOf(Expr number) {
        return number instanceof Expr.Case once ? once.branches().getFirst().result() : number;
    }

    /** A row whose arrays are not known gives one row, which waits for them. */
    Hoisted expand(List<Expr> written) {
        List<Expr> arrays = project(written).outputs;
        Datum oneNull = ValueType.of(SqlType.TEXT.array()).parse("{NULL}");
        Plan expanded = new Plan.Expand(
                candidates(),
                Lists.map(arrays, array -> when(isKnown(arrays), array, new Expr.Literal(oneNull, array.type()))));
        Expr given = when(isKnown(arrays), Exprs.TRUE, when(condition, awaiting(arrays), Exprs.FALSE));
        List<Expr> added = columnsOf(expanded)
                .subList(rows.types().size(), expanded.types().size());
        return new Hoisted(
                expanded,
                pending,
                Exprs.and(condition, given),
                Lists.concat(outputs, Lists.map(added, element -> once(given, element))));
    }

    /** With expressions for a row in which this one's starts at a later column. */
    Hoisted shifted(int start) {
        BitSet moved = new BitSet();
        pending.stream().forEach(column -> moved.set(start + column));
        return new Hoisted(
                rows,
                moved,
                Exprs.shiftColumns(condition, start),
                Lists.map(outputs, output -> Exprs.shiftColumns(output, start)));
    }

    /** A group waits for the calls of all its rows. It is empty if the calls decide what the groups are. */
    Optional<Hoisted> aggregate(Plan.Aggregate original) {
        List<Expr> keys = project(original.keys()).outputs;
        if (keys.stream().anyMatch(this::waits)) {
            return Optional.empty();
        }
        if (!hasCalls()) {
            return Optional.of(unchanged(original.mapInputs(_ -> plan())));
        }
        Plan input = new Plan.Project(candidates(), Lists.append(outputs, condition));
        AggregateCall all =
                AggregateCall.of(AggregateKind.MIN, List.of(columnOf(input, outputs.size())), SqlType.BOOLEAN);
        Plan groups = new Plan.Aggregate(input, original.keys(), Lists.append(original.calls(), all));
        int last = original.types().size();
        BitSet undecided = new BitSet();
        undecided.set(last);
        Expr decided = columnOf(groups, last);
        List<Expr> results = new ArrayList<>(columnsOf(original));
        results.subList(keys.size(), last).replaceAll(result -> once(decided, result));
        return Optional.of(new Hoisted(groups, undecided, decided, results));
    }
}
