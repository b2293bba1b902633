package io.freshet.dataflow.optimize;

import io.freshet.core.Check;
import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Merges nodes that differ only in constants into {@link Family families}, from the scans up. Nodes are kin if they have
 * the same {@link Template} and their inputs are of the same families. The tag joins every key above, so members' rows
 * never meet. This pass also tells each filter and output which views it serves.
 */
final class Families {
    private record HistoryAgreement(Op shape, List<Family> inputs) {}

    private final Graph graph;
    private final boolean enabled;
    private final Memberships memberships;
    /** For each node, the views that read it. */
    private final Map<Node, BitSet> dependents = new HashMap<>();

    Families(Graph graph, boolean enabled) {
        this.graph = graph;
        this.enabled = enabled;
        this.memberships = new Memberships(graph);
    }

    /** Takes each view's result, and returns the nodes that output them. */
    List<Node> merge(List<Node> views) {
        List<Node> nodes = Graph.reachable(views);
        Map<Node, List<Integer>> viewsByResult =
                IntStream.range(0, views.size()).boxed().collect(Collectors.groupingBy(views::get));
        findDependents(nodes, viewsByResult);
        for (List<Node> level : levels(nodes)) {
            for (List<Node> kin : groups(level, this::kinship)) {
                split(kin).forEach(this::unite);
            }
        }
        return views.stream()
                .map(memberships::familyOf)
                .distinct()
                .map(family -> output(family, viewsByResult))
                .toList();
    }

    private void findDependents(List<Node> nodes, Map<Node, List<Integer>> viewsByResult) {
        for (Node node : nodes.reversed()) {
            BitSet views = dependents.computeIfAbsent(node, _ -> new BitSet());
            viewsByResult.getOrDefault(node, List.of()).forEach(views::set);
            node.inputs()
                    .forEach(input ->
                            dependents.computeIfAbsent(input, _ -> new BitSet()).or(views));
        }
    }

    /** The nodes by their height above the scans. */
    private static Collection<List<Node>> levels(List<Node> nodes) {
        Map<Node, Integer> heights = new HashMap<>();
        Map<Integer, List<Node>> levels = new TreeMap<>();
        for (Node node : nodes) {
            int height = node.inputs().stream()
                    .mapToInt(input -> heights.getOrDefault(input, 0) + 1)
                    .max()
                    .orElse(0);
            heights.put(node, height);
            levels.computeIfAbsent(height, _ -> new ArrayList<>()).add(node);
        }
        return levels.values();
    }

    private HistoryAgreement kinship(Node node) {
        return new HistoryAgreement(
                enabled ? Template.of(node.op()).shape() : node.op(),
                node.inputs().stream().map(memberships::familyOf).toList());
    }

    /**
     * Divides joins so that no input is stored once for each tag. In each part, a side is either the same for all members
     * and stays untagged, or different for all.
     */
    private static List<List<Node>> split(List<Node> kin) {
        if (kin.getFirst().op() instanceof Op.Threshold) {
            return List.copyOf(groups(kin, node -> node.inputs().getLast()));
        }
        if (!(kin.getFirst().op() instanceof Op.Join join)) {
            return List.of(kin);
        }
        List<List<Node>> parts = new ArrayList<>();
        List<Node> rest = new ArrayList<>();
        for (List<Node> sameRight : groups(kin, node -> node.inputs().getLast())) {
            if (sameRight.size() > 1) {
                parts.add(sameRight);
            } else {
                rest.addAll(sameRight);
            }
        }
        List<Node> unlike = new ArrayList<>();
        for (List<Node> sameLeft : groups(rest, Node::input)) {
            if (sameLeft.size() == 1) {
                unlike.addAll(sameLeft);
            } else if (join.kind() == JoinKind.INNER) {
                parts.add(sameLeft);
            } else {
                sameLeft.forEach(node -> parts.add(List.of(node)));
            }
        }
        if (!unlike.isEmpty()) {
            parts.add(unlike);
        }
        return parts;
    }

    private void unite(List<Node> kin) {
        if (kin.size() == 1) {
            Node node = kin.getFirst();
            Op op = node.op() instanceof Op.Filter filter
                    ? new Op.Filter(filter.conditions(), audience(kin))
                    : node.op();
            memberships.add(new Family(
                    graph.add(op, node.inputs().stream().map(memberships::alone).toList()), kin));
            return;
        }
        // In their inputs' order, members can usually keep their inputs' tags.
        List<Node> members = kin.stream()
                .sorted(Comparator.<Node>comparingInt(node -> memberships.tagOf(node.input()))
                        .thenComparingInt(
                                node -> memberships.tagOf(node.inputs().getLast())))
                .toList();
        memberships.add(new Family(merged(members), members));
    }

