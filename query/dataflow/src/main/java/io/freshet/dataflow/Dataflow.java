package io.freshet.dataflow;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.KeyRange;
import io.freshet.dataflow.graph.Graph;
import io.freshet.dataflow.graph.Node;
import io.freshet.dataflow.graph.Op;
import io.freshet.dataflow.lower.Lowering;
import io.freshet.dataflow.lower.Sentries;
import io.freshet.dataflow.lower.Time;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Optimizer;
import io.freshet.dataflow.optimize.Program;
import io.freshet.dataflow.optimize.ScanConditions;
import io.freshet.dataflow.optimize.Technique;
import io.freshet.plan.Plan;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A compiled group of views. It is immutable, and equal arguments compile to the same dataflow on every node. */
public final class Dataflow {
    private final Program program;
    private final List<Long> viewIds;
    private final int ranges;

    private Dataflow(Program program, List<Long> viewIds, int ranges) {
        this.program = program;
        this.viewIds = viewIds;
        this.ranges = ranges;
    }

    /**
     * Compiles a group to run as this many key ranges.
     *
     * @param views the views to give output for
     * @param definitions every view that they read, directly or not, in any order; others are ignored
     * @param tableRows rough row counts by table id, for any of the tables; they affect cost, never answers
     * @throws io.freshet.core.SqlException if a view can't be computed, which never depends on the other views
     */
    public static Dataflow compile(
            List<ViewDef> views, Collection<ViewDef> definitions, int ranges, Map<Long, Long> tableRows) {
        return compile(views, definitions, ranges, Hints.ofRows(tableRows));
    }

    /** The same, knowing hot keys too. */
    public static Dataflow compile(List<ViewDef> views, Collection<ViewDef> definitions, int ranges, Hints hints) {
        return compile(views, definitions, ranges, hints, EnumSet.allOf(Technique.class));
    }

    static Dataflow compile(
            List<ViewDef> views, Collection<ViewDef> definitions, int ranges, Hints hints, Set<Technique> techniques) {
        Graph graph = new Graph();
        Lowered lowered = lower(graph, pinned(views), pinned(definitions));
        List<Node> results = Time.replaceNow(graph, lowered.results());
        Program program =
                Optimizer.optimize(graph, results, lowered.sentries(), ranges, hints, hints::sizeOf, techniques);
        return new Dataflow(program, views.stream().map(ViewDef::id).toList(), ranges);
    }

    /** Throws what compiling any group with this view would. It runs every pass, with the views that this one reads as tables. */
    public static void check(ViewDef view) {
        Graph graph = new Graph();
        Node result = Lowering.requireShort(
                new Lowering(graph, List.of()).lower(view.pinned().plan()));
        Hints hints = Hints.ofRows(Map.of());
        var _ = Optimizer.optimize(
                graph,
                Time.replaceNow(graph, List.of(result)),
                List.of(),
                2,
                hints,
                hints::sizeOf,
                EnumSet.allOf(Technique.class));
    }

    /** The tables to feed, in the cheapest order for a first fill. */
    public List<TableInput> inputs() {
        ScanConditions conditions = new ScanConditions(program);
        return program.sources().stream()
                .map(source -> new TableInput(
                        ((Plan.TableScan) ((Op.Source) source.node().op()).scan()).table(),
                        source.live().stream().boxed().toList(),
                        conditions.of(source.node())))
                .toList();
    }

    /** The number of stages in a pass; 1 for a single range. */
    public int stages() {
        return program.stages();
    }

    /** Starts one range, with empty tables. */
    public RangeDataflow open(int range, Limits limits) {
        return new RunningRange(program, viewIds, new KeyRange(range, ranges), limits);
    }

    /** Something to find the hot keys in what one range is fed. */
    public KeySampler newKeySampler() {
        return new KeySampler(program, inputs(), ranges);
    }

    /** One line for each operator, inputs first. */
    public List<String> explain() {
        return Explanation.of(program).stream()
                .map(line -> line.orElse("Pick columns"))
                .toList();
    }

    public Profiler newProfiler() {
        return new Profiler(program, viewIds);
    }

    private static List<ViewDef> pinned(Collection<ViewDef> views) {
        return views.stream().map(ViewDef::pinned).toList();
    }

    private record Lowered(List<Node> results, List<Node> sentries) {}

    /** Lowers each view after those that it reads, without recursion, since views may be stacked to any depth. */
    private static Lowered lower(Graph graph, List<ViewDef> views, Collection<ViewDef> definitions) {
        Map<Long, ViewDef> byId = new HashMap<>();
        definitions.forEach(view -> byId.put(view.id(), view));
        views.forEach(view -> byId.put(view.id(), view));
        Lowering lowering = new Lowering(graph, byId.values());
        Map<Long, Node> results = new HashMap<>();
        Map<Long, ViewDef> inOrder = new LinkedHashMap<>();
        Deque<ViewDef> pending = new ArrayDeque<>(views);
        while (!pending.isEmpty()) {
            ViewDef view = pending.getFirst();
            List<ViewDef> missing = view.plan().find(Plan.ViewScan.class).stream()
                    .filter(scan -> !results.containsKey(scan.viewId()))
                    .map(scan -> Check.notNull(byId.get(scan.viewId()), "the definition of " + scan.name()))
                    .toList();
            if (missing.isEmpty()) {
                inOrder.putIfAbsent(view.id(), view);
                results.put(
                        view.id(),
                        lowering.view(view.id(), pending.removeFirst().plan()));
            }
            missing.forEach(pending::addFirst);
        }
        return new Lowered(
                views.stream()
                        .map(view -> Check.notNull(results.get(view.id()), "a lowered view"))
                        .toList(),
                Sentries.ofViews(graph, lowering, views, List.copyOf(inOrder.values())));
    }
}
