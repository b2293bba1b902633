package io.freshet.controller.placement;

import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.Capacity;
import io.freshet.controller.load.HotKey;
import io.freshet.controller.load.RangeLoad;
import io.freshet.controller.load.ViewLoad;
import io.freshet.controller.placement.Group.Member;
import io.freshet.core.Moment;
import io.freshet.plan.Plan;
import io.freshet.runtime.config.ShardMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Sizes new runs and finds them workers, knowing what all the others weigh. It serves one round of planning. */
final class RunFactory {
    /** A table that has grown by less than this never outgrows its run. */
    private static final long NOTABLE_GROWTH = 1_500_000;

    /**
     * A group that lacks copies.
     *
     * @param existing the runs that it can count on
     */
    record Shortage(long group, List<Long> views, Moment start, List<Run> existing) {}

    private final Situation situation;
    private final int copies;
    private final RandomGenerator random;
    private final Seating seating;
    private final Capacity capacity;
    private final Sizing sizing;

    RunFactory(Situation situation, List<Shortage> shortages, int copies, RandomGenerator random) {
        this.situation = situation;
        this.copies = copies;
        this.random = random;
        this.seating = new Seating(situation, copies);
        this.capacity = situation.leastCapacity();
        Map<Long, Demand> demands = new TreeMap<>();
        Set<Long> regrouped = new HashSet<>();
        for (Shortage shortage : shortages) {
            if (shortage.group() >= situation.nextGroup()) {
                regrouped.addAll(shortage.views());
                demands.put(shortage.group(), demandOf(shortage.views()));
            }
        }
        // After an eviction two groups can overlap, so one that is being repaired may lose all its views to a new one.
        Set<Long> repaired = shortages.stream().map(Shortage::group).collect(Collectors.toSet());
        List<Group> lasting = situation.groups().stream()
                .filter(group -> !group.superseded())
                .filter(group ->
                        regrouped.isEmpty() || !regrouped.containsAll(group.views()) || repaired.contains(group.id()))
                .toList();
        lasting.forEach(group -> demands.put(group.id(), demandOf(group)));
        this.sizing = new Sizing(situation.config(), demands, capacity.cores(), seating.mostRanges());
        lasting.forEach(group -> group.staying().forEach(member -> count(group, member, 1)));
    }

    Seating seating() {
        return seating;
    }

    Sizing sizing() {
        return sizing;
    }

    /**
     * The runs that bring groups up to their number of copies, as far as there are workers for them. All the primaries
     * go first, biggest first, so that they share workers as little as can be.
     */
    List<Run> complete(List<Shortage> shortages) {
        List<Shortage> biggestFirst = shortages.stream()
                .sorted(Comparator.comparingDouble(
                        shortage -> -sizing.demand(shortage.group()).weightOver(1)))
                .toList();
        Map<Long, List<Run>> runsOfGroup = new HashMap<>();
        List<Run> started = new ArrayList<>();
        for (int copy = 0; copy < copies; copy++) {
            for (Shortage shortage : biggestFirst) {
                List<Run> runs =
                        runsOfGroup.computeIfAbsent(shortage.group(), _ -> new ArrayList<>(shortage.existing()));
                boolean primary = runs.stream().noneMatch(Run::primary);
                if (runs.size() < copies && (primary || copy > 0)) {
                    int ranges = sizing.ranges(shortage.group());
                    double weight = sizing.demand(shortage.group()).weightOver(ranges);
                    List<Seat> seats =
                            seating.choose(ranges, weight, primary, footprint(runs), copies - runs.size() - 1);
                    if (!seats.isEmpty()) {
                        Run run = place(shortage.group(), shortage.views(), shortage.start(), seats, primary, Run.NONE);
                        runs.add(asCopy(run, runs));
                        started.add(runs.getLast());
                    }
                }
            }
        }
        return started;
    }

    /** A run on these workers, which is counted toward their load. */
    Run place(long group, List<Long> views, Moment start, List<Seat> seats, boolean primary, long replaces) {
        seats.forEach(seat -> seat.count(sizing.demand(group).weightOver(seats.size()), primary, 1));
        List<HotKey> hotKeys = situation.groups().stream()
                .filter(each -> each.id() == group)
                .flatMap(each -> Skew.keysToSpread(each).stream())
                .toList();
        List<WorkerId> workers = seats.stream().map(seat -> seat.worker).toList();
        return new Run(
                random.nextLong(1, Long.MAX_VALUE),
                group,
                views,
                workers,
                start,
                rowsRead(views),
                hotKeys,
                primary,
                replaces,
                null,
                sizing.slices(group, seats),
                null,
                null);
    }

