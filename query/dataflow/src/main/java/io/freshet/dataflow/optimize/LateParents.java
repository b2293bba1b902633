package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import io.freshet.plan.Plan;
import io.freshet.plan.SortKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the first rows of a join before it reads the columns of a parent, which each row finds by a key. A change to those
 * columns then costs the few rows that are shown, and not all the parent's children.
 */
final class LateParents {
    /** A side of a join of which each row of the other finds at most one, and where its columns are among the joined rows'. */
    private record Parent(Node node, List<Integer> places) {}

    private LateParents() {}

    /** Null if no parent's column is only shown. */
    static @Nullable Node topK(Graph graph, Op.TopK top, Node input) {
        if (!top.partition().isEmpty()) {
            return null;
        }
        List<Expr> columns = input.op() instanceof Op.Project project ? project.outputs() : input.columns();
        Node rows = input.op() instanceof Op.Project ? input.input() : input;
        List<Integer> deciding = deciding(top, input);
        List<Expr> narrow = new ArrayList<>(columns);
        Map<Parent, List<Integer>> late = new LinkedHashMap<>();
        for (Parent parent :
                parents(rows, IntStream.range(0, rows.width()).boxed().toList())) {
            List<Integer> own = IntStream.range(0, columns.size())
                    .filter(i -> !deciding.contains(i)
                            && narrow.get(i) instanceof Expr.Column column
                            && parent.places.contains(column.index())
                            && !keyOf(parent).contains(parent.places.indexOf(column.index())))
                    .boxed()
                    .toList();
            if (!own.isEmpty() && !keyOf(parent).isEmpty()) {
                own.forEach(i -> narrow.set(i, Exprs.nullOf(columns.get(i).type())));
                late.put(parent, own);
            }
        }
        if (late.isEmpty()) {
            return null;
        }
        late.keySet().forEach(parent -> keyOf(parent).forEach(key -> narrow.add(rows.column(parent.places.get(key)))));
        Node shown = graph.add(top, graph.project(rows, narrow));
        List<Expr> outputs = new ArrayList<>(shown.columns().subList(0, columns.size()));
        outputs.addAll(shown.columns().subList(narrow.size(), shown.width()));
        int nextKey = columns.size();
        for (Map.Entry<Parent, List<Integer>> each : late.entrySet()) {
            Parent parent = each.getKey();
            List<JoinKey> keys = new ArrayList<>();
            for (int key : keyOf(parent)) {
                keys.add(new JoinKey(nextKey++, key, false));
            }
            int first = shown.width();
            each.getValue()
                    .forEach(i ->
                            outputs.set(i, Exprs.remapColumns(columns.get(i), c -> first + parent.places.indexOf(c))));
            shown = graph.add(new Op.Join(JoinKind.LEFT, keys), shown, parent.node);
        }
        return graph.project(shown, outputs);
    }

    /** The columns of the order, and those that break its ties, from the left, until no two rows agree. */
    private static List<Integer> deciding(Op.TopK top, Node input) {
        List<Integer> deciding =
                new ArrayList<>(top.order().stream().map(SortKey::column).toList());
        for (int column = 0; top.ties() && column < input.width() && !input.isUniqueOn(deciding); column++) {
            deciding.add(column);
            if (!input.types().get(column).isComparable()) {
                return IntStream.range(0, input.width()).boxed().toList();
            }
        }
        return deciding;
    }

    /** Its table's primary key, if the joined rows still have all of that. One that may hold a NULL can't be told from a missing parent's. */
    private static List<Integer> keyOf(Parent parent) {
        Node table = parent.node.op() instanceof Op.Filter ? parent.node.input() : parent.node;
        return (table.op() instanceof Op.Source(Plan.TableScan scan)
                        && !scan.table().hasNullableKey()
                        && table.isUniqueOn(scan.table().primaryKey())
                        && scan.table().primaryKey().stream().allMatch(key -> parent.places.get(key) >= 0))
                ? scan.table().primaryKey()
                : List.of();
    }

    /** @param places where each of the node's columns is among the joined rows', or -1 */
    private static List<Parent> parents(Node node, List<Integer> places) {
        return switch (node.op()) {
            case Op.Filter _ -> parents(node.input(), places);
            case Op.Project(List<Expr> outputs) ->
                parents(
                        node.input(),
                        node.input().columns().stream()
                                .map(outputs::indexOf)
                                .map(output -> output < 0 ? output : places.get(output))
                                .toList());
            case Op.Join join -> {
                List<Parent> found = new ArrayList<>();
                for (int side = 0; side < (join.kind().keepsRight() ? 2 : 1); side++) {
                    Node own = node.inputs().get(side);
                    int first = side * node.input().width();
                    List<Integer> ownPlaces = places.subList(first, first + own.width());
                    if (join.kind().keepsRight()
                            && own.isUniqueOn(join.columns(side))
                            && !node.inputs().get(1 - side).isUniqueOn(join.columns(1 - side))) {
                        found.add(new Parent(own, ownPlaces));
                    }
                    found.addAll(parents(own, ownPlaces));
                }
                yield found;
            }
            default -> List.of();
        };
    }
}
