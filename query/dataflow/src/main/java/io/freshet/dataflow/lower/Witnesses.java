package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Audience;
import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.AggregateCall;
import io.freshet.plan.JoinKind;
import io.freshet.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The one inequality of a semi or anti join, beside its keys. If any row of a key is greater than the left row's value, the
 * greatest is, so only each key's extremes matter.
 *
 * @param ofRight over the right side's own columns
 */
record Witnesses(
        Graph graph, Node left, Node right, List<Equality> keys, Expr ofLeft, Comparison operator, Expr ofRight) {
    /** Null unless the conjunct is such an inequality. */
    static @Nullable Witnesses of(Graph graph, Node left, Node right, List<Equality> keys, Expr conjunct) {
        if (!(conjunct instanceof Expr.Compare(Comparison written, Expr first, Expr second)) || !written.isStrict()) {
            return null;
        }
        int width = left.width();
        boolean leftFirst = Exprs.readsOnly(first, column -> column < width);
        Expr ofLeft = leftFirst ? first : second;
        Expr other = leftFirst ? second : first;
        if (!Exprs.readsOnly(ofLeft, column -> column < width) || !Exprs.readsOnly(other, column -> column >= width)) {
            return null;
        }
        Expr ofRight = Exprs.shiftColumns(other, -width);
        return right.mayFail(ofRight)
                ? null
                : new Witnesses(graph, left, right, keys, ofLeft, leftFirst ? written : written.flipped(), ofRight);
    }

    /** The right rows that decide the join. */
    Node rows() {
        Graph.Extended keyed = keyedRight();
        Node extremes = operator.isInequality()
                ? extreme(keyed, operator.holds(-1))
                : graph.add(new Op.Union(), extreme(keyed, true), extreme(keyed, false));
        return graph.project(extremes, right.columns());
    }

    /** The whole join, without its pairs. Null if something may fail, or there is no such way. */
    @Nullable
    Node join(JoinKind kind, Joins joins) {
        if (left.mayFail(ofLeft)
                || Exprs.usesNow(ofLeft)
                || Exprs.usesNow(ofRight)
                || keys.stream().anyMatch(key -> left.mayFail(key.left()) || right.mayFail(key.right()))) {
            return null;
        }
        if (operator.isInequality()) {
            return joins.changes ? byThreshold(kind) : null;
        }
        return (operator == Comparison.NOT_EQUAL && ofRight.type().kind().isPlainWord())
                ? byBothEnds(kind, joins)
                : null;
    }

    /** A new extreme visits only the rows that it passes. That gains nothing if a key has one left row anyway. */
    private @Nullable Node byThreshold(JoinKind kind) {
        Graph.Extended rows = graph.extend(
                left, keys.stream().map(key -> key.canonical().left()).toList());
        if (rows.node().isUniqueOn(rows.places())) {
            return null;
        }
        Graph.Extended keyed = keyedRight();
        Node extremes = extreme(keyed, operator.holds(-1));
        List<JoinKey> columns = IntStream.range(0, keys.size())
                .mapToObj(i -> new JoinKey(
                        rows.places().get(i), keyed.places().get(i), keys.get(i).nullsMatch()))
                .toList();
        Thresholds thresholds =
                new Thresholds(graph, rows.node(), _ -> true, _ -> true, extremes, columns, bound -> bound);
        Expr found = thresholds.verdict(
                ofLeft, operator, extremes.column(keyed.places().getLast()));
        return kept(kind, thresholds.rows(), found);
    }

    /** The least and the greatest of words share their state, and sort nothing until a row goes. */
    private Node byBothEnds(JoinKind kind, Joins joins) {
        Node ends = new Aggregates(graph)
                .aggregate(
                        right,
                        keys.stream().map(Equality::right).toList(),
                        Stream.of(AggregateKind.MIN, AggregateKind.MAX)
                                .map(end -> AggregateCall.of(end, List.of(ofRight), ofRight.type()))
                                .toList());
        List<Equality> ofGroups = IntStream.range(0, keys.size())
                .mapToObj(i -> new Equality(
                        keys.get(i).left(), ends.column(i), keys.get(i).nullsMatch()))
                .toList();
        Node joined = joins.equijoin(JoinKind.LEFT, left, ends, ofGroups);
        return kept(
                kind,
                joined,
                Exprs.or(joined.columns().subList(joined.width() - 2, joined.width()).stream()
                        .map(end -> new Expr.Compare(operator, ofLeft, end))
                        .toList()));
    }

    private Node kept(JoinKind kind, Node rows, Expr found) {
        Expr condition = kind == JoinKind.SEMI ? found : Exprs.not(Exprs.isTrue(found));
        return graph.project(graph.filter(rows, List.of(Condition.holds(condition))), left.columns());
    }

    /** With its keys, and last the compared value. */
    private Graph.Extended keyedRight() {
        return graph.extend(
                right,
                Lists.concat(keys.stream().map(key -> key.canonical().right()).toList(), List.of(ofRight)));
    }

    /** Rows that tie decide alike, so it doesn't matter which of them is kept. */
    private Node extreme(Graph.Extended keyed, boolean greatest) {
        List<Integer> partition =
                List.copyOf(keyed.places().subList(0, keyed.places().size() - 1));
        List<SortKey> order = List.of(new SortKey(keyed.places().getLast(), greatest, false));
        return graph.add(new Op.TopK(partition, order, Audience.UNTAGGED, List.of(1L), false, false), keyed.node());
    }
}
