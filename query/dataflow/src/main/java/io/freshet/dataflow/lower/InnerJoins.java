package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Lowers one run of filters and inner joins. Relations are joined as written, except that one with a key in
 * common with those already joined goes before one without, so no cross product is made that could be avoided.
 */
final class InnerJoins {
    private static final int NOT_JOINED = -1;

    /** A relation, whose columns are numbered from {@code first} among those of all. */
    private record Relation(Node node, int first) {
        boolean has(int column) {
            return column >= first && column < first + node.width();
        }
    }

    private final Graph graph;
    private final Filters filters;
    private final Joins joins;
    private final Function<Plan, Node> lowering;
    private final List<Relation> waiting = new ArrayList<>();
    private final List<Expr> conjuncts = new ArrayList<>();
    private int width;
    /** Where each column is in the join so far. */
    private int[] places = {};

    InnerJoins(Graph graph, Filters filters, Joins joins, Function<Plan, Node> lowering) {
        this.graph = graph;
        this.filters = filters;
        this.joins = joins;
        this.lowering = lowering;
    }

    Node lower(Plan plan) {
        List<Expr> outputs = flatten(plan);

        places = new int[width];
        Arrays.fill(places, NOT_JOINED);
        Node joined = waiting.getFirst().node();
        admit(waiting.getFirst(), 0);
        while (!waiting.isEmpty()) {
            joined = join(joined, next());
        }
        Node filtered =
                filters.where(joined, conjuncts.stream().map(this::relocate).toList());
        return graph.project(filtered, outputs.stream().map(this::relocate).toList());
    }

    /** Collects relations and conjuncts, and returns the plan's columns. */
    private List<Expr> flatten(Plan plan) {
        return switch (plan) {
            case Plan.Filter filter -> restrict(flatten(filter.input()), filter.predicate());
            case Plan.Join join
            when join.kind() == JoinKind.INNER -> {
                List<Expr> left = flatten(join.left());
                List<Expr> right = flatten(join.right());
                yield restrict(Lists.concat(left, right), join.condition());
            }
            case Plan.Project project
            when project.outputs().stream().allMatch(Expr.Column.class::isInstance) -> {
                List<Expr> columns = flatten(project.input());
                yield project.outputs().stream()
                        .map(output -> Exprs.substitute(output, columns))
                        .toList();
            }
            default -> enlist(lowering.apply(plan));
        };
    }

    private List<Expr> enlist(Node node) {
        int first = width;
        waiting.add(new Relation(node, first));
        width += node.width();
        return node.columns().stream()
                .map(column -> Exprs.shiftColumns(column, first))
                .toList();
    }

    private List<Expr> restrict(List<Expr> columns, Expr condition) {
        conjuncts.addAll(Disjunctions.factor(Exprs.substitute(condition, columns)));
        return columns;
    }

    private Relation next() {
        return waiting.stream()
                .filter(relation -> conjuncts.stream()
                        .anyMatch(conjunct -> Equality.of(conjunct, this::isJoined, relation::has)
                                .isPresent()))
                .findFirst()
                .orElseGet(() -> waiting.stream()
                        .filter(this::completesCondition)
                        .findFirst()
                        .orElse(waiting.getFirst()));
    }

    private boolean completesCondition(Relation relation) {
        IntPredicate known = column -> isJoined(column) || relation.has(column);
        return conjuncts.stream()
                .anyMatch(conjunct -> Exprs.readsOnly(conjunct, known)
                        && !Exprs.readsOnly(conjunct, this::isJoined)
                        && !Exprs.readsOnly(conjunct, relation::has));
    }

    private Node join(Node joined, Relation relation) {
        List<Equality> keys = new ArrayList<>();
        conjuncts.removeIf(conjunct -> Equality.of(conjunct, this::isJoined, relation::has)
                .map(key -> keys.add(key.map(this::relocate, right -> Exprs.shiftColumns(right, -relation.first()))))
                .isPresent());
        admit(relation, joined.width());
        return joins.equijoin(JoinKind.INNER, joined, relation.node(), keys);
    }

    private void admit(Relation relation, int first) {
        waiting.remove(relation);
        for (int i = 0; i < relation.node().width(); i++) {
            places[relation.first() + i] = first + i;
        }
    }

    private boolean isJoined(int column) {
        return places[column] != NOT_JOINED;
    }

    private Expr relocate(Expr expr) {
        return Exprs.remapColumns(expr, column -> places[column]);
    }
}
