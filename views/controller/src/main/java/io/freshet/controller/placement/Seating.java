package io.freshet.controller.placement;

import io.freshet.controller.placement.Footprint.Overlap;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Chooses the workers of a run. Before all else it keeps the copies of a group apart: never on one worker, and where
 * there is a choice not on one machine, and then not in one zone. Next it keeps to the few workers of a machine that have its memory, then a primary
 * takes the workers that have no other, and last comes the least load.
 */
final class Seating {
    /** Workers of one machine share its cores, though not their heaps. */
    private static final double NEIGHBOURS_WEIGHT = 0.5;

    private final Map<String, List<Seat>> machines = new HashMap<>();
    private final Map<WorkerId, Seat> seats = new HashMap<>();
    private final List<Seat> open = new ArrayList<>();
    private final Set<WorkerId> lastResorts;
    private final int copies;
    private final int workersAtWork;
    /** The workers of each copy, if whole machines are dealt to them as evenly as can be. Fewest first. */
    private final int[] dealt;

    Seating(Situation situation, int copies) {
        Map<String, WorkerId> byName = new HashMap<>();
        situation.workers().forEach(worker -> byName.put(worker.name(), worker));
        for (NodeSpec node : situation.config().nodes()) {
            WorkerId worker = byName.get(node.name());
            if (worker != null && node.role() == Role.WORKER) {
                Seat seat = new Seat(
                        worker,
                        situation.capacities().apply(worker),
                        node.machine(),
                        node.zone(),
                        !node.draining() && !situation.shunned().contains(worker));
                seats.put(worker, seat);
                if (seat.open) {
                    open.add(seat);
                    machines.computeIfAbsent(seat.machine, _ -> new ArrayList<>())
                            .add(seat);
                }
            }
        }
        open.sort(Comparator.comparing((Seat seat) -> seat.zone).thenComparing(seat -> seat.machine));
        this.lastResorts = situation.lastResorts();
        this.copies = copies;
        this.workersAtWork = situation.config().workersAtWork();
        this.dealt = new int[copies];
        count(open, seat -> seat.machine).values().stream()
                .sorted(Comparator.reverseOrder())
                .forEach(workers -> {
                    dealt[0] += workers;
                    Arrays.sort(dealt);
                });
    }

    /** Of the workers that have any. */
    double meanLoad() {
        return open.stream()
                .filter(seat -> seat.ranges > 0)
                .mapToDouble(seat -> seat.load)
                .average()
                .orElse(0);
    }

    /** The mean of what a range on each of these workers would compete with. */
    double competition(List<Seat> some) {
        return some.stream().mapToDouble(this::competition).average().orElse(0);
    }

    /** The most ranges that a run can have and leave room for its other copies, which may get half as many. */
    int mostRanges() {
        return dealt[0] == 0 ? Math.ceilDiv(open.size(), copies) : Math.min(dealt[copies - 1], 2 * dealt[0]);
    }

    /** Those of the run's workers that are live, in the order of its ranges. */
    List<Seat> of(Run run) {
        return run.workers().stream().filter(seats::containsKey).map(seats::get).toList();
    }

    /**
     * Workers of one build for so many ranges, or fewer if more would bring the run nearer to the other copies' machines.
     *
     * @param weight what each range will add to its worker
     * @param others what the group's other copies depend on
     * @param copiesToCome how many copies will be placed after this one, and need room
     */
    List<Seat> choose(int ranges, double weight, boolean primary, Footprint others, int copiesToCome) {
        List<Seat> preferred = lastResorts.isEmpty()
                ? List.of()
                : chooseOfOneBuild(
                        open.stream()
                                .filter(seat -> !lastResorts.contains(seat.worker))
                                .toList(),
                        ranges,
                        weight,
                        primary,
                        others,
                        copiesToCome);
        return preferred.isEmpty() ? chooseOfOneBuild(open, ranges, weight, primary, others, copiesToCome) : preferred;
    }

    private List<Seat> chooseOfOneBuild(
            List<Seat> some, int ranges, double weight, boolean primary, Footprint others, int copiesToCome) {
        List<Seat> best = chooseAmong(some, ranges, weight, primary, others, copiesToCome);
        if (best.stream().allMatch(seat -> seat.worker.hasBuildOf(best.getFirst().worker))) {
            return best;
        }
        // An upgrade is under way. The build with most to give gets the run, and the other has room for the next copy.
        Map<String, List<Seat>> byBuild = some.stream()
                .collect(Collectors.groupingBy(
                        seat -> String.valueOf(seat.worker.build()), TreeMap::new, Collectors.toList()));
        return byBuild.values().stream()
                .map(alike -> chooseAmong(alike, ranges, weight, primary, others, Math.max(copiesToCome - 1, 0)))
                .max(Comparator.comparingInt(List::size))
                .orElseThrow();
    }

