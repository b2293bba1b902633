package io.freshet.dataflow;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.Program;
import io.freshet.plan.OperatorProfile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Knows which views each operator of a program works for, and so what each view costs. It is immutable. */
public final class Profiler {
    /** Time takes as many rows out of a sliding window as writes put in, and each is a pair of changes. */
    private static final int CLOCK_MARGIN = 8;

    private final Program program;
    private final List<Long> viewIds;
    private final int[][] inputs;

    /** For each step, the places of the views that it works for. */
    private final BitSet[] views;

    /** The steps that work for the same views, which are far fewer sets than there are steps. */
    private final Map<BitSet, List<Integer>> stepsByViews = new LinkedHashMap<>();

    /** The same by the views that pay for them. */
    private final Map<BitSet, List<Integer>> stepsByPayers = new LinkedHashMap<>();

    /**
     * Each view's part of a range's state and work, in the order of the views. An operator counts equally toward all the
     * views that it works for, but for those that only read one of the others. Its work is its time or, where nothing is timed, the rows that it takes and gives. While none does any, no view has a part.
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
        BitSet[] payers = Stream.generate(BitSet::new).limit(steps.size()).toArray(BitSet[]::new);
        BitSet results = resultsOfViews();
        for (int step = steps.size() - 1; step >= 0; step--) {
            Audience audience = switch (steps.get(step).node().op()) {
                case Op.Output output -> output.audience();
                case Op.Sentry sentry -> sentry.audience();
                default -> Audience.NOBODY;
            };
            audience.viewsByTag().stream().flatMap(List::stream).forEach(views[step]::set);
            audience.viewsByTag().stream().flatMap(List::stream).forEach(payers[step]::set);
            for (int input : inputs[step]) {
                views[input].or(views[step]);
                if (!(steps.get(step).node().op() instanceof Op.Boundary && results.get(input))) {
                    payers[input].or(payers[step]);
                }
            }
            stepsByPayers.computeIfAbsent(payers[step], _ -> new ArrayList<>()).add(step);
            stepsByViews.computeIfAbsent(views[step], _ -> new ArrayList<>()).add(step);
        }
    }

    /** The steps whose rows are given out, at most with their columns picked. */
    private BitSet resultsOfViews() {
        BitSet results = new BitSet();
        for (int step = inputs.length - 1; step >= 0; step--) {
            Op op = program.steps().get(step).node().op();
            if (op instanceof Op.Output || (results.get(step) && op instanceof Op.Project)) {
                results.set(inputs[step][0]);
            }
        }
        return results;
    }

    public Shares shares(Usage usage) {
        return new Shares(apportion(step -> usage.stateBytes()[step]), apportion(cost(usage)));
    }

    /** For each view, the step that takes most of its share of the work, among those that have these descriptions. It is -1 if none takes any. */
    public int[] costliest(Usage usage, List<Optional<String>> descriptions) {
        ToLongFunction<Integer> cost = cost(usage);
        int[] steps = new int[viewIds.size()];
        double[] most = new double[viewIds.size()];
        Arrays.fill(steps, -1);
        stepsByPayers.forEach((sharers, shared) -> shared.stream()
                .filter(step -> descriptions.get(step).isPresent())
                .max(Comparator.comparingLong(cost))
                .ifPresent(step -> {
                    double share = (double) cost.applyAsLong(step) / sharers.cardinality();
                    sharers.stream().filter(view -> share > most[view]).forEach(view -> {
                        most[view] = share;
                        steps[view] = step;
                    });
                }));
        return steps;
    }

    /** One for each step, or none if it only picks or renames columns. */
    public List<Optional<String>> descriptions() {
        return Explanation.of(program);
    }

    /** Whether the passing of time changes far more rows than the writes do, so that fewer writes would save little. */
    public boolean isDrivenByClock(Usage usage) {
        BitSet ofTimeAlone = new BitSet();
        long written = 0;
        long ticked = 0;
        for (int step = 0; step < inputs.length; step++) {
            Op op = program.steps().get(step).node().op();
            int[] timeless = Arrays.stream(inputs[step])
                    .filter(input -> !ofTimeAlone.get(input))
                    .toArray();
            if (op instanceof Op.Source) {
                written += usage.rows()[step];
            } else if (timeless.length == 0) {
                ofTimeAlone.set(step, op instanceof Op.Clock || inputs[step].length > 0);
            } else if (timeless.length < inputs[step].length) {
                ticked += Math.max(0, usage.rows()[step] - rows(timeless[0], usage));
            }
        }
        return ticked > CLOCK_MARGIN * written;
    }

    private ToLongFunction<Integer> cost(Usage usage) {
        return Arrays.stream(usage.nanos()).anyMatch(nanos -> nanos > 0)
                ? step -> usage.nanos()[step]
                : step -> work(step, usage);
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
        List<Optional<String>> descriptions = descriptions();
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
        stepsByPayers.forEach((sharers, steps) -> {
            double each = (double) steps.stream().mapToLong(amount).sum() / sharers.cardinality();
            sharers.stream().forEach(view -> parts[view] += each);
        });
        double total = Arrays.stream(parts).sum();
        return Arrays.stream(parts).map(part -> total == 0 ? 0 : part / total).toArray();
    }
}
