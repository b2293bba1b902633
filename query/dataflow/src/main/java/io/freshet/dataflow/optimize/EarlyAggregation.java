package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Aggregates one side of a join before the join, and merges the partial results after it. The join then stores a row for
 * each group, and a change on the other side meets a hot key's few groups rather than its many rows.
 */
final class EarlyAggregation {
    /** Partial groups must be guessed to have at least this many rows each. */
    private static final double MIN_REDUCTION = 4;
    /** The rows that refer to one row of another table, when its size isn't known. */
    private static final double UNKNOWN_FAN_OUT = 200;

    private static final int MAX_PROJECTIONS = 3;

    private final Graph graph;
    private final Estimates estimates;

    EarlyAggregation(Graph graph, Estimates estimates) {
        this.graph = graph;
        this.estimates = estimates;
    }

    /** Whether partial results can be merged exactly. A partial sum of floats would already be rounded. */
    static boolean canSplit(Op.Aggregate aggregate) {
        return aggregate.folds().stream().allMatch(fold -> switch (fold.kind()) {
            case COUNT, COUNT_TOTAL, MIN, MAX -> true;
            case SUM -> fold.type().kind() == TypeKind.INT8 || fold.type().kind() == TypeKind.NUMERIC;
            default -> false;
        });
    }

    /** The aggregate that merges rows of this one's keys and partial results. */
    static Op.Aggregate merging(Op.Aggregate aggregate) {
        int keys = aggregate.keys().size();
        List<Fold> folds = new ArrayList<>();
        for (Fold fold : aggregate.folds()) {
            AggregateKind kind = fold.kind() == AggregateKind.COUNT ? AggregateKind.COUNT_TOTAL : fold.kind();
            folds.add(Fold.of(kind, keys + folds.size(), fold.type()));
        }
        return new Op.Aggregate(IntStream.range(0, keys).boxed().toList(), folds, aggregate.partial());
    }

    /** A node whose operation is an aggregate, with the same result as this one. */
    Node belowJoins(Op.Aggregate aggregate, Node input) {
        Node below = input;
        List<Expr> columns = input.columns();
        for (int i = 0; i < MAX_PROJECTIONS && below.op() instanceof Op.Project project; i++) {
            columns = columns.stream()
                    .map(column -> Exprs.substitute(column, project.outputs()))
                    .toList();
            below = below.input();
        }
        if (below.op() instanceof Op.Join join && canSplit(aggregate)) {
            for (int side = 0; side < (join.kind().keepsRight() ? 2 : 1); side++) {
                Optional<Node> early = new Attempt(aggregate, columns, join, below.inputs(), side).make();
                if (early.isPresent()) {
                    return early.get();
                }
            }
        }
        return graph.add(aggregate, input);
    }

    /** Tries one side of a join. */
    private final class Attempt {
        private final Op.Aggregate aggregate;
        /** The aggregate's input columns, as expressions over the join's. */
        private final List<Expr> columns;

        private final Op.Join join;
        private final int side;
        private final Node rows;
        private final Node other;
        /** Where the side's columns start in the join's. */
        private final int offset;

        Attempt(Op.Aggregate aggregate, List<Expr> columns, Op.Join join, List<Node> inputs, int side) {
            this.aggregate = aggregate;
            this.columns = columns;
            this.join = join;
            this.side = side;
            this.rows = inputs.get(side);
            this.other = inputs.get(1 - side);
            this.offset = side == 0 ? 0 : other.width();
        }

        Optional<Node> make() {
            SortedSet<Integer> keys = new TreeSet<>(join.columns(side));
            for (int key : aggregate.keys()) {
                Exprs.columns(columns.get(key)).stream().filter(this::isOwn).forEach(c -> keys.add(c - offset));
            }
            return aggregate.folds().stream().allMatch(this::canMove) && pays(keys)
                    ? Optional.of(merge(List.copyOf(keys), partial(List.copyOf(keys))))
                    : Optional.empty();
        }

        /** A padded row must give each fold a NULL, as it will when it is padded with NULL partial results. */
        private boolean canMove(Fold fold) {
            boolean padded = side == 1 && join.kind() == JoinKind.LEFT;
            if (fold.countsRows()) {
                return !padded;
            }
            Expr argument = columns.get(fold.columns().getFirst());
            return Exprs.columns(argument).stream().allMatch(this::isOwn)
                    && (!padded || argument instanceof Expr.Column);
        }

        private boolean pays(SortedSet<Integer> keys) {
            if (rows.isUniqueOn(keys)) {
                return false;
            }
            List<Integer> others = keys.stream()
                    .filter(key -> !join.columns(side).contains(key))
                    .toList();
            double joinKeys = other.isUniqueOn(join.columns(1 - side))
                    ? estimates.keyValues(other, join.columns(1 - side)).orElse(estimates.rows(rows) / UNKNOWN_FAN_OUT)
                    : estimates.combinations(rows, join.columns(side));
            return joinKeys * estimates.combinations(rows, others) * MIN_REDUCTION <= estimates.rows(rows);
        }

        private Node partial(List<Integer> keys) {
            List<Integer> read = aggregate.folds().stream()
                    .flatMap(fold -> fold.columns().stream())
                    .toList();
            Graph.Extended extended = graph.extend(
                    rows,
                    read.stream()
                            .map(column -> Exprs.shiftColumns(columns.get(column), -offset))
                            .toList());
            List<Fold> folds = aggregate.folds().stream()
                    .map(fold -> fold.map(column -> extended.places().get(read.indexOf(column))))
                    .toList();
            return belowJoins(new Op.Aggregate(keys, folds, true), extended.node());
        }

        private Node merge(List<Integer> keys, Node partial) {
            List<JoinKey> joinKeys = join.keys().stream()
                    .map(key -> side == 0
                            ? new JoinKey(keys.indexOf(key.left()), key.right(), key.nullsMatch())
                            : new JoinKey(key.left(), keys.indexOf(key.right()), key.nullsMatch()))
                    .toList();
            Node joined = graph.add(
                    new Op.Join(join.kind(), joinKeys), side == 0 ? List.of(partial, other) : List.of(other, partial));
            int otherShift = side == 0 ? partial.width() - rows.width() : 0;
            List<Expr> outputs = new ArrayList<>();
            for (int key : aggregate.keys()) {
                outputs.add(Exprs.remapColumns(
                        columns.get(key), c -> isOwn(c) ? offset + keys.indexOf(c - offset) : c + otherShift));
            }
            outputs.addAll(joined.columns().subList(offset + keys.size(), offset + partial.width()));
            return graph.add(merging(aggregate), graph.project(joined, outputs));
        }

        private boolean isOwn(int column) {
            return column >= offset && column < offset + rows.width();
        }
    }
}
