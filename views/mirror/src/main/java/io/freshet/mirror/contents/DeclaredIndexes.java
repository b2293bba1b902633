package io.freshet.mirror.contents;

import io.freshet.core.Check;
import io.freshet.core.row.RowBatch;
import io.freshet.expr.Expr;
import io.freshet.plan.IndexDef;
import io.freshet.plan.IndexScan;
import io.freshet.plan.Top;
import io.freshet.plan.ViewDef;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** The indexes that CREATE INDEX has asked for on one view. Reads do without one until it is built. */
final class DeclaredIndexes {
    /** A read may add up this much on the loop, to find out where it can stop. */
    private static final long MAX_PROBE_BYTES = 256 << 10;

    private final Map<IndexDef, OrderedIndex> all = new LinkedHashMap<>();
    private final List<IndexDef> built = new ArrayList<>();

    /** Keeps just these indexes, and returns the ones that are new, and so empty. */
    Map<IndexDef, OrderedIndex> declare(ViewDef view, List<IndexDef> wanted) {
        all.keySet().retainAll(wanted);
        built.retainAll(wanted);
        Map<IndexDef, OrderedIndex> added = new LinkedHashMap<>();
        wanted.stream()
                .filter(index -> !all.containsKey(index))
                .forEach(index -> added.put(index, new OrderedIndex(index.order(view), view.types())));
        all.putAll(added);
        return added;
    }

    int count() {
        return all.size();
    }

    void clear() {
        all.clear();
        built.clear();
    }

    void markBuilt(IndexDef index) {
        if (all.containsKey(index)) {
            built.add(index);
        }
    }

    void add(RowBatch changes) {
        all.values().forEach(index -> index.add(changes));
    }

    Optional<IndexScan> choose(ViewDef view, Expr condition, Top top) {
        return built.isEmpty() ? Optional.empty() : IndexScan.choose(view, built, condition, top);
    }

    /** A query over just the leaves that a read needs, less the {@code later} changes. */
    Query query(IndexScan scan, Filter filter, long wanted, List<RowBatch> later) {
        OrderedIndex index = Check.notNull(all.get(scan.index()), "a declared index");
        Function<BitSet, Query> over =
                places -> new Query(filter, Changes.of(index.rowsOf(places)), Changes.of(index.within(places, later)));
        BitSet run = index.leavesOf(scan.stretches());
        if (scan.orderedKeys() == 0) {
            return over.apply(run);
        }
        for (long rows = Math.max(wanted, 1); rows < Integer.MAX_VALUE; rows *= 4) {
            BitSet first = index.firstLeaves(run, scan, rows);
            if (first.equals(run)) {
                break;
            }
            boolean allCount = filter.keepsEveryRow() && later.isEmpty();
            Query probe = over.apply(first);
            if (!allCount && probe.added().byteSize() > MAX_PROBE_BYTES) {
                break;
            }
            if (allCount || probe.givesAtLeast(wanted)) {
                return over.apply(index.withTies(first, run, scan));
            }
        }
        return over.apply(run);
    }
}
