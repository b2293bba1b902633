package io.freshet.gateway.live;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.expr.eval.Evaluator;
import io.freshet.expr.value.ValueType;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A join that the binder has made of a subquery. Once the subquery's rows are known, it is only a condition on the other side's, which an
 * index can serve: {@code desk IN (SELECT ...)} becomes {@code desk = 1 OR desk = 2}.
 *
 * @param summary the aggregate between the rows and the join, if there is one
 */
record Subquery(Plan.Join join, LiveQuery rows, Plan.@Nullable Aggregate summary) {
    /** Each becomes part of a filter. */
    private static final int MOST_ROWS = 2000;

    static Subquery of(Plan.Join join) {
        return switch (join.kind()) {
            case SEMI, ANTI ->
                new Subquery(join, LiveQuery.ofRows(onlyTested(join, withoutDistinct(join.right()))), null);
            case LEFT -> ofValue(join);
            case INNER, FULL -> throw LiveQuery.refusal("a join");
        };
    }

    /** A subquery under OR, or one that stands for a value. At most one of its rows matches a row of the other side. */
    private static Subquery ofValue(Plan.Join join) {
        if (join.right() instanceof Plan.Aggregate summary
                && (isDistinctOnMatched(join, summary) || isOnlyRow(summary))) {
            List<Expr> needed = new ArrayList<>(summary.keys());
            summary.calls().forEach(call -> needed.addAll(call.arguments()));
            return new Subquery(
                    join,
                    LiveQuery.ofRows(new Plan.Project(
                            summary.calls().isEmpty() ? withoutDistinct(summary.input()) : summary.input(), needed)),
                    summary);
        }
        if (join.condition().equals(Exprs.TRUE)
                && join.right() instanceof Plan.Project row
                && !row.outputs().isEmpty()
                && row.outputs().getLast().equals(Exprs.int8(1))) {
            return new Subquery(join, LiveQuery.ofRows(row), null);
        }
        throw LiveQuery.refusal("a join, or a subquery that aggregates or gives a value for each row,");
    }

    private static boolean isDistinctOnMatched(Plan.Join join, Plan.Aggregate summary) {
        int width = join.left().types().size();
        BitSet matched = new BitSet();
        for (Expr test : Exprs.conjuncts(join.condition())) {
            if (test instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                    && (operator == Comparison.EQUAL || operator == Comparison.NOT_DISTINCT)) {
                for (List<Expr> sides : List.of(List.of(left, right), List.of(right, left))) {
                    if (sides.getFirst() instanceof Expr.Column own
                            && Exprs.columns(sides.getLast()).length() <= width) {
                        matched.set(own.index());
                    }
                }
            }
        }
        return summary.calls().isEmpty()
                && IntStream.range(0, summary.keys().size())
                        .allMatch(key ->
                                matched.get(width + key) || summary.keys().get(key) instanceof Expr.Literal);
    }

    /** This is how the binder finds the only row of a subquery, and whether there are more. */
    private static boolean isOnlyRow(Plan.Aggregate summary) {
        return summary.keys().equals(List.of(Exprs.TRUE))
                && summary.calls().stream()
                        .allMatch(call -> call.equals(AggregateCall.of(call.kind(), call.arguments(), call.type()))
                                && (call.arguments().isEmpty()
                                        ? call.kind() == AggregateKind.COUNT
                                        : call.kind() == AggregateKind.MIN));
    }

    private static Plan withoutDistinct(Plan rows) {
        return switch (rows) {
            case Plan.Aggregate distinct
            when distinct.calls().isEmpty() && !distinct.keys().isEmpty() ->
                new Plan.Project(distinct.input(), distinct.keys());
            case Plan.Project _, Plan.Filter _ -> rows.mapInputs(Subquery::withoutDistinct);
            case Plan.TopK top when top.isFence() -> rows.mapInputs(Subquery::withoutDistinct);
            default -> rows;
        };
    }

    /** With NULL for the columns that the join doesn't test, so that their changes concern nobody. */
    private static Plan onlyTested(Plan.Join join, Plan rows) {
        int width = join.left().types().size();
        BitSet tested = Exprs.columns(join.condition());
        List<SqlType> types = rows.types();
        return new Plan.Project(
                rows,
                IntStream.range(0, types.size())
                        .<Expr>mapToObj(i ->
                                tested.get(width + i) ? new Expr.Column(i, types.get(i)) : Exprs.nullOf(types.get(i)))
                        .toList());
    }

