package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.plan.JoinKind;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Adds the exchanges that bring each key's rows to one range, and the indexes that joins read. */
final class Distribution {
    /** The most rows of a join's side that every range keeps a copy of. */
    private static final double MAX_BROADCAST_ROWS = 20_000;
    /** A range must be guessed to hold this many rows for each that it would send, to reduce them before it does. */
    private static final double MIN_REDUCTION = 16;

    private final Graph graph;
    private final Estimates estimates;
    private final int ranges;
    private final Set<Technique> techniques;
    /** The columns by whose hash a node's rows are placed. With none they are all in one range; absent, anywhere. */
    private final Map<Node, List<Integer>> hashedBy = new HashMap<>();

    /** The nodes between a recursion's feedback and its fixpoint. */
    private final Set<Node> inLoop = new HashSet<>();

    private int copies;

    Distribution(Graph graph, Estimates estimates, int ranges, Set<Technique> techniques) {
        this.graph = graph;
        this.estimates = estimates;
        this.ranges = ranges;
        this.techniques = techniques;
    }

    Node place(Node node, List<Node> inputs) {
        if (node.op() instanceof Op.Feedback || inputs.stream().anyMatch(inLoop::contains)) {
            return placeInLoop(node, inputs);
        }
        return switch (node.op()) {
            case Op.Source _ -> node;
            case Op.Constant _, Op.Clock _ -> placed(node, Optional.of(List.of()));
            case Op.Project project -> placed(graph.add(project, inputs), follow(inputs.getFirst(), project.outputs()));
            case Op.Aggregate aggregate -> aggregate(aggregate, inputs.getFirst());
            case Op.TopK top -> topK(top, inputs.getFirst());
            case Op.Join join -> join(join, inputs.getFirst(), inputs.getLast());
            case Op.Window window -> {
                Node rows = isGrouped(inputs.getFirst(), window.partition())
                        ? inputs.getFirst()
                        : exchange(inputs.getFirst(), window.partition());
                yield placed(graph.add(window, rows), hashOf(rows));
            }
            case Op.Threshold threshold -> {
                Node bound = ranges == 1 ? inputs.getLast() : graph.add(new Op.Broadcast(), inputs.getLast());
                yield placed(graph.add(threshold, inputs.getFirst(), bound), hashOf(inputs.getFirst()));
            }
            default -> {
                boolean alike = inputs.stream().map(this::hashOf).distinct().count() == 1;
                yield placed(graph.add(node.op(), inputs), alike ? hashOf(inputs.getFirst()) : Optional.empty());
            }
        };
    }

    /** A loop goes round without waiting for a stage, so all that it reads is brought to one range. */
    private Node placeInLoop(Node node, List<Node> inputs) {
        List<Node> gathered = inputs.stream()
                .map(input -> ranges == 1 ? input : exchange(input, List.of()))
                .toList();
        Node result = node.op() instanceof Op.Join join
                ? indexed(join, gathered.getFirst(), gathered.getLast())
                : graph.add(node.op(), gathered);
        if (!(node.op() instanceof Op.Fixpoint)) {
            inLoop.add(result);
        }
        return placed(result, Optional.of(List.of()));
    }

    private Node aggregate(Op.Aggregate aggregate, Node input) {
        if (isGrouped(input, aggregate.keys())) {
            List<Expr> keys = aggregate.keys().stream().map(input::column).toList();
            return placed(graph.add(aggregate, input), follow(input, keys));
        }
        if (EarlyAggregation.canSplit(aggregate) && reduces(input, aggregate.keys(), 1)) {
            Op.Aggregate merging = EarlyAggregation.merging(aggregate);
            return aggregate(merging, exchange(graph.add(aggregate, input), merging.keys()));
        }
        return aggregate(aggregate, exchange(input, aggregate.keys()));
    }

    private Node topK(Op.TopK top, Node input) {
        if (isGrouped(input, top.partition())) {
            return placed(graph.add(top, input), hashOf(input));
        }
        Op local = new Op.TopK(top.partition(), top.order(), top.tagColumn(), top.limits(), false, top.ties());
        Node candidates = reduces(input, top.partition(), top.limits().getFirst()) ? graph.add(local, input) : input;
        return topK(top, exchange(candidates, top.partition()));
    }

