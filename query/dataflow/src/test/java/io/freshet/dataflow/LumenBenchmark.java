package io.freshet.dataflow;

import io.freshet.catalog.ViewDef;
import io.freshet.core.row.RowBatch;
import io.freshet.dataflow.optimize.Hints;
import io.freshet.dataflow.optimize.Technique;
import io.freshet.plan.TableDef;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Runs all of Lumen's groups on one thread and reports that thread's CPU time, which leaves out the collector's.
 * Arguments: the scale, the number of ranges, and what to go without: any {@link Technique}, {@code GROUPS} to run each
 * view alone, or {@code HINTS}.
 */
final class LumenBenchmark {
    private static final int COMMITS_PER_STEP = 1000;
    private static final int STEPS = 600;

    private final Lumen lumen;
    private final BenchmarkDisk disk = new BenchmarkDisk();
    private final List<Group> groups = new ArrayList<>();

    private static final class Group {
        final String name;
        final Ranges ranges;
        long nanos;
        long longestStepNanos;
        long outputRows;

        Group(String name, Ranges ranges) {
            this.name = name;
            this.ranges = ranges;
        }

        void timed(Runnable work) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            work.run();
            nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }

        void feed(TableDef table, RowBatch rows) {
            List<Runnable> feeds = ranges.slice(table, rows);
            timed(() -> feeds.forEach(Runnable::run));
        }

        void completeStep() {
            timed(() -> ranges.completeStep(delta -> outputRows += delta.rows().size()));
        }
    }

    private LumenBenchmark(double scale, int ranges, List<String> without) {
        this.lumen = new Lumen(System.nanoTime(), scale);
        Set<Technique> techniques = EnumSet.allOf(Technique.class);
        techniques.removeIf(technique -> without.contains(technique.name()));
        Map<Long, Long> hints = without.contains("HINTS") ? Map.of() : lumen.hints();
        int operators = 0;
        for (List<ViewDef> views : without.contains("GROUPS")
                ? lumen.views().stream().map(List::of).toList()
                : lumen.groups()) {
            Dataflow dataflow = Dataflow.compile(views, lumen.views(), ranges, Hints.ofRows(hints), techniques);
            operators += dataflow.explain().size();
            String name = views.getFirst().sources() + " in " + dataflow.stages() + " stages";
            groups.add(new Group(name, new Ranges(dataflow, ranges, disk.limits())));
        }
        System.out.printf("%d groups, %d operators%n", groups.size(), operators);
    }

    public static void main(String[] args) {
        LumenBenchmark benchmark = new LumenBenchmark(
                Double.parseDouble(args[0]),
                Integer.parseInt(args[1]),
                Arrays.asList(args).subList(2, args.length));
        benchmark.fill();
        benchmark.report("fill", 1e9, "s");
        for (String phase : List.of("warm-up", "steady")) {
            for (int step = 0; step < STEPS; step++) {
                benchmark.step(benchmark.lumen.commits(COMMITS_PER_STEP));
            }
            benchmark.report(phase, 1e3 * STEPS * COMMITS_PER_STEP, "us a commit");
        }
        benchmark.step(benchmark.lumen.renameHotCarrier());
        benchmark.report("hot rename", 1e6, "ms");
        for (int step = 0; step < 10 * STEPS; step++) {
            benchmark.step(Map.of());
        }
        benchmark.report("idle", 1e4 * STEPS, "us a step");
        benchmark.groups.forEach(group -> group.ranges.close());
    }

    private void fill() {
        for (Group group : groups) {
            for (TableInput input : group.ranges.inputs()) {
                for (RowBatch rows : lumen.startingRows(input.table())) {
                    group.feed(input.table(), rows);
                    group.timed(() -> group.ranges.pass(true));
                }
            }
            group.completeStep();
        }
    }

    private void step(Map<TableDef, RowBatch> changes) {
        for (Group group : groups) {
            long before = group.nanos;
            changes.forEach(group::feed);
            group.completeStep();
            group.longestStepNanos = Math.max(group.longestStepNanos, group.nanos - before);
        }
    }

    private void report(String phase, double nanosPerUnit, String unit) {
        System.out.printf(
                "%s: %.2f %s and %.2f in the background, %d MB of state and %d on disk, %d rows out%n",
                phase,
                groups.stream().mapToLong(group -> group.nanos).sum() / nanosPerUnit,
                unit,
                disk.takeNanos() / nanosPerUnit,
                groups.stream().mapToLong(group -> group.ranges.stateBytes()).sum() >> 20,
                groups.stream().mapToLong(group -> group.ranges.diskBytes()).sum() >> 20,
                groups.stream().mapToLong(group -> group.outputRows).sum());
        for (Group group : groups) {
            if (groups.size() < lumen.views().size()) {
                System.out.printf(
                        "    %8.2f %6d MB of state %8.1f MB exchanged %5d ms longest step  %s%n",
                        group.nanos / nanosPerUnit,
                        group.ranges.stateBytes() >> 20,
                        group.ranges.takeExchangedBytes() / 1e6,
                        group.longestStepNanos / 1_000_000,
                        group.name);
            }
            group.nanos = 0;
            group.longestStepNanos = 0;
            group.outputRows = 0;
        }
    }
}
