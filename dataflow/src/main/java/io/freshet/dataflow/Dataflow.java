package io.freshet.dataflow;

import io.freshet.plan.ViewDef;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** A compiled group of views. It is immutable, and equal arguments compile to the same dataflow on every node. */
public final class Dataflow {
    private Dataflow() {}

    /**
     * @param views the views to give output for
     * @param definitions every view that they read, directly or not, in any order; others are ignored
     * @param tableRows rough row counts by table id, for any of the tables; they affect cost, never answers
     * @throws io.freshet.core.SqlException if a view can't be computed, which never depends on the other views
     */
    public static Dataflow compile(
            List<ViewDef> views, Collection<ViewDef> definitions, int ranges, Map<Long, Long> tableRows) {
        throw new UnsupportedOperationException();
    }

    /** Throws the {@link io.freshet.core.SqlException} that compiling any group with this view would. */
    public static void check(ViewDef view) {}

    /** The tables to feed, in the cheapest order for a first fill. */
    public List<TableInput> inputs() {
        throw new UnsupportedOperationException();
    }

    /** The number of stages in a pass; 1 for a single range. */
    public int stages() {
        throw new UnsupportedOperationException();
    }

    /** Starts one range, with empty tables. */
    public RangeDataflow open(int range, Limits limits) {
        throw new UnsupportedOperationException();
    }
}