    private Node join(Op.Join join, Node left, Node right) {
        boolean together = ranges == 1 || (isInOneRange(left) && isInOneRange(right));
        if (together) {
            return placed(indexed(join, left, right), hashOf(left));
        }
        boolean leftIsSmaller = join.kind() == JoinKind.INNER && estimates.rows(left) < estimates.rows(right);
        if (leftIsSmaller && shouldBroadcast(join, left, right)) {
            return placed(
                    indexed(join, graph.add(new Op.Broadcast(), left), right),
                    hashOf(right)
                            .map(columns ->
                                    columns.stream().map(c -> left.width() + c).toList()));
        }
        if (shouldBroadcast(join, right, left)) {
            return placed(indexed(join, left, graph.add(new Op.Broadcast(), right)), hashOf(left));
        }
        List<Integer> order = keyOrder(left, join.columns(0))
                .or(() -> keyOrder(right, join.columns(1)))
                .orElse(IntStream.range(0, join.keys().size()).boxed().toList());
        Node leftPlaced =
                exchange(left, order.stream().map(join.columns(0)::get).toList());
        Node rightPlaced =
                exchange(right, order.stream().map(join.columns(1)::get).toList());
        return placed(indexed(join, leftPlaced, rightPlaced), hashOf(leftPlaced));
    }

    /** Copying the small side leaves the big one where it is, so a hot key's rows stay spread over all ranges. */
    private boolean shouldBroadcast(Op.Join join, Node small, Node big) {
        double rows = estimates.rows(small);
        return join.keys().isEmpty() || (rows <= MAX_BROADCAST_ROWS && rows * MIN_REDUCTION <= estimates.rows(big));
    }

    /** The order in which a side is already hashed by all its keys. */
    private Optional<List<Integer>> keyOrder(Node side, List<Integer> keys) {
        return hashOf(side)
                .filter(columns -> Set.copyOf(columns).equals(Set.copyOf(keys)))
                .map(columns -> columns.stream().map(keys::indexOf).toList());
    }

    private Node indexed(Op.Join join, Node left, Node right) {
        List<Boolean> nullsMatch = join.keys().stream().map(JoinKey::nullsMatch).toList();
        int copy = techniques.contains(Technique.SHARED_INDEXES) ? 0 : 2 * copies++;
        Node leftIndex = graph.add(new Op.Index(join.columns(0), nullsMatch, copy), left);
        Node rightIndex = graph.add(new Op.Index(join.columns(1), nullsMatch, copy), right);
        if (leftIndex.equals(rightIndex)) {
            rightIndex = graph.add(new Op.Index(join.columns(1), nullsMatch, copy + 1), right);
        }
        return graph.add(join, leftIndex, rightIndex);
    }

    private boolean reduces(Node input, List<Integer> keys, double rowsPerKey) {
        return techniques.contains(Technique.EARLY_AGGREGATION)
                && estimates.combinations(input, keys) * rowsPerKey * MIN_REDUCTION <= estimates.rows(input) / ranges;
    }

    private boolean isGrouped(Node node, List<Integer> keys) {
        return ranges == 1 || hashOf(node).filter(keys::containsAll).isPresent();
    }

    private boolean isInOneRange(Node node) {
        return hashOf(node).filter(List::isEmpty).isPresent();
    }

    private Node exchange(Node input, List<Integer> keys) {
        return hashOf(input).equals(Optional.of(keys))
                ? input
                : placed(graph.add(new Op.Exchange(keys), input), Optional.of(keys));
    }

    /** Where the columns that the input is hashed by are among these outputs, if they all are. */
    private Optional<List<Integer>> follow(Node input, List<Expr> outputs) {
        return hashOf(input)
                .map(columns ->
                        columns.stream().map(column -> placeOf(column, outputs)).toList())
                .filter(places -> !places.contains(-1));
    }

    private static int placeOf(int column, List<Expr> outputs) {
        return IntStream.range(0, outputs.size())
                .filter(i -> outputs.get(i) instanceof Expr.Column output && output.index() == column)
                .findFirst()
                .orElse(-1);
    }

    private Optional<List<Integer>> hashOf(Node node) {
        return Optional.ofNullable(hashedBy.get(node));
    }

    private Node placed(Node node, Optional<List<Integer>> columns) {
        columns.ifPresent(known -> hashedBy.put(node, known));
        return node;
    }
}
