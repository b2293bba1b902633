package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.AppendOnly;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.plan.JoinKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.IntStream;

/** Adds the exchanges that bring each key's rows to one range, and the indexes that joins read. */
final class Distribution {
    /** The most rows of a join's side that every range keeps a copy of. */
    private static final double MAX_BROADCAST_ROWS = 20_000;
    /** The least ratio of the rows that are spared an exchange to those that are sent in their place. */
    private static final double MIN_REDUCTION = 16;
    /**
     * With more groups than this, few of a step's changes share one and no group is likely to be hot, so reducing them in
     * each range first only does the work twice.
     */
    private static final double MAX_LOCAL_GROUPS = 1000;

    /** About a megabyte of them. */
    private static final double MAX_CACHED_GROUPS = 16_000;

    /** Every stage costs each step a trip over the network, so what lies deeper than this runs in one range. */
    private static final int MAX_STAGE = 10;

    private final Graph graph;
    private final Estimates estimates;
    private final int ranges;
    private final Set<Technique> techniques;
    /** A node that isn't here may have its rows anywhere. */
    private final Map<Node, Placement> placements = new HashMap<>();

    private int copies;

    Distribution(Graph graph, Estimates estimates, int ranges, Set<Technique> techniques) {
        this.graph = graph;
        this.estimates = estimates;
        this.ranges = ranges;
        this.techniques = techniques;
    }

    Node place(Node node, List<Node> inputs) {
        if (node.isInLoop() || inputs.stream().anyMatch(Node::isInLoop)) {
            // A loop goes round without waiting for a stage.
            return inOneRange(node, inputs);
        }
        if (!(node.op() instanceof Op.Project || node.op() instanceof Op.Filter || node.op() instanceof Op.Output)
                && inputs.stream().anyMatch(input -> input.stage() >= MAX_STAGE)) {
            return inOneRange(node, inputs);
        }
        return switch (node.op()) {
            case Op.Source _ -> node;
            case Op.Constant _, Op.Clock _ -> placed(node, Optional.of(Placement.ONE_RANGE));
            case Op.Project project -> placed(graph.add(project, inputs), follow(inputs.getFirst(), project.outputs()));
            case Op.Aggregate aggregate -> aggregate(aggregate, inputs.getFirst());
            case Op.TopK top -> topK(top, inputs.getFirst());
            case Op.Join join -> join(join, inputs.getFirst(), inputs.getLast());
            case Op.Window window -> inPlace(window, grouped(inputs.getFirst(), window.partition()));
            case Op.Threshold threshold -> threshold(threshold, inputs.getFirst(), inputs.getLast());
            default -> {
                boolean alike =
                        inputs.stream().map(this::placementOf).distinct().count() == 1;
                yield placed(graph.add(node.op(), inputs), alike ? placementOf(inputs.getFirst()) : Optional.empty());
            }
        };
    }

    private Node inOneRange(Node node, List<Node> inputs) {
        List<Node> gathered =
                inputs.stream().map(input -> grouped(input, List.of())).toList();
        Node result = node.op() instanceof Op.Join join
                ? indexed(join, gathered.getFirst(), gathered.getLast())
                : graph.add(node.op(), gathered);
        return placed(result, Optional.of(Placement.ONE_RANGE));
    }

    private Node aggregate(Op.Aggregate aggregate, Node input) {
        if (aggregate.partial() || isGrouped(input, aggregate.keys())) {
            List<Expr> keys = aggregate.keys().stream().map(input::column).toList();
            return placed(graph.add(aggregate, input), follow(input, keys));
        }
        if (EarlyAggregation.canSplit(aggregate)
                && (reduces(input, aggregate.keys(), 1) || isHot(input, aggregate.keys()))) {
            Op.Aggregate merging = EarlyAggregation.merging(aggregate);
            Node local = graph.add(new Op.Aggregate(aggregate.keys(), aggregate.folds(), true), input);
            return aggregate(merging, exchange(local, merging.keys()));
        }
        // Without its constants the key is often that of a join above, which then needs no exchange.
        List<Integer> varying =
                aggregate.keys().stream().filter(key -> !input.isConstant(key)).toList();
        return aggregate(aggregate, exchange(input, varying));
    }

    private Node topK(Op.TopK top, Node input) {
        Op local = new Op.TopK(top.partition(), top.order(), top.tagColumn(), top.limits(), false, top.ties());
        // A first stage takes its rows back, so the second would have to keep them all.
        boolean twice = !isGrouped(input, top.partition())
                && reduces(input, top.partition(), top.limits().getFirst())
                && (top.partition().isEmpty() || !AppendOnly.holdsFor(input));
        return inPlace(top, grouped(twice ? graph.add(local, input) : input, top.partition()));
    }

    private Node threshold(Op.Threshold threshold, Node rows, Node bounds) {
        return ranges == 1 || shouldBroadcast(threshold.keys(), bounds, rows)
                ? inPlace(threshold, rows, broadcast(bounds))
                : inPlace(threshold, exchange(rows, threshold.keys()), exchange(bounds, threshold.boundKeys()));
    }

    private Node join(Op.Join join, Node left, Node right) {
        if (isGrouped(left, List.of()) && isGrouped(right, List.of())) {
            return joined(join, left, right, placementOf(left));
        }
        boolean leftIsSmaller = join.kind() == JoinKind.INNER && estimates.rows(left) < estimates.rows(right);
        if (leftIsSmaller && shouldBroadcast(join.keys(), left, right)) {
            return joined(join, broadcast(left), right, placementOf(right).map(own -> own.map(c -> left.width() + c)));
        }
        if (shouldBroadcast(join.keys(), right, left)) {
            return joined(join, left, broadcast(right), placementOf(left));
        }
        return aroundHotKeys(join, left, right).orElseGet(() -> byKey(join, left, right));
    }

