package io.freshet.gateway.query;

import io.freshet.core.Check;
import io.freshet.plan.OperatorProfile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Draws operators as an indented tree. One that has several readers is drawn once, and then referred to by number. */
final class PlanTree {
    private record Branch(OperatorProfile operator, int depth) {}

    private PlanTree() {}

    /**
     * The lines for these operators, of which the last is the root.
     *
     * @param figures what to write after an operator
     */
    static List<String> draw(List<OperatorProfile> operators, Function<OperatorProfile, String> figures) {
        Map<Integer, OperatorProfile> byNumber = new HashMap<>();
        Map<Integer, Integer> readers = new HashMap<>();
        for (OperatorProfile operator : operators) {
            byNumber.put(operator.number(), operator);
            operator.inputs().forEach(input -> readers.merge(input, 1, Integer::sum));
        }
        List<String> lines = new ArrayList<>();
        Set<Integer> drawn = new HashSet<>();
        Deque<Branch> pending = new ArrayDeque<>(List.of(new Branch(operators.getLast(), 0)));
        while (!pending.isEmpty()) {
            Branch branch = pending.pop();
            OperatorProfile operator = branch.operator;
            String start = branch.depth == 0 ? "" : "  ".repeat(branch.depth - 1) + "-> ";
            String label = "[" + operator.number() + "] ";
            if (!drawn.add(operator.number())) {
                lines.add(start + label + "as above");
                continue;
            }
            lines.add(start
                    + (readers.getOrDefault(operator.number(), 0) > 1 ? label : "")
                    + operator.description()
                    + figures.apply(operator));
            operator.inputs()
                    .reversed()
                    .forEach(input ->
                            pending.push(new Branch(Check.notNull(byNumber.get(input), "an input"), branch.depth + 1)));
        }
        return lines;
    }
}
