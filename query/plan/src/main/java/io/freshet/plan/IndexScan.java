package io.freshet.plan;

import io.freshet.expr.Comparison;
import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How an index narrows a read of its view. The stretches may hold other rows too, so the condition must still be tested.
 *
 * @param keys the index's order of the view's rows
 * @param stretches where in that order the wanted rows lie
 * @param orderedKeys how many of the first keys put the rows in the reader's order, or 0 if that is of no use
 * @param backwards whether the reader's order is the reverse
 */
public record IndexScan(
        IndexDef index, List<SortKey> keys, List<Stretch> stretches, int orderedKeys, boolean backwards) {
    /** The rows from one list of values of the first keys to another, both included. An empty list is no bound. */
    public record Stretch(List<Datum> first, List<Datum> last) {}

    /**
     * The best use of these indexes for a read, if there is any. One that leaves an equality of the condition out is
     * passed over, because a mirror indexes those by itself.
     *
     * @param condition with literals for its constants
     */
    public static Optional<IndexScan> choose(ViewDef view, List<IndexDef> indexes, Expr condition, Top top) {
        return indexes.stream()
                .flatMap(index -> through(index, index.order(view), RowFilter.of(condition), top).stream())
                .max(Comparator.comparingInt(IndexScan::merit));
    }

    private int merit() {
        Stretch some = stretches.getFirst();
        return some.first.size() + some.last.size() + (orderedKeys > 0 ? 1 : 0);
    }

    private static Optional<IndexScan> through(IndexDef index, List<SortKey> keys, RowFilter filter, Top top) {
        Map<Integer, Datum> equal = new HashMap<>();
        filter.equalities().stream()
                .filter(equality -> equality.value() instanceof Expr.Literal)
                .forEach(equality -> equal.put(equality.column(), ((Expr.Literal) equality.value()).value()));
        List<Datum> prefix = keys.stream()
                .takeWhile(key -> equal.containsKey(key.column()))
                .map(key -> equal.get(key.column()))
                .toList();
        if (prefix.size() < filter.equalities().size() || prefix.stream().anyMatch(Datum.Failure.class::isInstance)) {
            return Optional.empty();
        }
        List<SortKey> rest = keys.subList(prefix.size(), keys.size());
        List<Stretch> stretches = rest.isEmpty()
                ? List.of(new Stretch(prefix, prefix))
                : stretches(prefix, rest.getFirst(), filter.residual());
        List<SortKey> wanted = top.order().stream()
                .filter(key -> !equal.containsKey(key.column()))
                .toList();
        int forwards = sharedKeys(rest, wanted);
        int ordered = Math.max(
                forwards, sharedKeys(rest.stream().map(IndexScan::reversed).toList(), wanted));
        boolean stopsEarly = ordered > 0 && stretches.size() == 1 && top.rows() < Long.MAX_VALUE;
        IndexScan scan = new IndexScan(
                index, keys, stretches, stopsEarly ? prefix.size() + ordered : 0, stopsEarly && forwards == 0);
        return scan.merit() > 0 ? Optional.of(scan) : Optional.empty();
    }

    /** What a list of values, or else a lower and an upper bound, allow of the key after the prefix. */
    private static List<Stretch> stretches(List<Datum> prefix, SortKey key, Expr condition) {
        List<Datum> low = prefix;
        List<Datum> high = prefix;
        for (Expr conjunct : Exprs.conjuncts(condition)) {
            List<Bound> bounds = Exprs.disjuncts(conjunct).stream()
                    .map(test -> Bound.of(test, key.column()))
                    .toList();
            if (!bounds.isEmpty() && bounds.stream().allMatch(bound -> bound.below && bound.above)) {
                return bounds.stream()
                        .map(bound -> new Stretch(bound.after(prefix), bound.after(prefix)))
                        .toList();
            }
            Bound only = bounds.size() == 1 ? bounds.getFirst() : Bound.NONE;
            low = only.below ? only.after(prefix) : low;
            high = only.above ? only.after(prefix) : high;
        }
        return List.of(key.descending() ? new Stretch(high, low) : new Stretch(low, high));
    }

    private static int sharedKeys(List<SortKey> first, List<SortKey> second) {
        int shared = 0;
        while (shared < Math.min(first.size(), second.size())
                && first.get(shared).equals(second.get(shared))) {
            shared++;
        }
        return shared;
    }

    private static SortKey reversed(SortKey key) {
        return new SortKey(key.column(), !key.descending(), !key.nullsFirst());
    }

    /** A constant that bounds a column from below, from above, or both. */
    private record Bound(Datum value, boolean below, boolean above) {
        static final Bound NONE = new Bound(Datum.NULL, false, false);

        static Bound of(Expr test, int column) {
            return switch (test) {
                case Expr.IsNull(Expr.Column tested) when tested.index() == column -> new Bound(Datum.NULL, true, true);
                case Expr.Compare(Comparison operator, Expr.Column left, Expr.Literal right)
                when left.index() == column -> of(operator, right.value());
                case Expr.Compare(Comparison operator, Expr.Literal left, Expr.Column right)
                when right.index() == column -> {
                    Bound mirrored = of(operator, left.value());
                    yield new Bound(mirrored.value, /* below= */ mirrored.above, /* above= */ mirrored.below);
                }
                default -> NONE;
            };
        }

        private static Bound of(Comparison operator, Datum value) {
            return value instanceof Datum.Failure
                    ? NONE
                    : switch (operator) {
                        case EQUAL, NOT_DISTINCT -> new Bound(value, true, true);
                        case GREATER, GREATER_OR_EQUAL -> new Bound(value, true, false);
                        case LESS, LESS_OR_EQUAL -> new Bound(value, false, true);
                        case NOT_EQUAL, DISTINCT -> NONE;
                    };
        }

        List<Datum> after(List<Datum> prefix) {
            return Stream.concat(prefix.stream(), Stream.of(value)).toList();
        }
    }
}
