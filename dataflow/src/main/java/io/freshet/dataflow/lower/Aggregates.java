package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lowers GROUP BY to plain folds over groups of identically encoded keys. */
final class Aggregates {
    private final Graph graph;

    Aggregates(Graph graph) {
        this.graph = graph;
    }

    Node aggregate(Node input, List<Expr> keyExprs, List<AggregateCall> aggregateCalls) {
        Calls calls = new Calls(keyExprs.size());
        List<Expr> results = aggregateCalls.stream().map(calls::add).toList();
        Graph.Extended keyed = graph.extend(input, keyExprs);
        Node checked = Keys.checked(graph, keyed.node(), keyed.places());
        List<Expr> keys = keyed.places().stream().map(checked::column).toList();
        Node grouped = calls.measures().stream().anyMatch(Measure::distinct)
                ? groupDistinct(checked, keys, calls.measures())
                : group(checked, keys, calls.measures());
        return graph.project(grouped, concat(grouped.columns().subList(0, keys.size()), results));
    }

    /**
     * Each distinct argument is first grouped with the keys, and so is left with one row for each value. Those rows and
     * the input's own are then aggregated together, each with NULL for the arguments that are another's.
     */
    private Node groupDistinct(Node input, List<Expr> keys, List<Measure> measures) {
        List<Node> branches = new ArrayList<>();
        if (!measures.stream().allMatch(Measure::distinct)) {
            Stream<Expr> arguments = measures.stream().map(m -> m.distinct() ? nullFor(m) : m.argument());
            branches.add(graph.project(input, concat(keys, arguments.toList())));
        }
        List<Expr> distinct = measures.stream()
                .filter(Measure::distinct)
                .map(Measure::argument)
                .distinct()
                .toList();
        for (Expr argument : distinct) {
            Node values = group(input, concat(keys, List.of(argument)), List.of());
            Stream<Expr> arguments = measures.stream()
                    .map(m -> m.distinct() && m.argument().equals(argument) ? values.column(keys.size()) : nullFor(m));
            branches.add(graph.project(values, concat(values.columns().subList(0, keys.size()), arguments.toList())));
        }
        Node all = branches.size() == 1 ? branches.getFirst() : graph.add(new Op.Union(), branches);
        return group(
                all,
                all.columns().subList(0, keys.size()),
                IntStream.range(0, measures.size())
                        .mapToObj(i -> measures.get(i).over(all.column(keys.size() + i)))
                        .toList());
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
                measures.add(new Measure(Fold.Kind.MIN, key, false, key.type()));
            }
        }
        IntStream.range(0, requested.size()).forEach(i -> outputs.add(keys.size() + i));

        List<Expr> values = new ArrayList<>(keys.stream().map(Keys::canonical).toList());
        measures.stream().filter(m -> !m.countsRows()).forEach(m -> values.add(m.argument()));
        Graph.Extended extended = graph.extend(input, values);
        List<Fold> folds = measures.stream()
                .map(m -> new Fold(
                        m.kind(),
                        m.countsRows() ? Fold.ROWS : extended.places().get(values.indexOf(m.argument())),
                        m.type()))
                .toList();
        Op op = new Op.Aggregate(List.copyOf(extended.places().subList(0, keys.size())), folds);
        return graph.select(graph.add(op, extended.node()), outputs);
    }

    private static Expr nullFor(Measure measure) {
        return Exprs.nullOf(measure.argument().type());
    }

    private static List<Expr> concat(List<Expr> first, List<Expr> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
