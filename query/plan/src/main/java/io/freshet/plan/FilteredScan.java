package io.freshet.plan;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A plan that only filters and projects one relation, as a single step. Whatever could fail is tested only on the rows that
 * have passed the last fence, so no error tells of the others.
 *
 * @param barrier the part of the filter that lies under a fence
 */
public record FilteredScan(Plan scan, Expr filter, Expr barrier, List<Expr> outputs) {
    /** Each layer may repeat the expressions below it. */
    private static final int MOST_NODES = 20_000;

    public static Optional<FilteredScan> of(Plan plan) {
        Optional<FilteredScan> merged = switch (plan) {
            case Plan.ViewScan _, Plan.TableScan _ -> {
                List<SqlType> types = plan.types();
                yield Optional.of(new FilteredScan(
                        plan,
                        Exprs.TRUE,
                        Exprs.TRUE,
                        IntStream.range(0, types.size())
                                .<Expr>mapToObj(i -> new Expr.Column(i, types.get(i)))
                                .toList()));
            }
            case Plan.Filter(Plan input, Expr predicate) -> of(input).map(below -> below.where(predicate));
            case Plan.Project(Plan input, List<Expr> values) ->
                of(input)
                        .map(below -> new FilteredScan(
                                below.scan,
                                below.filter,
                                below.barrier,
                                values.stream()
                                        .map(value -> Exprs.substitute(value, below.outputs))
                                        .toList()));
            case Plan.TopK top
            when top.isFence() ->
                of(top.input()).map(below -> new FilteredScan(below.scan, below.filter, below.filter, below.outputs));
            default -> Optional.empty();
        };
        return merged.filter(FilteredScan::isSmall);
    }

    /** With one more condition, on its outputs. */
    public FilteredScan where(Expr condition) {
        Map<Boolean, List<Expr>> risky = Exprs.conjuncts(Exprs.substitute(condition, outputs)).stream()
                .collect(Collectors.partitioningBy(test -> !barrier.equals(Exprs.TRUE) && Exprs.canFail(test)));
        List<Expr> tests = new ArrayList<>(Exprs.conjuncts(filter));
        tests.addAll(risky.getOrDefault(false, List.of()));
        Expr guarded = Exprs.and(risky.getOrDefault(true, List.of()));
        if (!guarded.equals(Exprs.TRUE)) {
            tests.add(new Expr.Case(List.of(new Expr.When(barrier, guarded)), Exprs.FALSE, SqlType.BOOLEAN));
        }
        return new FilteredScan(scan, Exprs.and(tests), barrier, outputs);
    }

    public Plan toPlan() {
        return new Plan.Project(filter.equals(Exprs.TRUE) ? scan : new Plan.Filter(scan, filter), outputs);
    }

    private boolean isSmall() {
        int[] nodes = {0};
        return Stream.concat(Stream.of(filter), outputs.stream())
                .noneMatch(value -> Exprs.anyMatch(value, _ -> ++nodes[0] > MOST_NODES));
    }
}