    private Node merged(List<Node> members) {
        Node first = members.getFirst();
        return switch (first.op()) {
            case Op.Filter _ -> new Parameterised(graph, memberships, members).filter(audience(members));
            case Op.Project _ -> new Parameterised(graph, memberships, members).project();
            case Op.Join join -> join(join, members);
            case Op.Aggregate aggregate -> {
                Op op = new Op.Aggregate(
                        with(aggregate.keys(), first.input().width()), aggregate.folds(), aggregate.partial());
                yield moveToEnd(
                        graph.add(op, tagged(members, 0)), aggregate.keys().size());
            }
            case Op.TopK top -> topK(top, members);
            case Op.Expand expand ->
                moveToEnd(graph.add(expand, tagged(members, 0)), first.input().width());
            case Op.Window window -> {
                int tag = first.input().width();
                Op op = new Op.Window(with(window.partition(), tag), window.order(), window.functions(), window.ties());
                yield moveToEnd(graph.add(op, tagged(members, 0)), tag);
            }
            case Op.Threshold threshold ->
                moveToEnd(
                        graph.add(
                                threshold,
                                tagged(members, 0),
                                memberships.alone(first.inputs().getLast())),
                        first.input().width());
            default ->
                graph.add(
                        first.op(),
                        IntStream.range(0, first.inputs().size())
                                .mapToObj(side -> tagged(members, side))
                                .toList());
        };
    }

    private Node topK(Op.TopK top, List<Node> members) {
        int tag = members.getFirst().input().width();
        List<Long> limits = members.stream()
                .map(member -> ((Op.TopK) member.op()).limits().getFirst())
                .toList();
        Op op = new Op.TopK(with(top.partition(), tag), top.order(), tag, limits, top.numbered(), top.ties());
        return moveToEnd(graph.add(op, tagged(members, 0)), tag);
    }

    private Node join(Op.Join join, List<Node> members) {
        Node left = members.getFirst().input();
        Node right = members.getFirst().inputs().getLast();
        if (left.equals(members.getLast().input())) {
            return graph.add(join, memberships.alone(left), tagged(members, 1));
        }
        if (right.equals(members.getLast().inputs().getLast())) {
            return moveToEnd(graph.add(join, tagged(members, 0), memberships.alone(right)), left.width());
        }
        List<JoinKey> keys = with(join.keys(), new JoinKey(left.width(), right.width(), false));
        Node joined = graph.add(new Op.Join(join.kind(), keys, join.band()), tagged(members, 0), tagged(members, 1));
        Node oneTag = join.kind().keepsRight()
                ? graph.project(joined, joined.columns().subList(0, joined.width() - 1))
                : joined;
        return moveToEnd(oneTag, left.width());
    }

    private Node tagged(List<Node> members, int side) {
        return memberships.tagged(
                members.stream().map(member -> member.inputs().get(side)).toList());
    }

    private Node moveToEnd(Node node, int column) {
        return graph.select(
                node,
                with(
                        IntStream.range(0, node.width())
                                .filter(c -> c != column)
                                .boxed()
                                .toList(),
                        column));
    }

    /** Whom these filters' errors concern. */
    private Audience audience(List<Node> filters) {
        if (filters.stream().noneMatch(Families::mayRaise)) {
            return Audience.NOBODY;
        }
        return new Audience(
                filters.size() == 1 ? Audience.UNTAGGED : filters.getFirst().width(),
                filters.stream()
                        .map(filter -> Check.notNull(dependents.get(filter), "a filter's views").stream()
                                .boxed()
                                .toList())
                        .toList());
    }

    private static boolean mayRaise(Node filter) {
        return ((Op.Filter) filter.op())
                .conditions().stream()
                        .anyMatch(c -> c.mode() != Condition.Mode.MAY_HOLD
                                && filter.input().mayFail(c.expr()));
    }

    private Node output(Family family, Map<Node, List<Integer>> viewsByResult) {
        List<List<Integer>> views = family.members().stream()
                .map(member -> viewsByResult.getOrDefault(member, List.of()))
                .toList();
        return graph.add(new Op.Output(family.width(), new Audience(family.tagColumn(), views)), family.merged());
    }

    private static Collection<List<Node>> groups(List<Node> nodes, Function<Node, Object> key) {
        return nodes.stream()
                .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    private static <T> List<T> with(List<T> list, T last) {
        List<T> longer = new ArrayList<>(list);
        longer.add(last);
        return longer;
    }
}