    private List<Seat> chooseAmong(
            List<Seat> some, int ranges, double weight, boolean primary, Footprint others, int copiesToCome) {
        Map<Overlap, List<Seat>> byOverlap = new HashMap<>();
        some.forEach(seat -> byOverlap
                .computeIfAbsent(others.overlap(seat), _ -> new ArrayList<>())
                .add(seat));
        List<Seat> pool = new ArrayList<>();
        for (Overlap overlap : List.of(Overlap.NONE, Overlap.ZONE, Overlap.MACHINE)) {
            if (overlap == Overlap.MACHINE ? pool.isEmpty() : pool.size() < ranges * (1 + copiesToCome)) {
                pool.addAll(bestFirst(byOverlap.getOrDefault(overlap, List.of()), weight, primary));
            }
        }
        int wanted = Math.min(ranges, pool.size() - Math.min(copiesToCome, Math.max(pool.size() - 1, 0)));
        return leavingRoom(pool, wanted, copiesToCome * Math.clamp(dealt[0], 1, Math.max(wanted, 1)));
    }

    /** A run has several ranges because one machine is too small for it, so the machines take turns. */
    private List<Seat> bestFirst(List<Seat> some, double weight, boolean primary) {
        Map<String, Double> loads = new HashMap<>();
        Set<String> staffed = new HashSet<>();
        machines.forEach((machine, workers) -> {
            loads.put(machine, totalLoad(workers));
            if (isFullyStaffed(workers, weight)) {
                staffed.add(machine);
            }
        });
        Comparator<Seat> sparesLast = Comparator.comparing(seat -> seat.ranges == 0 && staffed.contains(seat.machine));
        List<Seat> sorted = new ArrayList<>(some);
        sorted.sort(sparesLast
                .thenComparing(seat -> primary && seat.primaries > 0)
                .thenComparingDouble(seat -> competition(seat, loads.getOrDefault(seat.machine, 0.0))));
        Map<String, Integer> taken = new HashMap<>();
        Map<Seat, Integer> turns = new HashMap<>();
        sorted.forEach(seat -> turns.put(seat, taken.merge(seat.machine, 1, Integer::sum)));
        sorted.sort(sparesLast.thenComparingInt(seat -> turns.getOrDefault(seat, 0)));
        return sorted;
    }

    /** Whether as many of a machine's workers as its memory is planned for are at work, and can take so much more. */
    private boolean isFullyStaffed(List<Seat> machine, double weight) {
        return machine.stream()
                        .filter(seat -> seat.ranges > 0 && !seat.capacity.isBusyWith(seat.load + weight))
                        .count()
                >= workersAtWork;
    }

    private double competition(Seat seat) {
        return competition(seat, totalLoad(machines.getOrDefault(seat.machine, List.of(seat))));
    }

    private static double competition(Seat seat, double machineLoad) {
        return seat.load + NEIGHBOURS_WEIGHT * (machineLoad - seat.load);
    }

    private static double totalLoad(List<Seat> some) {
        return some.stream().mapToDouble(seat -> seat.load).sum();
    }

    /** The first seats of the pool that leave {@code room} others in other zones, or else on other machines. */
    private static List<Seat> leavingRoom(List<Seat> pool, int wanted, int room) {
        if (room > 0) {
            for (Function<Seat, String> domain :
                    List.<Function<Seat, String>>of(seat -> seat.zone, seat -> seat.machine)) {
                List<Seat> chosen = withinDomains(pool, wanted, room, domain);
                if (chosen.size() == wanted) {
                    return chosen;
                }
            }
        }
        return List.copyOf(pool.subList(0, wanted));
    }

    private static List<Seat> withinDomains(List<Seat> pool, int wanted, int room, Function<Seat, String> domainOf) {
        Map<String, Integer> sizes = count(pool, domainOf);
        Set<String> used = new HashSet<>();
        List<Seat> chosen = new ArrayList<>();
        int untouched = pool.size();
        for (int i = 0; i < pool.size() && chosen.size() < wanted; i++) {
            String domain = domainOf.apply(pool.get(i));
            int size = sizes.getOrDefault(domain, 0);
            if (!used.contains(domain) && untouched - size >= room) {
                used.add(domain);
                untouched -= size;
            }
            if (used.contains(domain)) {
                chosen.add(pool.get(i));
            }
        }
        return chosen;
    }

    private static Map<String, Integer> count(List<Seat> some, Function<Seat, String> domainOf) {
        Map<String, Integer> sizes = new HashMap<>();
        some.forEach(seat -> sizes.merge(domainOf.apply(seat), 1, Integer::sum));
        return sizes;
    }
}
