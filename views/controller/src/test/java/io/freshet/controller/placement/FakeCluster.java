package io.freshet.controller.placement;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogChange;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.Definitions;
import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewShares;
import io.freshet.controller.moments.MomentLog;
import io.freshet.controller.placement.RangeReport.Phase;
import io.freshet.core.Frontier;
import io.freshet.expr.SqlType;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.Plan;
import io.freshet.plan.TableDef;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A planner, and workers that fill any run in a fixed time and take leases when they are told to. */
final class FakeCluster {
    static final int FILL_TICKS = 10;
    static final int TICKS_A_SECOND = 20;
    /** What every range reads. */
    static final int ROWS_A_SECOND = 1000;
    /** Each has one table, whose id is its place here. */
    static final List<String> SOURCES = List.of("a", "b", "c", "d", "e", "f");

    private static final Duration TICK = Duration.ofSeconds(1).dividedBy(TICKS_A_SECOND);
    private static final List<ColumnDef> COLUMNS = List.of(ColumnDef.of("id", SqlType.INT8));

    final MomentLog moments = new MomentLog();
    final List<WorkerId> alive = new ArrayList<>();
    final Map<Long, Long> tableRows = new HashMap<>();
    /** The CPU time that each view adds to one copy of its group, by the view's id. */
    final Map<Long, Double> cores = new HashMap<>();

    ClusterConfig config = ClusterConfig.of(List.of(NodeSpec.controller(1, "controller", 1)));
    Catalog catalog = Catalog.empty(SOURCES);
    Placement placement = Placement.EMPTY;
    Capacity capacity = new Capacity(1, Long.MAX_VALUE);

    /** The views that share no operators with the others. */
    List<Long> apart = List.of();

    List<HotKey> hotKeys = List.of();
    long brokenView;

    /** The runs that say they have evicted {@link #slowView}. */
    final Set<Long> evicting = new HashSet<>();

    long slowView;

    /** Whether a run that is told to take the leases from a live holder is too slow ever to. */
    boolean heirsLag;

    /** The runs of this view get nowhere. */
    long heldView;

    /** Whether the holders say that they are catching up. */
    boolean hasBacklog;

    final Map<WorkerId, Double> stolenShares = new HashMap<>();

    int runsStarted;

    private final Workers workers = new Workers(0, Duration.ofSeconds(3), Duration.ZERO);
    private final Planner planner = new Planner(moments, 2, new Random(1));
    private final Succession succession = new Succession();
    private final Map<Long, Integer> ages = new HashMap<>();
    private final Map<Long, Long> holderOfGroup = new HashMap<>();
    private int lastWorker;

    FakeCluster() {
        IntStream.range(0, SOURCES.size())
                .forEach(source -> catalog = catalog.apply(new CatalogChange.CreateTable(table(source))));
        addMoment(0);
    }

    void addMoment(long position) {
        moments.append(
                SOURCES.stream().map(source -> Frontier.of(source, position)).reduce(Frontier.EMPTY, Frontier::join),
                0,
                0);
    }

    void addMachine(String zone, int count) {
        String machine = "machine-" + lastWorker;
        List<NodeSpec> nodes = IntStream.range(0, count)
                .mapToObj(
                        _ -> NodeSpec.worker(++lastWorker, machine, lastWorker).on(machine, zone))
                .toList();
        config = config.with(config.membership().apply(Membership.Change.joining(nodes)));
        nodes.forEach(node -> alive.add(new WorkerId(node.name(), 1, null)));
    }

    /** Every worker restarts, with a checkpoint of the start of each run that it had. */
    void restartWorkers() {
        alive.replaceAll(worker -> {
            WorkerId next = new WorkerId(worker.name(), 2, null);
            planner.saved()
                    .heard(
                            next,
                            placement.runs().stream()
                                    .filter(run -> run.workers().contains(worker))
                                    .map(run -> new SavedRange(run, run.start()))
                                    .toList());
            return next;
        });
    }

    void drain(WorkerId worker) {
        config = config.with(config.membership().apply(Membership.Change.draining(List.of(worker.name()))));
    }

    void createView(long id, int source) {
        createViews(LongStream.of(id), source);
    }

    /** In one transaction. */
    void createViews(LongStream ids, int source) {
        createViews(ids, _ -> table(source));
    }

