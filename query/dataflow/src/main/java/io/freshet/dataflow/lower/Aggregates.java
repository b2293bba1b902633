package io.freshet.dataflow.lower;

import static io.freshet.dataflow.lower.Lists.concat;

import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Lowers GROUP BY to plain folds over groups of identically encoded keys. */
final class Aggregates {
    private final Graph graph;

    Aggregates(Graph graph) {
        this.graph = graph;
    }

    Node aggregate(Node input, List<Expr> keyExprs, List<AggregateCall> calls) {
        if (input.op() instanceof Op.Project(List<Expr> below)
                && below.stream().anyMatch(Exprs::usesNow)
                && calls.stream().allMatch(call -> call.order().isEmpty())) {
            // An age that a subquery names must be seen as one.
            UnaryOperator<Expr> inlined = expr -> Exprs.substitute(expr, below);
            return aggregate(
                    input.input(),
                    keyExprs.stream().map(inlined).toList(),
                    calls.stream().map(call -> call.mapExpressions(inlined)).toList());
        }
        List<Measure> measures = new ArrayList<>();
        Function<Measure, Expr> resultOf =
                measure -> new Expr.Column(keyExprs.size() + Lists.intern(measures, measure), measure.type());
        List<Expr> results =
                calls.stream().map(call -> Calls.express(input, call, resultOf)).toList();
        Graph.Extended keyed = graph.extend(input, keyExprs);
        Node checked = Keys.checked(graph, keyed.node(), keyed.places());
        List<Expr> keys = keyed.places().stream().map(checked::column).toList();
        Node grouped = measures.stream().anyMatch(Measure::needsDistinctValues)
                ? groupDistinct(checked, keys, measures)
                : group(checked, keys, measures);
        return graph.project(grouped, concat(grouped.columns().subList(0, keys.size()), results));
    }

    /**
     * Each distinct argument is first grouped with the keys, and so is left with one row for each value. Those rows and
     * the input's own are then aggregated together, each with NULL for the arguments that are another's.
     */
    private Node groupDistinct(Node input, List<Expr> keys, List<Measure> measures) {
        List<Node> branches = new ArrayList<>();
        if (!measures.stream().allMatch(Measure::needsDistinctValues)) {
            branches.add(branch(input, keys, measures, m -> m.needsDistinctValues() ? nulls(m) : m.arguments()));
        }
        List<List<Expr>> distinct = measures.stream()
                .filter(Measure::needsDistinctValues)
                .map(Measure::arguments)
                .distinct()
                .toList();
        for (List<Expr> argument : distinct) {
            Node values = group(input, concat(keys, argument), List.of());
            List<Expr> value = List.of(values.column(keys.size()));
            branches.add(branch(
                    values,
                    values.columns().subList(0, keys.size()),
                    measures,
                    m -> m.needsDistinctValues() && m.arguments().equals(argument) ? value : nulls(m)));
        }
        Node all = branches.size() == 1 ? branches.getFirst() : graph.add(new Op.Union(), branches);
        List<Measure> plain = new ArrayList<>();
        int next = keys.size();
        for (Measure measure : measures) {
            plain.add(measure.over(
                    all.columns().subList(next, next + measure.arguments().size())));
            next += measure.arguments().size();
        }
        return group(all, all.columns().subList(0, keys.size()), plain);
    }

    private Node branch(Node rows, List<Expr> keys, List<Measure> measures, Function<Measure, List<Expr>> arguments) {
        return graph.project(
                rows,
                concat(
                        keys,
                        measures.stream().map(arguments).flatMap(List::stream).toList()));
    }

    /** The keys and then the measures. Equal keys that are written differently are shown as the least of them. */
    private Node group(Node input, List<Expr> keys, List<Measure> requested) {
        List<Measure> measures = new ArrayList<>(requested);
        List<Integer> outputs = new ArrayList<>();
        for (Expr key : keys) {
            if (key.type().hasUniqueEncoding()) {
                outputs.add(outputs.size());
            } else {
                outputs.add(keys.size() + measures.size());
                measures.add(Measure.of(AggregateKind.MIN, key, false, key.type()));
            }
        }
        IntStream.range(0, requested.size()).forEach(i -> outputs.add(keys.size() + i));

        List<Expr> values = new ArrayList<>(keys.stream().map(Keys::canonical).toList());
        measures.forEach(measure -> values.addAll(measure.inputs()));
        Graph.Extended extended = graph.extend(input, values);
        List<Fold> folds = measures.stream()
                .map(measure -> measure.fold(value -> extended.places().get(values.indexOf(value))))
                .toList();
        Op op = new Op.Aggregate(List.copyOf(extended.places().subList(0, keys.size())), folds, false);
        return graph.select(graph.add(op, extended.node()), outputs);
    }

    private static List<Expr> nulls(Measure measure) {
        return measure.arguments().stream()
                .<Expr>map(argument -> Exprs.nullOf(argument.type()))
                .toList();
    }
}
