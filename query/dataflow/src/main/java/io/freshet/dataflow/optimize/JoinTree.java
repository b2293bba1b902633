package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A run of inner equijoins with the filters and projections between them, taken apart so that it can be put together in another order.
 * Nothing in it raises an error or searches a band, so every order gives the same rows and the same errors.
 */
final class JoinTree {
    private static final int MOST_RELATIONS = 24;

    /** An order of joins. Its relations are a set of bits. */
    sealed interface Shape {
        int relations();
    }

    record Leaf(int index) implements Shape {
        @Override
        public int relations() {
            return 1 << index;
        }
    }

    record Pair(Shape left, Shape right, int relations) implements Shape {
        Pair(Shape left, Shape right) {
            this(left, right, left.relations() | right.relations());
        }
    }

    /** A value of one relation, over its own columns. */
    record End(int relation, Expr value) {}

    /** Two values whose encodings must be equal. */
    record Link(End one, End other, boolean nullsMatch) {
        Link reversed() {
            return new Link(other, one, nullsMatch);
        }

        boolean leads(int from, int to) {
            return (from >> one.relation & 1) != 0 && (to >> other.relation & 1) != 0;
        }
    }

    /** @param columns over the columns of all relations, end to end */
    private record Part(Shape shape, List<Expr> columns) {}

    /** @param columns which of all the relations' columns each of the node's is, or -1 for a computed key */
    private record Built(Node node, List<Integer> columns) {
        Expr own(Expr value) {
            return Exprs.remapColumns(value, columns::indexOf);
        }
    }

    private final List<Node> relations = new ArrayList<>();
    private final List<Integer> relationOfColumn = new ArrayList<>();
    private final List<Link> links = new ArrayList<>();
    private final List<Condition> conditions = new ArrayList<>();
    private boolean fits = true;
    private final Part whole;

    private JoinTree(Node top) {
        whole = takeApart(top);
    }

    /** Nothing if there is no join at the top, or there are too many. */
    static Optional<JoinTree> of(Node top) {
        return isInside(top) ? Optional.of(new JoinTree(top)).filter(tree -> tree.fits) : Optional.empty();
    }

    /** Whether a tree would take this node apart. */
    static boolean isInside(Node node) {
        return switch (node.op()) {
            case Op.Join join ->
                join.kind() == JoinKind.INNER
                        && join.band() == null
                        && !join.keys().isEmpty();
            case Op.Filter filter ->
                filter.conditions().stream()
                                .allMatch(c -> c.mode() == Condition.Mode.MAY_HOLD
                                        || !node.input().mayFail(c.expr()))
                        && isInside(node.input());
            case Op.Project project ->
                project.outputs().stream().allMatch(JoinTree::isSlight) && isInside(node.input());
            default -> false;
        };
    }

    /** A column, or one that has been converted to be a key. */
    private static boolean isSlight(Expr value) {
        return value instanceof Expr.Column
                || (value.children().size() == 1
                        && !Exprs.canFail(value)
                        && isSlight(value.children().getFirst()));
    }

    List<Node> relations() {
        return relations;
    }

    Shape written() {
        return whole.shape;
    }

    /** The links from one set of relations to another. */
    List<Link> linksBetween(int from, int to) {
        return links.stream()
                .flatMap(link -> Stream.of(link, link.reversed()))
                .filter(link -> link.leads(from, to))
                .toList();
    }

    /** Where a column of the result comes from. */
    End endOf(int column) {
        return endOf(whole.columns.get(column));
    }

    /** Puts a node of the same columns in a relation's place. */
    void replace(int relation, Node node) {
        relations.set(relation, node);
    }

    Node build(Graph graph, Shape shape) {
        Built built = build(graph, shape, new ArrayList<>(conditions));
        return graph.project(built.node, whole.columns.stream().map(built::own).toList());
    }

    private Part takeApart(Node node) {
        fits &= relations.size() < MOST_RELATIONS;
        if (!fits || !isInside(node)) {
            int first = relationOfColumn.size();
            relationOfColumn.addAll(Collections.nCopies(node.width(), relations.size()));
            relations.add(node);
            return new Part(
                    new Leaf(relations.size() - 1),
                    node.columns().stream()
                            .map(column -> Exprs.shiftColumns(column, first))
                            .toList());
        }
        Part below = takeApart(node.input());
        if (node.op() instanceof Op.Project project) {
            return new Part(
                    below.shape,
                    project.outputs().stream()
                            .map(output -> Exprs.substitute(output, below.columns))
                            .toList());
        }
        if (node.op() instanceof Op.Filter filter) {
            filter.conditions()
                    .forEach(each -> conditions.add(each.map(test -> Exprs.substitute(test, below.columns))));
            return below;
        }
        Part right = takeApart(node.inputs().getLast());
        for (JoinKey key : ((Op.Join) node.op()).keys()) {
            links.add(new Link(
                    endOf(below.columns.get(key.left())), endOf(right.columns.get(key.right())), key.nullsMatch()));
        }
        return new Part(
                new Pair(below.shape, right.shape),
                Stream.concat(below.columns.stream(), right.columns.stream()).toList());
    }

    private End endOf(Expr value) {
        int relation = relationOfColumn.get(Exprs.columns(value).nextSetBit(0));
        return new End(relation, Exprs.shiftColumns(value, -relationOfColumn.indexOf(relation)));
    }

    /** Each of the conditions is taken by the first join that has its columns. */
    private Built build(Graph graph, Shape shape, List<Condition> untested) {
        if (shape instanceof Leaf(int index)) {
            int first = relationOfColumn.indexOf(index);
            Node node = relations.get(index);
            return new Built(
                    node, IntStream.range(first, first + node.width()).boxed().toList());
        }
        Pair pair = (Pair) shape;
        List<Link> keys = linksBetween(pair.left.relations(), pair.right.relations());
        List<Integer> columns = new ArrayList<>();
        Graph.Extended left =
                keyed(graph, build(graph, pair.left, untested), keys.stream().map(Link::one), columns);
        Graph.Extended right =
                keyed(graph, build(graph, pair.right, untested), keys.stream().map(Link::other), columns);
        Op.Join join = new Op.Join(
                JoinKind.INNER,
                IntStream.range(0, keys.size())
                        .mapToObj(i ->
                                new JoinKey(left.places().get(i), right.places().get(i), keys.get(i).nullsMatch))
                        .toList());
        Built joined = new Built(graph.add(join, left.node(), right.node()), columns);
        List<Condition> due = untested.stream()
                .filter(condition -> Exprs.columns(condition.expr()).stream().allMatch(columns::contains))
                .distinct()
                .toList();
        untested.removeAll(due);
        return new Built(
                graph.filter(
                        joined.node,
                        due.stream()
                                .map(condition -> condition.map(joined::own))
                                .toList()),
                columns);
    }

    /** A side with its keys as columns. What each of its columns is goes to {@code columns}. */
    private Graph.Extended keyed(Graph graph, Built side, Stream<End> keys, List<Integer> columns) {
        Graph.Extended keyed = graph.extend(
                side.node,
                keys.map(key -> side.own(Exprs.shiftColumns(key.value, relationOfColumn.indexOf(key.relation))))
                        .toList());
        columns.addAll(side.columns);
        columns.addAll(Collections.nCopies(keyed.node().width() - side.node.width(), -1));
        return keyed;
    }
}