    /** The run as a copy of one of these others of its group, if any will do. One that readers don't wait for is best. */
    Run asCopy(Run run, List<Run> others) {
        Map<Long, RunHealth> healths = new HashMap<>();
        situation.groups().stream()
                .filter(group -> group.id() == run.group())
                .forEach(group -> group.members()
                        .forEach(member -> healths.put(member.run().id(), member.health())));
        // Only a fill gives the views to a new shard.
        if (run.workers().size() > 1 || situation.config().shardMap().phase() == ShardMap.Phase.COPYING) {
            return plannedAlike(run, others);
        }
        return others.stream()
                .filter(other ->
                        other.workers().getFirst().hasBuildOf(run.workers().getFirst()))
                .filter(other -> canBeCopied(other, healths.get(other.id()), run.views()))
                .min(Comparator.comparing(other -> healths.containsKey(other.id())
                        && healths.get(other.id()).leased()))
                .map(run::copying)
                .orElseGet(() -> plannedAlike(run, others));
    }

    /** A group's plan follows from the sizes that its first run was stored with, until those no longer suit. */
    private Run plannedAlike(Run run, List<Run> others) {
        return others.stream()
                .filter(other ->
                        other.tableRows().keySet().equals(run.tableRows().keySet())
                                && !isOutgrown(other)
                                && other.takesCheckpoints(situation.config())
                                        == run.takesCheckpoints(situation.config()))
                .findFirst()
                .map(other -> run.withTableRows(other.tableRows()))
                .orElse(run);
    }

    /** A run that is itself on its way from a checkpoint may have far to go, or be about to fail. */
    private boolean canBeCopied(Run run, @Nullable RunHealth health, List<Long> views) {
        return run.workers().size() == 1
                && run.takesCheckpoints(situation.config())
                && Set.copyOf(run.views()).equals(Set.copyOf(views))
                && ((health != null && health.isReady()) || (run.resumes() == null && run.origin() == null));
    }

    /** Adds a run to its workers' load or, with a {@code sign} of -1, takes it off. */
    void count(Group group, Member member, int sign) {
        List<Seat> seats = seating.of(member.run());
        boolean measured =
                member.isMeasured() && seats.size() == member.load().ranges().size();
        boolean primary = group.isPrimary(member);
        for (int range = 0; range < seats.size(); range++) {
            RangeLoad load = member.load().ranges().get(range).load();
            double weight = measured
                    ? Demand.weight(load.cores(), load.stateBytes())
                    : sizing.demand(group.id()).weightOver(seats.size());
            seats.get(range).count(weight, primary, sign);
        }
    }

    Footprint footprint(Collection<Run> runs) {
        Footprint footprint = new Footprint();
        runs.forEach(run -> footprint.add(seating.of(run)));
        return footprint;
    }

    /** Whether a table has grown so much that the joins chosen for the run no longer suit. */
    boolean isOutgrown(Run run) {
        return run.tableRows().entrySet().stream()
                .anyMatch(table -> rows(table.getKey()) > 8 * table.getValue() + NOTABLE_GROWTH);
    }

    /** A standby takes fewer steps, so only the run that publishes shows what the group needs. */
    private Demand demandOf(Group group) {
        Member speaker = group.speaker();
        // A new leader has yet to hear the tables' sizes.
        long rows = speaker.run().tableRows().entrySet().stream()
                .mapToLong(table -> situation.tableRows().getOrDefault(table.getKey(), table.getValue()))
                .sum();
        return speaker.isMeasured()
                ? Demand.measured(rows, speaker.load())
                : Demand.guessed(rows, group.views().size(), capacity.rangeBytes());
    }

    private Demand demandOf(List<Long> views) {
        Set<Long> wanted = new HashSet<>(views);
        Map<Long, ViewLoad> known = ViewLoad.byView(situation.groups().stream()
                .filter(group -> group.views().stream().anyMatch(wanted::contains))
                .map(Group::speaker)
                .filter(Member::isMeasured)
                .map(Member::load)
                .toList());
        List<ViewLoad> measured =
                views.stream().filter(known::containsKey).map(known::get).toList();
        return Demand.regrouped(total(rowsRead(views)), views.size(), measured, capacity.rangeBytes());
    }

    private Map<Long, Long> rowsRead(Collection<Long> views) {
        List<ViewDef> roots = views.stream()
                .flatMap(id -> situation.catalog().view(id).stream())
                .toList();
        Map<Long, Long> rows = new TreeMap<>();
        for (ViewDef view : situation.catalog().withDependencies(roots)) {
            for (Plan.TableScan scan : view.plan().find(Plan.TableScan.class)) {
                rows.put(scan.table().id(), rows(scan.table().id()));
            }
        }
        return rows;
    }

    private long rows(long table) {
        return situation.tableRows().getOrDefault(table, 0L);
    }

    private static long total(Map<Long, Long> rows) {
        return rows.values().stream().mapToLong(Long::longValue).sum();
    }
}
