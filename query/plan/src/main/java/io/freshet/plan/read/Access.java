package io.freshet.plan.read;

import io.freshet.expr.Datum;
import io.freshet.expr.Expr;
import io.freshet.expr.Exprs;
import io.freshet.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The path that is chosen for a read.
 *
 * @param otherwise if not null, the path may prove long, since it stops only once enough rows have some values that its index
 *     lacks. This one is then taken instead.
 */
public record Access(AccessPath path, AccessPath.@Nullable ByKey otherwise) {
    /** A row that an index finds costs as much as so many in a scan. */
    private static final int LOOKUP_COST = 6;

    /** Reading so many rows is not worth another index, or a second thought. */
    private static final int FEW_ROWS = 1000;

    /** A guess at how many rows are read for each that has the value of a column which an index lacks. */
    private static final int READ_FOR_EACH = 16;

    private record Candidate(AccessPath path, long rows, boolean hasAllKeys, boolean mayProveLong) {}

    /**
     * The cheapest way to the wanted rows. It may be by columns that are not hashed yet, if the relation may add them.
     *
     * @param condition with literals for its constants
     */
    public static Access choose(Expr condition, Wanted wanted, Indexes indexes) {
        if (condition instanceof Expr.Literal literal && !(literal.value() instanceof Datum.Failure)) {
            if (!literal.equals(Exprs.TRUE)) {
                return of(new AccessPath.Nothing());
            }
            if (wanted instanceof Wanted.Count && indexes.knowsTotal()) {
                return of(new AccessPath.Total());
            }
        }
        boolean canFail = Conditions.canFail(condition);
        Expr safe = !canFail
                ? condition
                : Exprs.and(Exprs.conjuncts(condition).stream()
                        .filter(test -> !Conditions.canFail(test))
                        .toList());
        List<Integer> keyed = KeyLists.columnsWithLiterals(safe);
        // A row beyond those that are wanted might be the one that fails.
        Candidate best = best(safe, keyed, canFail ? Wanted.ALL : wanted, indexes);
        boolean needsKey = best == null || (!best.hasAllKeys && (best.mayProveLong || best.rows > FEW_ROWS));
        AccessPath.ByKey byAllKeys =
                needsKey && !keyed.isEmpty() && (indexes.hashed().contains(keyed) || indexes.mayAddHashed())
                        ? byKey(safe, keyed)
                        : null;
        if (best == null) {
            return of(byAllKeys == null ? AccessPath.SCAN : byAllKeys);
        }
        if (byAllKeys == null) {
            return of(
                    best.rows > FEW_ROWS && best.rows > indexes.count(AccessPath.SCAN) / 2
                            ? AccessPath.SCAN
                            : best.path);
        }
        return best.mayProveLong ? new Access(best.path, byAllKeys) : of(byAllKeys);
    }

    private static Access of(AccessPath path) {
        return new Access(path, null);
    }

    private static @Nullable Candidate best(Expr condition, List<Integer> keyed, Wanted wanted, Indexes indexes) {
        List<Candidate> candidates = new ArrayList<>();
        if (wanted instanceof Wanted.Extremes(List<SortKey> orders)) {
            addExtremes(condition, keyed, orders, indexes, candidates);
        }
        for (Indexes.Ordered index : indexes.ordered()) {
            Candidate inOrder = inOrder(index, condition, keyed, wanted, true, indexes);
            if (inOrder != null) {
                candidates.add(inOrder);
            }
        }
        for (List<Integer> columns : indexes.hashed()) {
            AccessPath.ByKey path = keyed.containsAll(columns) ? byKey(condition, columns) : null;
            if (path != null) {
                boolean hasAllKeys = columns.size() == keyed.size();
                boolean isUnrivalled =
                        hasAllKeys && candidates.isEmpty() && path.keys().size() <= 2;
                candidates.add(new Candidate(path, isUnrivalled ? 0 : indexes.count(path), hasAllKeys, false));
            }
        }
        Candidate best = null;
        for (Candidate candidate : candidates) {
            best = best == null || candidate.rows < best.rows ? candidate : best;
        }
        return best;
    }