    /**
     * A range can't split one key. So the rows of a hot key stay spread over the ranges on the side where it is hot, and
     * each range gets a copy of the other side's rows for it.
     */
    private Optional<Node> aroundHotKeys(Op.Join join, Node left, Node right) {
        if (join.keys().size() != 1) {
            return Optional.empty();
        }
        List<Datum> hotLeft = estimates.hotValues(left, join.columns(0).getFirst());
        List<Datum> hotRight = join.kind() == JoinKind.INNER
                ? estimates.hotValues(right, join.columns(1).getFirst())
                : List.of();
        boolean copiesLeft = hotLeft.isEmpty() || (!hotRight.isEmpty() && estimates.rows(left) < estimates.rows(right));
        List<Datum> hot = copiesLeft ? hotRight : hotLeft;
        if (hot.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(indexed(
                join,
                graph.add(new Op.Exchange(join.columns(0), hot, copiesLeft), left),
                graph.add(new Op.Exchange(join.columns(1), hot, !copiesLeft), right)));
    }

    private Node byKey(Op.Join join, Node left, Node right) {
        List<Integer> order = placementOf(left)
                .flatMap(own -> own.orderOf(join.columns(0)))
                .or(() -> placementOf(right).flatMap(own -> own.orderOf(join.columns(1))))
                .orElse(IntStream.range(0, join.keys().size()).boxed().toList());
        List<Integer> leftKey = order.stream().map(join.columns(0)::get).toList();
        List<Integer> rightKey = order.stream().map(join.columns(1)::get).toList();
        Node leftPlaced = exchangeSide(left, leftKey, estimates.keyValues(right, rightKey));
        Node rightPlaced = exchangeSide(right, rightKey, estimates.keyValues(left, leftKey));
        return joined(join, leftPlaced, rightPlaced, placementOf(leftPlaced));
    }

    /**
     * A partial aggregate follows the exchange where each range would keep a group for nearly every row, or more groups than its
     * cache holds. Those would then be joined once for each range.
     */
    private Node exchangeSide(Node side, List<Integer> key, OptionalDouble keyValues) {
        if (side.op() instanceof Op.Aggregate(List<Integer> groups, List<Fold> folds, boolean partial)
                && partial
                && placementOf(side).isEmpty()
                && key.stream().allMatch(column -> column < groups.size())
                && (keyValues.orElse(0) * ranges > estimates.rows(side.input())
                        || keyValues.orElse(0) * groupsOfAKey(side.input(), groups, key) > MAX_CACHED_GROUPS)) {
            Node rows = exchange(side.input(), key.stream().map(groups::get).toList());
            return aggregate(new Op.Aggregate(groups, folds, false), rows);
        }
        return exchange(side, key);
    }

    private double groupsOfAKey(Node input, List<Integer> groups, List<Integer> key) {
        return estimates.combinations(
                input,
                IntStream.range(0, groups.size())
                        .filter(place -> !key.contains(place))
                        .mapToObj(groups::get)
                        .toList());
    }

    /** Copying the small side leaves the big one where it is, so a hot key's rows stay spread over all ranges. */
    private boolean shouldBroadcast(List<?> keys, Node small, Node big) {
        double rows = estimates.rows(small);
        return keys.isEmpty() || (rows <= MAX_BROADCAST_ROWS && rows * MIN_REDUCTION <= estimates.rows(big));
    }

    private Node joined(Op.Join join, Node left, Node right, Optional<Placement> placement) {
        Optional<Placement> known = placement;
        for (JoinKey key : join.kind() == JoinKind.INNER ? join.keys() : List.<JoinKey>of()) {
            known = known.map(own -> own.withEqual(key.left(), left.width() + key.right()));
        }
        return placed(indexed(join, left, right), known);
    }

    private Node indexed(Op.Join join, Node left, Node right) {
        if (join.band() != null) {
            return graph.add(join, left, right); // It keeps both sides itself, in order.
        }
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
        double groups = estimates.combinations(input, keys);
        return techniques.contains(Technique.EARLY_AGGREGATION)
                && groups <= MAX_LOCAL_GROUPS
                && groups * rowsPerKey * MIN_REDUCTION <= estimates.rows(input) / ranges;
    }

    private boolean isHot(Node input, List<Integer> keys) {
        return keys.size() == 1 && !estimates.hotValues(input, keys.getFirst()).isEmpty();
    }

    private boolean isGrouped(Node node, List<Integer> keys) {
        return ranges == 1 || placementOf(node).filter(own -> own.groups(keys)).isPresent();
    }

    private Node grouped(Node input, List<Integer> keys) {
        return isGrouped(input, keys) ? input : exchange(input, keys);
    }

    private Node exchange(Node input, List<Integer> keys) {
        return placementOf(input).filter(own -> own.is(keys)).isPresent()
                ? input
                : placed(graph.add(new Op.Exchange(keys), input), Optional.of(Placement.by(keys)));
    }

    private Node broadcast(Node input) {
        return ranges == 1 ? input : graph.add(new Op.Broadcast(), input);
    }

    /** An operation whose rows stay where its first input's are, in the same columns. */
    private Node inPlace(Op op, Node... inputs) {
        return placed(graph.add(op, inputs), placementOf(inputs[0]));
    }

    private Optional<Placement> follow(Node input, List<Expr> outputs) {
        return placementOf(input).flatMap(own -> own.after(outputs));
    }

    private Optional<Placement> placementOf(Node node) {
        return Optional.ofNullable(placements.get(node));
    }

    private Node placed(Node node, Optional<Placement> placement) {
        placement.ifPresent(known -> placements.put(node, known));
        return node;
    }
}
