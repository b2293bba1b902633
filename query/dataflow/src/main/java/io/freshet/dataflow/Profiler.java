package io.freshet.dataflow;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.OperatorProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Knows which views each operator of a program works for, and so what each view costs. It is immutable. */
public final class Profiler {
    private final Program program;
    private final List<Long> viewIds;
    private final int[][] inputs;

    /** For each step, the places of the views that it works for. */
    private final BitSet[] views;

    /** The steps that work for the same views, which are far fewer sets than there are steps. */
    private final Map<BitSet, List<Integer>> stepsByViews = new LinkedHashMap<>();

    /**
     * Each view's part of a range's state and work, in the order of the views. An operator counts equally toward all the
     * views that it works for, and its work is the rows that it takes and gives. While none does any, no view has a part.
     */
    public record Shares(double[] state, double[] work) {}

    Profiler(Program program, List<Long> viewIds) {
        this.program = program;
        this.viewIds = viewIds;
        List<Program.Step> steps = program.steps();
        Map<Node, Integer> numbers = new HashMap<>();
        steps.forEach(step -> numbers.put(step.node(), numbers.size()));
        this.inputs = steps.stream()
                .map(step ->
                        step.node().inputs().stream().mapToInt(numbers::get).toArray())
                .toArray(int[][]::new);
        this.views = Stream.generate(BitSet::new).limit(steps.size()).toArray(BitSet[]::new);
        for (int step = steps.size() - 1; step >= 0; step--) {
            Audience audience = switch (steps.get(step).node().op()) {
                case Op.Output output -> output.audience();
                case Op.Sentry sentry -> sentry.audience();
                default -> Audience.NOBODY;
            };
            audience.viewsByTag().stream().flatMap(List::stream).forEach(views[step]::set);
            for (int input : inputs[step]) {
                views[input].or(views[step]);
            }
            stepsByViews.computeIfAbsent(views[step], _ -> new ArrayList<>()).add(step);
        }
    }

    public Shares shares(Usage usage) {
        return new Shares(apportion(step -> usage.stateBytes()[step]), apportion(step -> work(step, usage)));
    }

    /** Some of the views, such that they and the others would each do much less work than all do together. There may be none. */
    public List<Long> halfOfWork(Usage usage) {
        return half(step -> work(step, usage));
    }

    /** The same for their state. */
    public List<Long> halfOfState(Usage usage) {
        return half(step -> usage.stateBytes()[step]);
    }

    /** The operators that work for a view, each after its inputs, without any figures. */
    public List<OperatorProfile> operatorsOf(long view) {
        return operatorsOf(view, Usage.none(inputs.length));
    }

    /** The same with a range's figures. Those that only pick or rename columns are left out. */
    public List<OperatorProfile> operatorsOf(long view, Usage usage) {
        int place = viewIds.indexOf(view);
        List<Optional<String>> descriptions = Explanation.of(program);
        int[] shownAs = new int[inputs.length];
        List<OperatorProfile> operators = new ArrayList<>();
        for (int step = 0; step < inputs.length && place >= 0; step++) {
            Optional<String> description = descriptions.get(step);
            shownAs[step] = description.isPresent() ? step : shownAs[inputs[step][0]];
            if (description.isPresent() && views[step].get(place)) {
                operators.add(new OperatorProfile(
                        step,
                        description.get(),
                        Arrays.stream(inputs[step])
                                .mapToObj(input -> shownAs[input])
                                .toList(),
                        views[step].stream().mapToObj(viewIds::get).toList(),
                        usage.stateBytes()[step],
                        rows(step, usage)));
            }
        }
        return operators;
    }

    /** The places of the views that a step works for. It must not be changed. */
    BitSet viewsOf(int step) {
        return views[step];
    }

    private List<Long> half(ToLongFunction<Integer> amount) {
        List<Halving.Cost> costs = new ArrayList<>();
        stepsByViews.forEach((sharers, steps) -> costs.add(
                new Halving.Cost(sharers, steps.stream().mapToLong(amount).sum())));
        return Halving.of(viewIds.size(), costs).stream().mapToObj(viewIds::get).toList();
    }

    private long work(int step, Usage usage) {
        return usage.rows()[step]
                + Arrays.stream(inputs[step])
                        .mapToLong(input -> rows(input, usage))
                        .sum();
    }

    private long rows(int step, Usage usage) {
        Op op = program.steps().get(step).node().op();
        return usage.rows()[op instanceof Op.Index || op instanceof Op.Output ? inputs[step][0] : step];
    }

    private double[] apportion(ToLongFunction<Integer> amount) {
        double[] parts = new double[viewIds.size()];
        stepsByViews.forEach((sharers, steps) -> {
            double each = (double) steps.stream().mapToLong(amount).sum() / sharers.cardinality();
            sharers.stream().forEach(view -> parts[view] += each);
        });
        double total = Arrays.stream(parts).sum();
        return Arrays.stream(parts).map(part -> total == 0 ? 0 : part / total).toArray();
    }
}