    private static AccessPath.@Nullable ByKey byKey(Expr condition, List<Integer> columns) {
        List<List<Expr>> lists = KeyLists.ofLiterals(condition, columns);
        if (lists == null) {
            return null;
        }
        List<List<Datum>> keys = new ArrayList<>(lists.size());
        for (List<Expr> list : lists) {
            List<Datum> key = new ArrayList<>(list.size());
            list.forEach(value -> key.add(((Expr.Literal) value).value()));
            if (!key.contains(Datum.NULL)) {
                keys.add(key);
            }
        }
        return new AccessPath.ByKey(columns, keys);
    }

    private static void addExtremes(
            Expr condition, List<Integer> keyed, List<SortKey> orders, Indexes indexes, List<Candidate> candidates) {
        List<Candidate> ends = new ArrayList<>();
        for (SortKey order : orders) {
            Expr column = new Expr.Column(order.column(), indexes.types().get(order.column()));
            Expr notNull = Exprs.and(condition, new Expr.Not(new Expr.IsNull(column)));
            // Values that are equal may be written differently.
            boolean ties = !column.type().hasUniqueEncoding();
            Candidate best = null;
            for (Indexes.Ordered index : indexes.ordered()) {
                Candidate end = inOrder(index, notNull, keyed, new Wanted.First(List.of(order), 1), ties, indexes);
                if (end != null && ((AccessPath.InOrder) end.path).stop() != null) {
                    best = best == null || end.rows < best.rows ? end : best;
                }
            }
            if (best == null) {
                return;
            }
            ends.add(best);
        }
        candidates.add(new Candidate(
                new AccessPath.Several(
                        ends.stream().map(end -> (AccessPath.InOrder) end.path).toList()),
                ends.stream().mapToLong(Candidate::rows).sum(),
                ends.stream().allMatch(Candidate::hasAllKeys),
                ends.stream().anyMatch(Candidate::mayProveLong)));
    }

    /** Null if the index is no better than a scan. */
    private static @Nullable Candidate inOrder(
            Indexes.Ordered index, Expr condition, List<Integer> keyed, Wanted wanted, boolean ties, Indexes indexes) {
        KeyStretches found = new KeyStretches(index.keys(), indexes.types(), condition);
        List<Integer> fixed = index.keys().subList(0, found.fixedKeys()).stream()
                .map(SortKey::column)
                .toList();
        AccessPath.Stop stop = wanted instanceof Wanted.First first ? stop(index, found, fixed, first, ties) : null;
        if (stop == null && !found.isBounded()) {
            return null;
        }
        AccessPath path = new AccessPath.InOrder(index, found.stretches(), stop);
        long lacking = keyed.stream().filter(column -> !fixed.contains(column)).count();
        boolean hasAllKeys = lacking == 0;
        long rows = indexes.count(path);
        double untilStop = stop == null
                ? Double.MAX_VALUE
                : (double) stop.rows() * found.stretches().size() * Math.pow(READ_FOR_EACH, (double) lacking);
        long read = (long) Math.min((double) rows, untilStop);
        return read > FEW_ROWS && read > indexes.count(AccessPath.SCAN) / LOOKUP_COST
                ? null
                : new Candidate(path, read, hasAllKeys, read < rows && rows > FEW_ROWS && !hasAllKeys);
    }

    /** Null unless each stretch has its rows in the reader's order, at least by the first key of that which is not fixed. */
    private static AccessPath.@Nullable Stop stop(
            Indexes.Ordered index, KeyStretches found, List<Integer> fixed, Wanted.First first, boolean ties) {
        List<SortKey> order = first.order().stream()
                .filter(key -> !fixed.contains(key.column()))
                .toList();
        List<SortKey> rest = index.keys().subList(fixed.size(), index.keys().size());
        if (order.isEmpty() || rest.isEmpty()) {
            return null;
        }
        boolean backwards = order.getFirst().descending() != rest.getFirst().descending();
        int shared = 0;
        for (; shared < Math.min(order.size(), rest.size()); shared++) {
            SortKey mine = rest.get(shared);
            SortKey theirs = order.get(shared);
            if (mine.column() != theirs.column()
                    || (mine.descending() != theirs.descending()) != backwards
                    || ((mine.nullsFirst() != theirs.nullsFirst()) != backwards
                            && !(shared == 0 && found.excludesNulls()))) {
                break;
            }
        }
        return shared == 0 ? null : new AccessPath.Stop(first.rows(), backwards, fixed.size() + shared, ties);
    }
}
