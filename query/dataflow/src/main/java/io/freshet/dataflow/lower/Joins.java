package io.freshet.dataflow.lower;

import static io.freshet.dataflow.lower.Lists.concat;

import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Lowers outer, semi and anti joins on any condition to equijoins. When keys aren't enough, the matching pairs are found
 * with an inner join and a filter, and the left rows are then looked for among those pairs.
 */
final class Joins {
    /** The most anti joins that one with ORs is split into. */
    private static final int MAX_ALTERNATIVES = 27;

    /** A condition sorted by what can be done with each conjunct. Right columns are numbered as on the right. */
    private record Parts(List<Equality> keys, List<Expr> onRight, List<Expr> others) {}

    private final Graph graph;
    private final Filters filters;

    /** Whether the inputs change after they have been read. If not, hashing serves better than keeping rows in order. */
    final boolean changes;

    Joins(Graph graph, Filters filters, boolean changes) {
        this.changes = changes;
        this.graph = graph;
        this.filters = filters;
    }

    Node join(JoinKind kind, Node left, Node right, Expr condition) {
        List<Expr> conjuncts = Disjunctions.factor(condition);
        return switch (kind) {
            case FULL -> full(left, right, condition);
            case ANTI -> anti(left, right, conjuncts, MAX_ALTERNATIVES);
            case INNER, LEFT, SEMI -> general(kind, left, right, conjuncts);
        };
    }

    Node equijoin(JoinKind kind, Node left, Node right, List<Equality> equalities) {
        List<Equality> keys =
                equalities.stream().map(Equality::canonical).distinct().toList();
        Graph.Extended leftKeyed =
                graph.extend(left, keys.stream().map(Equality::left).toList());
        Graph.Extended rightKeyed =
                graph.extend(right, keys.stream().map(Equality::right).toList());
        List<JoinKey> columns = IntStream.range(0, keys.size())
                .mapToObj(i -> new JoinKey(
                        leftKeyed.places().get(i),
                        rightKeyed.places().get(i),
                        keys.get(i).nullsMatch()))
                .toList();
        Node joined = graph.add(
                new Op.Join(kind, columns),
                Keys.checked(graph, leftKeyed.node(), leftKeyed.places()),
                Keys.checked(graph, rightKeyed.node(), rightKeyed.places()));
        return keep(joined, left.width(), leftKeyed.node().width(), kind.keepsRight() ? right.width() : 0);
    }

    private Node full(Node left, Node right, Expr condition) {
        Expr swapped = Exprs.remapColumns(condition, c -> c < left.width() ? c + right.width() : c - left.width());
        Node unmatched = join(JoinKind.ANTI, right, left, swapped);
        return graph.add(
                new Op.Union(),
                join(JoinKind.LEFT, left, right, condition),
                graph.project(unmatched, concat(nulls(left), unmatched.columns())));
    }

    /** A row that matches neither a nor b is one that survives an anti join on each, and those may have keys. */
    private Node anti(Node left, Node right, List<Expr> conjuncts, int budget) {
        for (Expr conjunct : conjuncts) {
            List<Expr> alternatives = Disjunctions.alternatives(conjunct);
            if (alternatives.size() > 1
                    && alternatives.size() <= budget
                    && alternatives.stream()
                            .anyMatch(part -> equality(part, left).isPresent())) {
                Node result = left;
                for (Expr alternative : alternatives) {
                    List<Expr> narrowed = new ArrayList<>(conjuncts);
                    narrowed.remove(conjunct);
                    narrowed.addAll(Exprs.conjuncts(alternative));
                    result = anti(result, right, narrowed, budget / alternatives.size());
                }
                return result;
            }
        }
        return general(JoinKind.ANTI, left, right, conjuncts);
    }

    private Node general(JoinKind kind, Node left, Node right, List<Expr> conjuncts) {
        Parts parts = sort(left, conjuncts);
        List<Expr> safe = parts.onRight.stream().filter(e -> !right.mayFail(e)).toList();
        List<Expr> risky = parts.onRight.stream().filter(right::mayFail).toList();
        Node candidates = filters.where(right, safe);
        if (risky.isEmpty() && parts.others.isEmpty()) {
            return equijoin(kind, left, candidates, parts.keys);
        }
        Witnesses witnesses = (!kind.keepsRight() && risky.isEmpty() && parts.others.size() == 1)
                ? Witnesses.of(graph, left, candidates, parts.keys, parts.others.getFirst())
                : null;
        if (witnesses != null) {
            Node passing = witnesses.join(kind, this);
            if (passing != null) {
                return passing;
            }
            candidates = witnesses.rows();
        }
        Node pairs = pairs(left, candidates, parts, risky);
        if (kind == JoinKind.INNER) {
            return pairs;
        }
        List<Integer> deciding = Exprs.columns(Exprs.and(conjuncts)).stream()
                .filter(column -> column < left.width())
                .boxed()
                .toList();
        List<JoinKey> identical = IntStream.range(0, deciding.size())
                .mapToObj(i -> new JoinKey(deciding.get(i), i, true))
                .toList();
        Op.Join lookup = new Op.Join(kind == JoinKind.SEMI ? kind : JoinKind.ANTI, identical);
        Node rows = graph.add(lookup, left, graph.select(pairs, deciding));
        return kind == JoinKind.LEFT
                ? graph.add(new Op.Union(), pairs, graph.project(rows, concat(rows.columns(), nulls(right))))
                : rows;
    }

    /**
     * The pairs that match. A right-hand condition that may fail is raised only for pairs, but computed below the join,
     * so that the join stores its verdict rather than the columns that it reads.
     */
    private Node pairs(Node left, Node right, Parts parts, List<Expr> risky) {
        Graph.Extended judged = graph.extend(right, risky);
        Node joined = equijoin(JoinKind.INNER, left, judged.node(), parts.keys);
        List<Expr> verdicts = judged.places().stream()
                .map(place -> joined.column(left.width() + place))
                .toList();
        return keep(filters.where(joined, concat(parts.others, verdicts)), left.width(), left.width(), right.width());
    }

    private static Parts sort(Node left, List<Expr> conjuncts) {
        Parts parts = new Parts(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        IntPredicate onLeft = column -> column < left.width();
        for (Expr conjunct : conjuncts) {
            Optional<Equality> key = equality(conjunct, left);
            if (key.isPresent()) {
                parts.keys.add(key.get().map(e -> e, e -> Exprs.shiftColumns(e, -left.width())));
            } else if (Exprs.columns(conjunct).stream().noneMatch(onLeft)) {
                parts.onRight.add(Exprs.shiftColumns(conjunct, -left.width()));
            } else if (Exprs.readsOnly(conjunct, onLeft) && !left.mayFail(conjunct)) {
                parts.keys.add(new Equality(conjunct, Exprs.TRUE, false));
            } else {
                parts.others.add(conjunct);
            }
        }
        return parts;
    }

    private static Optional<Equality> equality(Expr conjunct, Node left) {
        return Equality.of(conjunct, column -> column < left.width(), column -> column >= left.width());
    }

    /** The first {@code leftWidth} columns, and {@code rightWidth} from {@code rightStart} on. */
    private Node keep(Node node, int leftWidth, int rightStart, int rightWidth) {
        return graph.select(
                node,
                IntStream.concat(IntStream.range(0, leftWidth), IntStream.range(rightStart, rightStart + rightWidth))
                        .boxed()
                        .toList());
    }

    private static List<Expr> nulls(Node side) {
        return side.types().stream().<Expr>map(Exprs::nullOf).toList();
    }
}
