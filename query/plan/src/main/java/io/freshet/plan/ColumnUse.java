package io.freshet.plan;

import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.function.AggregateParts;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Finds the columns of its scans that a plan depends on. A column that only breaks ties as a part of the whole row doesn't count.
 * One that gives a window its {@link InheritedOrders inherited order} does.
 */
public final class ColumnUse {
    private ColumnUse() {}

    /** The used columns of each distinct leaf. */
    public static Map<Plan, BitSet> ofScans(Plan plan) {
        Map<Plan, BitSet> used = new LinkedHashMap<>();
        collect(plan, all(plan), used);
        return used;
    }

    public static boolean reads(Plan plan, long table, int place) {
        return plan.reads(table)
                && ofScans(plan).entrySet().stream()
                        .anyMatch(scan ->
                                scan.getKey().reads(table) && scan.getValue().get(place));
    }

    /** Whether the plan's result depends on this part of an expression. */
    public static boolean evaluates(Plan plan, Expr part) {
        return evaluates(plan, all(plan), part);
    }

    private static boolean evaluates(Plan node, BitSet needed, Expr part) {
        List<Expr> own = new ArrayList<>();
        if (node instanceof Plan.Project project) {
            needed.stream().forEach(column -> own.add(project.outputs().get(column)));
        } else {
            node.mapInputs(input -> new Plan.Values(input.types(), List.of())).mapExpressions(expression -> {
                own.add(expression);
                return expression;
            });
        }
        List<BitSet> read = ofInputs(node, needed);
        return own.stream().anyMatch(expression -> Exprs.anyMatch(expression, part::equals))
                || IntStream.range(0, node.inputs().size())
                        .anyMatch(i -> evaluates(node.inputs().get(i), read.get(i), part));
    }

    public static BitSet all(Plan plan) {
        BitSet columns = new BitSet();
        columns.set(0, plan.types().size());
        return columns;
    }

    /** The columns of each of its inputs that an operator uses, when {@code needed} are used of its own. */
    public static List<BitSet> ofInputs(Plan node, BitSet needed) {
        BitSet read = (BitSet) needed.clone();
        switch (node) {
            case Plan.Filter filter -> read.or(Exprs.columns(filter.predicate()));
            case Plan.Project project -> {
                read.clear();
                needed.stream()
                        .forEach(column ->
                                read.or(Exprs.columns(project.outputs().get(column))));
            }
            case Plan.Join join -> {
                read.or(Exprs.columns(join.condition()));
                int left = join.left().types().size();
                return List.of(
                        read.get(0, left),
                        read.get(left, left + join.right().types().size()));
            }
            case Plan.Aggregate aggregate -> {
                read.clear();
                aggregate.keys().forEach(key -> read.or(Exprs.columns(key)));
                aggregate.calls().forEach(call -> call.mapExpressions(noting(read)));
                aggregate.calls().forEach(call -> call.order().forEach(key -> read.set(key.column())));
            }
            case Plan.Expand expand -> {
                read.and(all(expand.input()));
                expand.arrays().forEach(array -> read.or(Exprs.columns(array)));
            }
            case Plan.UnionAll _ -> {}
            case Plan.TopK top -> addOrder(top.input(), top.partition(), top.order(), read);
            case Plan.Window window -> {
                addOrder(window.input(), window.partition(), window.order(), read);
                read.or(InheritedOrders.columnsOf(window));
                window.calls().forEach(call -> call.mapExpressions(noting(read)));
            }
            default -> {
                return node.inputs().stream().map(ColumnUse::all).toList();
            }
        }
        return Collections.nCopies(node.inputs().size(), read);
    }

    private static void collect(Plan node, BitSet needed, Map<Plan, BitSet> used) {
        List<Plan> inputs = node.inputs();
        if (inputs.isEmpty()) {
            used.computeIfAbsent(node, _ -> new BitSet()).or(needed);
        }
        List<BitSet> read = ofInputs(node, needed);
        for (int i = 0; i < inputs.size(); i++) {
            collect(inputs.get(i), read.get(i), used);
        }
    }

    private static void addOrder(Plan input, List<Integer> partition, List<SortKey> order, BitSet read) {
        read.and(all(input));
        partition.forEach(read::set);
        order.forEach(key -> read.set(key.column()));
    }

    private static UnaryOperator<Expr> noting(BitSet read) {
        return expression -> {
            read.or(Exprs.columns(expression));
            return expression;
        };
    }

    /** Whether a plan may use a row as a whole, which then has whatever columns its table or view has. */
    public static boolean usesWholeRows(Plan plan) {
        boolean[] found = {false};
        plan.mapExpressions(expr -> {
            found[0] |= usesWholeRows(expr);
            return expr;
        });
        return found[0];
    }

    /** The same for one expression. */
    public static boolean usesWholeRows(Expr expr) {
        return Exprs.anyMatch(
                expr,
                part -> part instanceof Expr.Call call
                        && (call.name().equals(AggregateParts.JSON_ROW)
                                || call.name().equals(AggregateParts.ROW_BYTES)));
    }
}
