package io.freshet.dataflow.lower;

import io.freshet.plan.ColumnUse;
import io.freshet.plan.Plan;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** As {@link ColumnUse}, but a value doesn't count if an aggregate, a window or a recursion only passes it on. */
final class DecidingColumns {
    private DecidingColumns() {}

    /** The columns of each leaf that decide which rows a plan has, or that its {@code needed} columns come from. */
    static Map<Plan, BitSet> ofLeaves(Plan plan, BitSet needed) {
        Map<Plan, BitSet> used = new LinkedHashMap<>();
        collect(plan, needed, used);
        return used;
    }

    private static void collect(Plan node, BitSet needed, Map<Plan, BitSet> used) {
        List<Plan> inputs = node.inputs();
        if (inputs.isEmpty()) {
            used.computeIfAbsent(node, _ -> new BitSet()).or(needed);
        } else if (node instanceof Plan.Recursive recursive && !recursive.distinct()) {
            collectRounds(recursive, needed, used);
        } else {
            List<BitSet> read = ColumnUse.ofInputs(withNeededCalls(node, needed), needed);
            IntStream.range(0, inputs.size()).forEach(i -> collect(inputs.get(i), read.get(i), used));
        }
    }

    /** What one round needs, the round before it needs too. */
    private static void collectRounds(Plan.Recursive recursive, BitSet needed, Map<Plan, BitSet> used) {
        int width = recursive.base().types().size();
        int own = recursive.step().types().size();
        BitSet carried = needed.get(0, width);
        carried.set(own, width);
        for (int before = -1; before != carried.cardinality(); ) {
            before = carried.cardinality();
            ofLeaves(recursive.step(), carried.get(0, own)).forEach((leaf, columns) -> {
                if (leaf instanceof Plan.RecursiveScan) {
                    carried.or(columns.get(0, width));
                } else {
                    used.computeIfAbsent(leaf, _ -> new BitSet()).or(columns);
                }
            });
        }
        collect(recursive.base(), carried, used);
    }

    private static Plan withNeededCalls(Plan node, BitSet needed) {
        return switch (node) {
            case Plan.Aggregate aggregate ->
                new Plan.Aggregate(
                        aggregate.input(),
                        aggregate.keys(),
                        among(aggregate.calls(), aggregate.keys().size(), needed));
            case Plan.Window window ->
                new Plan.Window(
                        window.input(),
                        window.partition(),
                        window.order(),
                        among(window.calls(), window.input().types().size(), needed));
            default -> node;
        };
    }

    private static <T> List<T> among(List<T> calls, int firstColumn, BitSet needed) {
        return needed.get(firstColumn, firstColumn + calls.size()).stream()
                .mapToObj(calls::get)
                .toList();
    }
}
