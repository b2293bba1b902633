package io.freshet.dataflow.lower;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Comparison;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses the order of inner joins that makes the fewest rows on the way, judged by tables' sizes, keys and filters. It looks at
 * no constant, so views that differ only in those get the same order.
 */
public final class JoinOrder {
    /** A relation, whose columns are numbered from {@code first} among those of all. */
    record Relation(Node node, int first) {
        boolean has(int column) {
            return column >= first && column < first + node.width();
        }
    }

    private static final int MOST_RELATIONS = 24;

    /** These are guesses, so an order must seem this much cheaper to replace the written one. */
    private static final double MARGIN = 1.25;

    /** How many rows are taken to share a value that is a key on neither side. */
    private static final double NAMESAKES = 100;

    private static final double EQUALITY_SHARE = 0.1;
    private static final double OTHER_SHARE = 0.5;

    private final List<Relation> relations;
    private final int count;
    private final boolean[][] linked;

    /** Whether a row of the first finds at most one of the second. */
    private final boolean[][] refers;

    private final double[] sizes;
    private final double[] passing;

    private JoinOrder(List<Relation> relations, double[] sizes, List<Expr> conjuncts) {
        this.relations = relations;
        this.count = relations.size();
        this.linked = new boolean[count][count];
        this.refers = new boolean[count][count];
        this.sizes = sizes;
        this.passing = new double[count];
        for (int from = 0; from < count; from++) {
            for (int to = 0; to < count; to++) {
                link(from, to, conjuncts);
            }
        }
        Arrays.setAll(passing, each -> passing(relations.get(each), sizes[each], conjuncts));
    }

    /** The relations in a better order, or as they are. A condition between relations that may fail keeps them as they are. */
    static List<Relation> of(List<Relation> written, List<Expr> conjuncts, Map<Long, Long> tableRows) {
        if (tableRows.isEmpty()
                || written.size() < 3
                || written.size() > MOST_RELATIONS
                || conjuncts.stream().anyMatch(conjunct -> mayFailAcross(written, conjunct))) {
            return written;
        }
        double[] sizes = written.stream()
                .mapToDouble(relation -> biggestTable(relation.node, tableRows))
                .toArray();
        return Arrays.stream(sizes).allMatch(size -> size > 0)
                ? new JoinOrder(written, sizes, conjuncts).choose()
                : written;
    }

    /**
     * Whether a view that was lowered as written has the same errors in any order. Where a condition between two sides may fail,
     * a band or a threshold can spare it one, and which joins get those depends on the order.
     */
    public static boolean isFreeIn(Node view) {
        return Graph.reachable(List.of(view)).stream().noneMatch(node -> switch (node.op()) {
            case Op.Threshold _ -> true;
            case Op.Filter filter
            when node.input().op() instanceof Op.Join ->
                filter.conditions().stream()
                        .map(Condition::expr)
                        .anyMatch(condition -> node.input().mayFail(condition)
                                && !Exprs.readsOnly(
                                        condition,
                                        column -> column < node.input().input().width())
                                && !Exprs.readsOnly(
                                        condition,
                                        column -> column >= node.input().input().width()));
            default -> false;
        });
    }

    private static double biggestTable(Node node, Map<Long, Long> tableRows) {
        return Graph.reachable(List.of(node)).stream()
                .mapToLong(each -> each.op() instanceof Op.Source(Plan.TableScan scan)
                        ? tableRows.getOrDefault(scan.table().id(), 0L)
                        : 0)
                .max()
                .orElseThrow();
    }

    private static boolean mayFailAcross(List<Relation> relations, Expr conjunct) {
        List<Relation> read = relations.stream()
                .filter(relation -> Exprs.columns(conjunct).stream().anyMatch(relation::has))
                .toList();
        return read.size() > 1
                && (Exprs.canFail(conjunct)
                        || read.stream()
                                .anyMatch(relation -> Exprs.columns(conjunct).stream()
                                        .filter(relation::has)
                                        .anyMatch(column ->
                                                relation.node.mayFail(relation.node.column(column - relation.first)))));
    }

    private void link(int from, int to, List<Expr> conjuncts) {
        Relation target = relations.get(to);
        List<Equality> keys = conjuncts.stream()
                .flatMap(conjunct -> Equality.of(conjunct, relations.get(from)::has, target::has).stream())
                .toList();
        linked[from][to] = from != to && !keys.isEmpty();
        refers[from][to] = linked[from][to] && isUniqueOn(target, keys.stream().map(Equality::right));
    }

    private static boolean isUniqueOn(Relation relation, Stream<Expr> values) {
        return relation.node.isUniqueOn(values.map(value -> value instanceof Expr.Cast cast ? cast.operand() : value)
                .flatMap(value ->
                        value instanceof Expr.Column column ? Stream.of(column.index() - relation.first) : Stream.of())
                .toList());
    }

    private static double passing(Relation relation, double size, List<Expr> conjuncts) {
        double rows = size;
        List<Expr> fixed = new ArrayList<>();
        for (Expr conjunct : conjuncts) {
            Expr own = conjunct instanceof Expr.Or ? Disjunctions.about(conjunct, relation::has) : conjunct;
            if (!Exprs.readsOnly(own, relation::has)) {
                continue;
            }
            if (own instanceof Expr.Compare compare
                    && compare.operator() == Comparison.EQUAL
                    && own.children().stream().anyMatch(Exprs::isConstant)) {
                fixed.addAll(own.children());
                rows *= EQUALITY_SHARE;
            } else if (!(own instanceof Expr.Not(Expr.IsNull _))) {
                rows *= OTHER_SHARE;
            }
        }
        return isUniqueOn(relation, fixed.stream()) ? 1 : rows;
    }

    private List<Relation> choose() {
        List<Integer> best = grow(0, true);
        if (best.size() < count) {
            return relations;
        }
        double least = cost(best) / MARGIN;
        for (int start = 0; start < count; start++) {
            List<Integer> order = grow(start, false);
            if (cost(order) < least) {
                best = order;
                least = cost(order);
            }
        }
        return best.stream().map(relations::get).toList();
    }

    /** Goes on with the linked relation that is written first, or else that multiplies the rows least, while there is one. */
    private List<Integer> grow(int start, boolean asWritten) {
        List<Integer> order = new ArrayList<>(List.of(start));
        for (int step = 1; step < count; step++) {
            IntStream.range(0, count)
                    .filter(next -> !order.contains(next) && order.stream().anyMatch(each -> linked[each][next]))
                    .boxed()
                    .min(Comparator.comparingDouble(next -> asWritten ? next : growth(order, next)))
                    .ifPresent(order::add);
        }
        return order;
    }

    /** The rows that have to be stored: each relation's, and those of every join but the last. */
    private double cost(List<Integer> order) {
        double rows = passing[order.getFirst()];
        double total = Arrays.stream(passing).sum();
        for (int joined = 1; joined < order.size() - 1; joined++) {
            rows *= growth(order.subList(0, joined), order.get(joined));
            total += rows;
        }
        return total;
    }

    /** Only its most selective link counts, since the others are seldom independent of that. */
    private double growth(List<Integer> joined, int next) {
        return passing[next]
                / joined.stream()
                        .filter(each -> linked[each][next])
                        .mapToDouble(each -> differentKeys(each, next))
                        .max()
                        .orElseThrow();
    }

    private double differentKeys(int one, int other) {
        if (refers[one][other] || refers[other][one]) {
            return sizes[refers[one][other] ? other : one];
        }
        return Math.max(1, Math.min(sizes[one], sizes[other]) / NAMESAKES);
    }
}