    /** What the join gives for this left side, while the subquery has this answer. */
    Plan applyTo(Plan left, Answer answer) {
        List<List<Datum>> values = valuesOf(answer);
        List<Expr> matches = values.stream().map(this::matches).toList();
        Expr any = simplified(Exprs.or(matches));
        if (join.kind() != JoinKind.LEFT) {
            // Behind the fence, no condition can fail on a row that the subquery hides.
            Plan passing = new Plan.Filter(left, join.kind() == JoinKind.SEMI ? any : Exprs.not(Exprs.isTrue(any)));
            return new Plan.TopK(passing, List.of(), List.of(), 0, Plan.TopK.NO_LIMIT, false);
        }
        List<Expr> outputs = new ArrayList<>(LiveQuery.columnsOf(left));
        List<SqlType> types = join.right().types();
        for (int column = 0; column < types.size(); column++) {
            Map<Datum, List<Expr>> byValue = new LinkedHashMap<>();
            for (int row = 0; row < values.size(); row++) {
                byValue.computeIfAbsent(values.get(row).get(column), _ -> new ArrayList<>())
                        .add(matches.get(row));
            }
            SqlType type = types.get(column);
            List<Expr.When> branches = byValue.entrySet().stream()
                    .map(each -> new Expr.When(Exprs.or(each.getValue()), new Expr.Literal(each.getKey(), type)))
                    .toList();
            outputs.add(branches.isEmpty() ? Exprs.nullOf(type) : new Expr.Case(branches, Exprs.nullOf(type), type));
        }
        return new Plan.Project(left, outputs);
    }

    private List<List<Datum>> valuesOf(Answer answer) {
        List<List<Datum>> all = answer.rows().stream().map(SortedRow::values).toList();
        if (summary != null && !summary.calls().isEmpty()) {
            return all.isEmpty() ? all : List.of(summarized(summary, all));
        }
        if (summary == null && join.kind() == JoinKind.LEFT && all.size() > 1) {
            throw new SqlException(
                    SqlState.CARDINALITY_VIOLATION, "more than one row returned by a subquery used as an expression");
        }
        List<List<Datum>> distinct = all.stream().distinct().toList();
        if (distinct.size() > MOST_ROWS) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "a subquery of a live query gives over " + MOST_ROWS + " different rows");
        }
        return distinct;
    }

    private static List<Datum> summarized(Plan.Aggregate summary, List<List<Datum>> rows) {
        List<Datum> result = new ArrayList<>(List.of(Datum.TRUE));
        int next = result.size();
        for (AggregateCall call : summary.calls()) {
            int column = next;
            next += call.arguments().size();
            result.add(
                    call.arguments().isEmpty()
                            ? Datum.of(rows.size())
                            : rows.stream()
                                    .map(row -> row.get(column))
                                    .filter(value -> !value.isNull())
                                    .min(ValueType.of(call.type())::compare)
                                    .orElse(Datum.NULL));
        }
        return result;
    }

    private Expr matches(List<Datum> row) {
        int width = join.left().types().size();
        return Exprs.replaceColumns(
                join.condition(),
                column -> column.index() < width
                        ? column
                        : new Expr.Literal(row.get(column.index() - width), column.type()));
    }

    /** Computes what has become constant, and takes apart the tests of whether a row has matched. */
    static Expr simplified(Expr expression) {
        return Exprs.transform(expression, node -> switch (Evaluator.foldNode(node)) {
            case Expr.Or or -> or.operands().contains(Exprs.TRUE) ? Exprs.TRUE : Exprs.or(or.operands());
            case Expr.And and -> and.operands().contains(Exprs.FALSE) ? Exprs.FALSE : Exprs.and(and.operands());
            case Expr.Case choice
            when choice.branches().getFirst().condition().equals(Exprs.TRUE)
                    && choice.branches().getFirst().result().type().equals(choice.type()) ->
                choice.branches().getFirst().result();
            case Expr.Not(Expr.IsNull(Expr.Case mark))
            when isMark(mark) -> Exprs.isTrue(mark.branches().getFirst().condition());
            case Expr other -> other;
        });
    }

    private static boolean isMark(Expr.Case choice) {
        return choice.branches().size() == 1
                && choice.branches().getFirst().result().equals(Exprs.TRUE)
                && choice.otherwise().equals(Exprs.nullOf(SqlType.BOOLEAN));
    }
}
