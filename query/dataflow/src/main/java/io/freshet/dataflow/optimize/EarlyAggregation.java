package io.freshet.dataflow.optimize;

import io.freshet.dataflow.graph.Condition;
import io.freshet.dataflow.graph.Fold;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.JoinKey;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.lower.Lists;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.aggregate.AggregateKind;
import io.freshet.plan.JoinKind;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
                Optional<Node> early = new Attempt(aggregate, columns, below, side).make();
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

        private final Node original;
        private final Op.Join join;
        private final int side;
        private final Node rows;
        private final Node other;

        /** Where the side's columns start in the join's. */
        private final int offset;

        /** The folds whose arguments read both sides, and can be factored. */
        private final Map<Fold, Terms> factored = new LinkedHashMap<>();

        Attempt(Op.Aggregate aggregate, List<Expr> columns, Node original, int side) {
            this.aggregate = aggregate;
            this.columns = columns;
            this.original = original;
            this.join = (Op.Join) original.op();
            this.side = side;
            this.rows = original.inputs().get(side);
            this.other = original.inputs().get(1 - side);
            this.offset = side == 0 ? 0 : other.width();
        }

        Optional<Node> make() {
            SortedSet<Integer> keys = new TreeSet<>(join.columns(side));
            for (int key : aggregate.keys()) {
                Exprs.columns(columns.get(key)).stream().filter(this::isOwn).forEach(c -> keys.add(c - offset));
            }
            if (!aggregate.folds().stream().allMatch(fold -> canMove(fold) || factor(fold)) || !pays(keys)) {
                return Optional.empty();
            }
            Expr ownIsTame = areTame(true, offset);
            Expr otherIsTame = areTame(false, side == 0 ? rows.width() : 0);
            Node tameRows = keep(rows, ownIsTame);
            List<Node> branches =
                    new ArrayList<>(List.of(partials(List.copyOf(keys), tameRows, keep(other, otherIsTame))));
            // Pairs with an infinity or a thousand digits are multiplied one by one.
            if (!ownIsTame.equals(Exprs.TRUE)) {
                branches.add(unfactored(keep(rows, Exprs.not(ownIsTame)), other));
            }
            if (!otherIsTame.equals(Exprs.TRUE)) {
                branches.add(unfactored(tameRows, keep(other, Exprs.not(otherIsTame))));
            }
            return Optional.of(graph.add(
                    merging(aggregate),
                    branches.size() == 1 ? branches.getFirst() : graph.add(new Op.Union(), branches)));
        }

        /** A padded row must give each fold a NULL, as it will when it is padded with NULL partial results. */
        private boolean canMove(Fold fold) {
            boolean padded = side == 1 && join.kind() == JoinKind.LEFT;
            if (fold.countsRows()) {
                return !padded;
            }
            Expr argument = argumentOf(fold);
            return Exprs.columns(argument).stream().allMatch(this::isOwn)
                    && (!padded || argument instanceof Expr.Column);
        }

        private boolean factor(Fold fold) {
            if (fold.countsRows()
                    || (fold.kind() != AggregateKind.SUM && fold.kind() != AggregateKind.COUNT)
                    || Exprs.readsOnly(argumentOf(fold), column -> !isOwn(column))) {
                return false;
            }
            Terms.of(argumentOf(fold), original, this::isOwn)
                    .filter(terms -> join.kind() == JoinKind.INNER
                            || (side == 0 && terms.unbounded().isEmpty()))
                    .ifPresent(terms -> factored.put(fold, terms));
            return factored.containsKey(fold);
        }

        private Expr argumentOf(Fold fold) {
            return columns.get(fold.columns().getFirst());
        }

        /** The condition on the rows of this side or the other, whose columns start there. */
        private Expr areTame(boolean own, int start) {
            return Exprs.and(factored.values().stream()
                    .flatMap(terms -> terms.unbounded().stream())
                    .distinct()
                    .filter(column -> isOwn(column) == own)
                    .map(column -> Terms.isTame(Exprs.shiftColumns(original.column(column), -start)))
                    .toList());
        }

        private Node keep(Node input, Expr condition) {
            return condition.equals(Exprs.TRUE) ? input : graph.filter(input, List.of(Condition.holds(condition)));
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

        /** Rows of the aggregate's keys and partial results. */
        private Node partials(List<Integer> keys, Node own, Node others) {
            Partial partial = new Partial();
            // Until their number is known, the partial results are taken to come after all of the join's columns.
            List<Expr> results =
                    aggregate.folds().stream().map(partial::resultOf).toList();
            Graph.Extended extended = graph.extend(own, partial.arguments);
            List<Fold> folds = partial.folds.stream()
                    .map(fold -> fold.map(extended.places()::get))
                    .toList();
            Node grouped = belowJoins(new Op.Aggregate(keys, folds, true), extended.node());
            List<JoinKey> joinKeys = join.keys().stream()
                    .map(key -> side == 0
                            ? new JoinKey(keys.indexOf(key.left()), key.right(), key.nullsMatch())
                            : new JoinKey(key.left(), keys.indexOf(key.right()), key.nullsMatch()))
                    .toList();
            Node joined = graph.add(new Op.Join(join.kind(), joinKeys), inOrder(grouped, others));
            int otherShift = side == 0 ? grouped.width() - rows.width() : 0;
            IntUnaryOperator place = c -> c >= original.width()
                    ? offset + keys.size() + c - original.width()
                    : isOwn(c) ? offset + keys.indexOf(c - offset) : c + otherShift;
            return graph.project(
                    joined,
                    Stream.concat(aggregate.keys().stream().map(columns::get), results.stream())
                            .map(output -> Exprs.remapColumns(output, place))
                            .toList());
        }

        /** The same from some of the two sides' rows, as the join pairs them. */
        private Node unfactored(Node own, Node others) {
            Node pairs = graph.project(graph.add(join, inOrder(own, others)), columns);
            List<Fold> folds = aggregate.folds().stream()
                    .map(fold -> factored.containsKey(fold) && fold.kind() == AggregateKind.SUM
                            ? Fold.of(fold.kind(), fold.columns().getFirst(), SqlType.NUMERIC)
                            : fold)
                    .toList();
            return graph.add(new Op.Aggregate(aggregate.keys(), folds, true), pairs);
        }

        private List<Node> inOrder(Node own, Node others) {
            return side == 0 ? List.of(own, others) : List.of(others, own);
        }

        private boolean isOwn(int column) {
            return column >= offset && column < offset + rows.width();
        }

        /** Gathers the folds of the side's rows. Their columns are places in {@link #arguments}. */
        private final class Partial {
            final List<Expr> arguments = new ArrayList<>();
            final List<Fold> folds = new ArrayList<>();

            Expr resultOf(Fold fold) {
                Terms terms = factored.get(fold);
                if (terms == null) {
                    return columnOf(fold.map(column -> placeOf(columns.get(column))));
                }
                return fold.kind() == AggregateKind.SUM ? terms.sum(this::fold) : terms.count(this::fold);
            }

            private Expr fold(AggregateKind kind, Expr argument) {
                SqlType type = kind == AggregateKind.SUM
                        ? SqlType.NUMERIC
                        : kind == AggregateKind.COUNT ? SqlType.INT8 : argument.type();
                return columnOf(Fold.of(kind, placeOf(argument), type));
            }

            private int placeOf(Expr argument) {
                return Lists.intern(arguments, Exprs.shiftColumns(argument, -offset));
            }

            private Expr columnOf(Fold fold) {
                return new Expr.Column(original.width() + Lists.intern(folds, fold), fold.type());
            }
        }
    }
}