    /** Another table of the first source. */
    TableDef createTable(long id, long rows) {
        TableDef table = new TableDef(id, SOURCES.getFirst(), "t" + id, COLUMNS, List.of(0));
        catalog = catalog.apply(new CatalogChange.CreateTable(table));
        tableRows.put(id, rows);
        return table;
    }

    void createViews(LongStream ids, LongFunction<TableDef> tableOf) {
        List<ViewDef> views = ids.mapToObj(id -> new ViewDef(
                        id,
                        "v" + id,
                        "",
                        COLUMNS,
                        new Plan.TableScan(tableOf.apply(id)),
                        List.of(tableOf.apply(id).source())))
                .toList();
        views.forEach(view -> catalog = catalog.apply(new CatalogChange.CreateView(view)));
        planner.expect(views, 0);
        planner.born(views);
    }

    void replaceView(long id, long draft) {
        catalog = catalog.apply(Definitions.replacement(catalog.view(id).orElseThrow(), draft, "another query"));
        planner.born(List.copyOf(catalog.replacements().drafts()));
    }

    void run(int ticks) {
        for (int tick = 0; tick < ticks; tick++) {
            workers.tick(TICK);
            planner.tick(TICK);
            placement.runs().forEach(run -> ages.merge(run.id(), 1, Integer::sum));
            report();
            List<Group> groups = groups();
            succession.tick(groups, TICK);
            groups.stream()
                    .filter(group -> !heirsLag || !group.isPublishing())
                    .forEach(group -> succession.heir(group).ifPresent(run -> holderOfGroup.put(group.id(), run.id())));
            Placement.Change change = planner.plan(new Situation(
                    catalog,
                    groups,
                    placement.nextGroup(),
                    workers.live(),
                    Set.of(),
                    workers.sick().withBadDisks(workers.live()),
                    workers::capacity,
                    config,
                    tableRows));
            runsStarted += change.started().size();
            placement = placement.apply(change);
        }
    }

    List<Group> groups() {
        return Group.all(placement, catalog, workers);
    }

    /** The runs that hold leases. */
    List<Run> holders() {
        return groups().stream()
                .flatMap(group -> group.runs(RunHealth::leased).stream())
                .toList();
    }

    private void report() {
        List<RangeReport> reports =
                placement.runs().stream().map(this::reportOf).toList();
        for (WorkerId worker : alive) {
            Map<Long, RangeLoad> loads = new HashMap<>();
            placement.runs().forEach(run -> loads.put(run.id(), loadOf(run, worker)));
            workers.heard(worker, capacity, reports, loads);
        }
    }

    /** Until a run knows of the hot key, its first range has that key's half of the work on top of its share. */
    private RangeLoad loadOf(Run run, WorkerId worker) {
        int ranges = run.workers().size();
        double share = 1.0 / ranges;
        if (!run.hotKeys().containsAll(hotKeys.stream().map(HotKey::withoutRate).toList())) {
            share = share / 2 + (worker.equals(run.workers().getFirst()) ? 0.5 : 0);
        }
        double used = share
                * run.views().stream()
                        .mapToDouble(view -> cores.getOrDefault(view, 0.0))
                        .sum();
        return new RangeLoad(
                used,
                used,
                used / run.slices(),
                ROWS_A_SECOND,
                0,
                0,
                Long.MAX_VALUE,
                0,
                hotKeys,
                isFilled(run),
                0,
                ViewShares.NONE,
                capacity.isBusyWith(used) ? apart : List.of(),
                hasBacklog ? true : null,
                stolenShares.get(worker));
    }

    private RangeReport reportOf(Run run) {
        if (run.views().contains(brokenView)) {
            return RangeReport.of(run.id(), Phase.BROKEN, "memory");
        }
        boolean leased = isFilled(run) && holderOfGroup.getOrDefault(run.group(), Run.NONE) == run.id();
        return new RangeReport(
                run.id(),
                isFilled(run) ? Phase.READY : Phase.FILLING,
                leased,
                null,
                null,
                evicting.contains(run.id()) ? List.of(slowView) : List.of(),
                null,
                null);
    }

    private boolean isFilled(Run run) {
        return ages.getOrDefault(run.id(), 0) > FILL_TICKS && !run.views().contains(heldView);
    }

    private static TableDef table(int source) {
        return new TableDef(source, SOURCES.get(source), "t", COLUMNS, List.of(0));
    }
}
