package io.freshet.dataflow.lower;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.resolve.Resolver;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Lowers WITH RECURSIVE. Each row carries the round in which it was derived, as a last column, all through the step. */
final class Recursion {
    /** A query that never ends fails here, and recovers when the data that made it endless is mended. */
    private static final int MAX_ROUNDS = 100_000;

    private final Graph graph;
    private final Plan.Recursive plan;
    private final Plan scan;

    Recursion(Graph graph, Plan.Recursive plan) {
        this.graph = graph;
        this.plan = plan;
        this.scan = new Plan.RecursiveScan(Lists.concat(plan.base().types(), List.of(SqlType.INT8)));
    }

    /** What the step reads in place of the plan's own scan. */
    Plan scan() {
        return scan;
    }

    /** @param lowering must lower {@link #scan} to the feedback of this number */
    Node lower(int loop, Function<Plan, Node> lowering) {
        int width = plan.base().types().size();
        Expr wanted = plan.wanted();
        Long rounds = (wanted == null ? plan : plan.stoppedAfter(wanted)).rounds();
        Node base = lowering.apply(plan.base());
        Plan whole = carry(
                scan,
                rounds == null
                        ? plan.step()
                        : carry(new Plan.RecursiveScan(plan.base().types()), plan.step()));
        Expr round = new Expr.Column(width, SqlType.INT8);
        Node step = lowering.apply(
                rounds == null || rounds > MAX_ROUNDS
                        ? whole
                        : new Plan.Filter(whole, new Expr.Compare(Comparison.LESS, round, Exprs.int8(rounds - 1))));
        Expr tooDeep = Resolver.raise(
                SqlState.PROGRAM_LIMIT_EXCEEDED, "recursive query takes over " + MAX_ROUNDS + " rounds", SqlType.INT8);
        Expr next = new Expr.Case(
                List.of(new Expr.When(
                        new Expr.Compare(Comparison.LESS, round, Exprs.int8(MAX_ROUNDS)),
                        new Resolver().operator("+", round, Exprs.int8(1)))),
                tooDeep,
                SqlType.INT8);
        boolean copies = plan.finite() != null
                && wanted == null
                && (rounds == null || rounds == Plan.Recursive.ALL_ROUNDS)
                && plan.step().types().stream().allMatch(SqlType::hasUniqueEncoding);
        Node fixpoint = graph.add(
                new Op.Fixpoint(
                        loop, plan.distinct(), copies ? plan.step().types().size() : 0, scan.types()),
                arrivals(base, Exprs.int8(0)),
                arrivals(step, copies ? new Resolver().operator("+", round, Exprs.int8(1)) : next));
        return graph.project(
                fixpoint, fixpoint.columns().subList(0, plan.types().size()));
    }

    /** The rows as a fixpoint takes them: their columns, their round and, for UNION, their canonical columns. */
    private Node arrivals(Node rows, Expr round) {
        List<Expr> columns = columnsOf(plan.base().types());
        List<Expr> outputs = new ArrayList<>(columns);
        outputs.add(round);
        if (plan.distinct()) {
            // Where a row stems from doesn't tell it from another.
            int own = plan.step().types().size();
            columns.subList(0, own).forEach(column -> outputs.add(Keys.canonical(column)));
            columns.subList(own, columns.size()).forEach(origin -> outputs.add(Exprs.nullOf(origin.type())));
        }
        Node arrivals = graph.project(rows, outputs);
        return Keys.checked(
                graph, arrivals, IntStream.range(0, arrivals.width()).boxed().toList());
    }

    /** The same plan over a recursive scan with one more column, which comes after its own. */
    private static Plan carry(Plan wider, Plan part) {
        return switch (part) {
            case Plan.RecursiveScan _ -> wider;
            case Plan.Filter filter -> new Plan.Filter(carry(wider, filter.input()), filter.predicate());
            case Plan.Project project -> {
                Expr carried = new Expr.Column(
                        project.input().types().size(), wider.types().getLast());
                yield new Plan.Project(
                        carry(wider, project.input()), Lists.concat(project.outputs(), List.of(carried)));
            }
            case Plan.Expand expand ->
                moveToEnd(
                        new Plan.Expand(carry(wider, expand.input()), expand.arrays()),
                        expand.input().types().size());
            case Plan.UnionAll union ->
                new Plan.UnionAll(union.branches().stream()
                        .map(branch -> carry(wider, branch))
                        .toList());
            case Plan.Join join
            when join.kind() == JoinKind.INNER && Plan.Recursive.recursesIn(join.right()) ->
                new Plan.Join(join.kind(), join.left(), carry(wider, join.right()), join.condition());
            case Plan.Join join
            when join.kind() != JoinKind.FULL && !Plan.Recursive.recursesIn(join.right()) -> carryOnLeft(wider, join);
            default -> throw SqlException.unsupported("this form of a recursive term");
        };
    }

    private static Plan carryOnLeft(Plan wider, Plan.Join join) {
        int carried = join.left().types().size();
        Expr condition = Exprs.remapColumns(join.condition(), column -> column < carried ? column : column + 1);
        return moveToEnd(new Plan.Join(join.kind(), carry(wider, join.left()), join.right(), condition), carried);
    }

    private static Plan moveToEnd(Plan part, int column) {
        List<Expr> outputs = new ArrayList<>(columnsOf(part.types()));
        outputs.add(outputs.remove(column));
        return new Plan.Project(part, outputs);
    }

    private static List<Expr> columnsOf(List<SqlType> types) {
        return IntStream.range(0, types.size())
                .<Expr>mapToObj(column -> new Expr.Column(column, types.get(column)))
                .toList();
    }
}
