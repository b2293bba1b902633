package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.graph.Origin;
import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/** Guesses sizes from tables' row counts and columns' types. A wrong guess costs time or memory, never an answer. */
final class Estimates {
    /** A table with no hint, or an empty one, has probably yet to be loaded. */
    private static final double UNKNOWN_ROWS = 1_000_000;

    private static final double EQUALITY_SHARE = 0.2;
    private static final double OTHER_SHARE = 0.5;
    private static final double ARRAY_LENGTH = 10;

    private final Hints hints;
    private final Map<Node, Double> rows = new HashMap<>();

    Estimates(Hints hints) {
        this.hints = hints;
    }

    /** The values of this column that are known to be hot among the node's rows. */
    List<Datum> hotValues(Node node, int column) {
        return hints.hotValues().isEmpty() || node.isUniqueOn(List.of(column))
                ? List.of()
                : Origin.of(node, column).map(hints::hotValuesOf).orElse(List.of());
    }

    double rows(Node node) {
        if (!node.inputs().stream().allMatch(rows::containsKey)) {
            Graph.reachable(node.inputs()).forEach(this::rows);
        }
        Double known = rows.get(node);
        if (known == null) {
            known = Math.clamp(guess(node), 1, Long.MAX_VALUE);
            rows.put(node, known);
        }
        return known;
    }

    /** The hinted size of the table that this node filters or projects, if it does. */
    OptionalDouble tableRows(Node node) {
        Node below = node;
        while (below.op() instanceof Op.Filter || below.op() instanceof Op.Project) {
            below = below.input();
        }
        long hint = below.op() instanceof Op.Source(Plan.TableScan scan)
                ? hints.tableRows().getOrDefault(scan.table().id(), 0L)
                : 0;
        return hint > 0 ? OptionalDouble.of((double) hint) : OptionalDouble.empty();
    }

    /** The hinted size of the table that a unique key of the node comes from. */
    OptionalDouble keyValues(Node node, List<Integer> key) {
        OptionalDouble own = tableRows(node);
        return own.isPresent() || key.size() != 1
                ? own
                : Origin.of(node, key.getFirst()).stream()
                        .filter(origin -> origin.table().primaryKey().equals(List.of(origin.column())))
                        .mapToDouble(origin ->
                                hints.tableRows().getOrDefault(origin.table().id(), 0L))
                        .filter(count -> count > 0)
                        .findAny();
    }

    /** The number of different values of these columns together, if the rows were without number. */
    double combinations(Node node, Collection<Integer> columns) {
        double product = 1;
        for (int column : columns) {
            product *= switch (node.types().get(column).kind()) {
                case BOOLEAN -> 2;
                case TEXT, VARCHAR, BPCHAR, CHAR, NAME -> 10;
                case INT2, INT4 -> 50;
                case DATE -> 1000;
                default -> rows(node);
            };
        }
        return node.isUniqueOn(columns) ? rows(node) : product;
    }

    static boolean isEquality(Condition condition) {
        return condition.expr() instanceof Expr.Compare(Comparison operator, Expr left, Expr right)
                && operator == Comparison.EQUAL
                && (left instanceof Expr.Literal || right instanceof Expr.Literal);
    }

    private double guess(Node node) {
        return switch (node.op()) {
            case Op.Source _ -> tableRows(node).orElse(UNKNOWN_ROWS);
            case Op.Feedback _ -> UNKNOWN_ROWS;
            case Op.Constant constant -> constant.rows().size();
            case Op.Filter filter -> rows(node.input()) * share(filter.conditions());
            case Op.Lookup lookup
            when lookup.keys().isEmpty() ->
                rows(node.input()) * lookup.entries().size();
            case Op.Expand _ -> rows(node.input()) * ARRAY_LENGTH;
            case Op.Join join -> joined(join, node.input(), node.inputs().getLast());
            case Op.Aggregate aggregate -> Math.min(rows(node.input()), combinations(node.input(), aggregate.keys()));
            case Op.TopK top ->
                Math.min(
                        rows(node.input()),
                        combinations(node.input(), top.partition())
                                * top.limits().getFirst());
            default -> node.inputs().stream().mapToDouble(this::rows).sum();
        };
    }

    private static double share(List<Condition> conditions) {
        double share = 1;
        for (Condition condition : conditions) {
            if (condition.mode() != Condition.Mode.EVALUATES) {
                share *= isEquality(condition) ? EQUALITY_SHARE : OTHER_SHARE;
            }
        }
        return share;
    }

    private double joined(Op.Join join, Node left, Node right) {
        if (!join.kind().keepsRight() || right.isUniqueOn(join.columns(1))) {
            return rows(left);
        }
        if (join.kind() == JoinKind.INNER && left.isUniqueOn(join.columns(0))) {
            return rows(right);
        }
        return join.keys().isEmpty() ? rows(left) * rows(right) : Math.max(rows(left), rows(right));
    }
}
