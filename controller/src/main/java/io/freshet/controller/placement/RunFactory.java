package io.freshet.controller.placement;

import io.freshet.core.Moment;
import io.freshet.plan.Catalog;
import io.freshet.plan.Plan;
import io.freshet.plan.ViewDef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Sizes new runs, and puts them on the least loaded workers. It serves one round of planning. */
final class RunFactory {
    /** A key range fills about this many rows in a few seconds. */
    private static final long ROWS_PER_RANGE = 1_500_000;

    private final Catalog catalog;
    private final Map<Long, Long> tableRows;
    private final List<WorkerId> workers;
    private final int copies;
    private final RandomGenerator random;
    private final Map<String, Double> load = new HashMap<>();

    RunFactory(Catalog catalog, Map<Long, Long> tableRows, List<WorkerId> workers, int copies, RandomGenerator random) {
        this.catalog = catalog;
        this.tableRows = tableRows;
        this.workers = workers;
        this.copies = copies;
        this.random = random;
    }

    /** Counts a run toward the load of its workers. */
    void account(Run run) {
        // Views of one group share most of their work, so cost grows much more slowly than their number.
        double cost = (run.inputRows() + 1000.0) * Math.sqrt(run.views().size());
        run.workerNames().forEach(name -> load.merge(name, cost / run.workers().size(), Double::sum));
    }

    /**
     * The runs that bring a group up to its number of copies, as far as there are workers for them. No two copies share
     * a worker, so that one failure leaves one of them standing.
     */
    List<Run> complete(long group, List<Long> views, Moment start, List<Run> sound) {
        List<WorkerId> free = new ArrayList<>(workers);
        sound.forEach(run -> free.removeAll(run.workers()));
        Map<Long, Long> rows = rowsRead(views);
        long inputRows = rows.values().stream().mapToLong(Long::longValue).sum();
        List<Run> runs = new ArrayList<>();
        for (int missing = copies - sound.size(); missing > 0 && !free.isEmpty(); missing--) {
            int ranges = Math.min(rangesFor(inputRows), Math.ceilDiv(free.size(), missing));
            free.sort(Comparator.comparingDouble(worker -> load.getOrDefault(worker.name(), 0.0)));
            List<WorkerId> chosen = free.subList(0, ranges);
            Run run = new Run(random.nextLong(1, Long.MAX_VALUE), group, views, List.copyOf(chosen), start, rows);
            chosen.clear();
            account(run);
            runs.add(run);
        }
        return runs;
    }

    /** Whether a table has grown so much that the run's split, and the joins chosen for it, no longer suit. */
    boolean isOutgrown(Run run) {
        return run.tableRows().entrySet().stream()
                .anyMatch(table -> tableRows.getOrDefault(table.getKey(), 0L) > 8 * table.getValue() + ROWS_PER_RANGE);
    }

    private int rangesFor(long inputRows) {
        return (int) Math.min(2 + inputRows / ROWS_PER_RANGE, Math.ceilDiv(workers.size(), copies));
    }

    private Map<Long, Long> rowsRead(Collection<Long> views) {
        List<ViewDef> roots =
                views.stream().flatMap(id -> catalog.view(id).stream()).toList();
        Map<Long, Long> rows = new TreeMap<>();
        for (ViewDef view : catalog.withDependencies(roots)) {
            for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
                rows.put(scan.table().id(), tableRows.getOrDefault(scan.table().id(), 0L));
            }
        }
        return rows;
    }
}
