package io.freshet.dataflow.optimize;

import io.freshet.core.Check;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.optimize.JoinTree.Leaf;
import io.freshet.dataflow.optimize.JoinTree.Pair;
import io.freshet.dataflow.optimize.JoinTree.Shape;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the order of a {@link JoinTree} that stores the fewest rows, judged by its relations' sizes, keys and filters. */
final class JoinOrder {
    /** These are guesses, so an order must seem this much cheaper to replace the written one. */
    private static final double MARGIN = 1.25;

    /** How many rows are taken to share a value that is a key on neither side. */
    private static final double NAMESAKES = 100;

    private final JoinTree tree;
    private final Function<Plan, ScanSize> scans;
    private final List<RelationSize> sizes;
    private final int count;

    /** How many different values the key between two relations has, or 0 if there is none. */
    private final double[][] keyValues;

    private final Map<Integer, Double> rows = new HashMap<>();

    private JoinOrder(JoinTree tree, List<RelationSize> sizes, Function<Plan, ScanSize> scans) {
        this.tree = tree;
        this.scans = scans;
        this.sizes = sizes;
        this.count = sizes.size();
        this.keyValues = new double[count][count];
        for (int one = 0; one < count; one++) {
            for (int other = 0; other < one; other++) {
                keyValues[one][other] = keyValues(one, other);
                keyValues[other][one] = keyValues[one][other];
            }
        }
    }

    /** Nothing unless every relation's size is known. */
    static Optional<JoinOrder> of(JoinTree tree, Function<Plan, ScanSize> scans) {
        List<RelationSize> sizes = tree.relations().stream()
                .map(relation -> RelationSize.of(relation, scans))
                .toList();
        return sizes.stream().allMatch(size -> size.rows() > 0)
                ? Optional.of(new JoinOrder(tree, sizes, scans))
                : Optional.empty();
    }

    /** How many rows of the result there are for each of one relation's. */
    double fanOutOf(int relation) {
        return rowsOf(tree.written().relations()) / sizes.get(relation).passing();
    }

    Shape best() {
        Shape best = Stream.concat(
                        IntStream.range(0, count).mapToObj(start -> greedily(1 << start)), Stream.of(greedily(-1)))
                .min(Comparator.comparingDouble(this::cost))
                .orElseThrow();
        return cost(best) * MARGIN < cost(tree.written()) ? best : tree.written();
    }

    /** Keeps joining the two parts that give the fewest rows, of which the left must have one of these relations. */
    private Shape greedily(int growing) {
        List<Shape> parts =
                new ArrayList<>(IntStream.range(0, count).mapToObj(Leaf::new).toList());
        while (parts.size() > 1) {
            Pair next = parts.stream()
                    .filter(left -> (left.relations() & growing) != 0)
                    .flatMap(left -> parts.stream()
                            .filter(right -> left.relations() != right.relations()
                                    && strongestKey(left.relations(), right.relations()) > 0)
                            .map(right -> new Pair(left, right)))
                    .min(Comparator.comparingDouble(pair -> rowsOf(pair.relations())))
                    .orElseThrow();
            parts.removeIf(part -> (part.relations() & next.relations()) != 0);
            parts.addFirst(next);
        }
        return parts.getFirst();
    }

    /** The rows that have to be stored: those of both sides of every join. */
    private double cost(Shape shape) {
        return shape instanceof Pair(Shape left, Shape right, int _)
                ? cost(left) + cost(right) + rowsOf(left.relations()) + rowsOf(right.relations())
                : 0;
    }

    private double rowsOf(int relations) {
        return rows.computeIfAbsent(relations, this::guessRows);
    }

    /** Only the most selective keys that connect the relations count, since the others are seldom independent of those. */
    private double guessRows(int relations) {
        int reached = Integer.lowestOneBit(relations);
        double product = sizes.get(Integer.numberOfTrailingZeros(reached)).passing();
        while (reached != relations) {
            int next = 0;
            double values = 0;
            for (int left = relations & ~reached; left != 0; left &= left - 1) {
                double key = strongestKey(reached, Integer.lowestOneBit(left));
                next = key > values ? Integer.numberOfTrailingZeros(left) : next;
                values = Math.max(values, key);
            }
            Check.that(values > 0, "relations that no key connects were joined");
            product *= sizes.get(next).passing() / values;
            reached |= 1 << next;
        }
        return product;
    }

    private double strongestKey(int some, int others) {
        double values = 0;
        for (int one = some; one != 0; one &= one - 1) {
            for (int other = others; other != 0; other &= other - 1) {
                values = Math.max(
                        values, keyValues[Integer.numberOfTrailingZeros(one)][Integer.numberOfTrailingZeros(other)]);
            }
        }
        return values;
    }

    private double keyValues(int one, int other) {
        List<JoinTree.Link> links = tree.linksBetween(1 << one, 1 << other);
        if (links.isEmpty()) {
            return 0;
        }
        double referred = Math.max(
                rowsIfUnique(one, links.stream().map(JoinTree.Link::one)),
                rowsIfUnique(other, links.stream().map(JoinTree.Link::other)));
        return referred > 0
                ? referred
                : Math.max(1, Math.min(sizes.get(one).rows(), sizes.get(other).rows()) / NAMESAKES);
    }

    private double rowsIfUnique(int relation, Stream<JoinTree.End> key) {
        return isUniqueOn(tree.relations().get(relation), key.map(JoinTree.End::value))
                ? sizes.get(relation).rows()
                : 0;
    }

    /** A value that is converted from a key is taken for one too. */
    private boolean isUniqueOn(Node node, Stream<Expr> values) {
        List<Integer> columns = values.filter(value -> !Exprs.canFail(value))
                .flatMap(value -> Exprs.columns(value).stream().boxed())
                .toList();
        return node.isUniqueOn(columns)
                || switch (node.op()) {
                    case Op.Source(Plan scan) ->
                        !scans.apply(scan).key().isEmpty()
                                && columns.containsAll(scans.apply(scan).key());
                    case Op.Filter _ ->
                        isUniqueOn(node.input(), columns.stream().map(node::column));
                    case Op.Project project ->
                        isUniqueOn(node.input(), columns.stream().map(project.outputs()::get));
                    default -> false;
                };
    }
}
