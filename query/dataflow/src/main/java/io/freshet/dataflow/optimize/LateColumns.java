package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Keeps wide columns out of a top-k whose partition is one row of a join's side, such as each order's latest shipment with
 * the order's own columns. They are the same in all of a partition's rows, so they decide nothing, and are looked up again
 * for the few rows that are shown.
 */
final class LateColumns {
    private LateColumns() {}

    static Node topK(Graph graph, Op.TopK top, Node input) {
        List<Expr> columns = input.op() instanceof Op.Project project ? project.outputs() : input.columns();
        Node rows = input.op() instanceof Op.Project ? input.input() : input;
        Node joined = rows.op() instanceof Op.Filter ? rows.input() : rows;
        for (int side = 0; side < 2 && joined.op() instanceof Op.Join join && join.kind() == JoinKind.INNER; side++) {
            Node owner = joined.inputs().get(side);
            int offset = side == 0 ? 0 : joined.input().width();
            List<JoinKey> keys = keysInPartition(join, joined, side, top.partition(), columns);
            List<Integer> late = IntStream.range(0, columns.size())
                    .filter(i -> columns.get(i) instanceof Expr.Column(int index, SqlType type)
                            && index >= offset
                            && index < offset + owner.width()
                            && type.kind().length() < 0)
                    .filter(i ->
                            !top.partition().contains(i) && top.order().stream().noneMatch(key -> key.column() == i))
                    .boxed()
                    .toList();
            if (!late.isEmpty()
                    && !keys.isEmpty()
                    && owner.isUniqueOn(keys.stream().map(JoinKey::right).toList())) {
                List<Expr> narrow = new ArrayList<>(columns);
                late.forEach(i -> narrow.set(i, Exprs.nullOf(columns.get(i).type())));
                Node shown = graph.add(top, graph.project(rows, narrow));
                List<Expr> outputs = new ArrayList<>(shown.columns());
                late.forEach(i -> outputs.set(i, Exprs.shiftColumns(columns.get(i), shown.width() - offset)));
                return graph.project(graph.add(new Op.Join(JoinKind.INNER, keys), shown, owner), outputs);
            }
        }
        return graph.add(top, input);
    }

    /** The join's keys that the partition fixes, each as a column of the top-k and one of the side. */
    private static List<JoinKey> keysInPartition(
            Op.Join join, Node joined, int side, List<Integer> partition, List<Expr> columns) {
        List<JoinKey> keys = new ArrayList<>();
        for (JoinKey key : join.keys()) {
            List<Expr> equal = List.of(
                    joined.column(key.left()), joined.column(joined.input().width() + key.right()));
            partition.stream()
                    .filter(column -> equal.contains(columns.get(column)))
                    .findFirst()
                    .ifPresent(column ->
                            keys.add(new JoinKey(column, side == 0 ? key.left() : key.right(), key.nullsMatch())));
        }
        return keys;
    }
}
