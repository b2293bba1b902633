package io.freshet.controller.placement;

import io.freshet.controller.placement.Footprint.Overlap;
import io.freshet.runtime.config.ClusterConfig;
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
import java.util.function.Function;

/**
 * Chooses the workers of a run. Before all else it keeps the copies of a group apart: never on one worker, and where
 * there is a choice not on one machine, and then not in one zone. Next a primary run takes the workers that have no
 * other, and last comes the least load. Ties go to neighbours, so a run depends on few machines.
 */
final class Seating {
    private final Map<WorkerId, Seat> seats = new HashMap<>();
    private final List<Seat> open = new ArrayList<>();
    private final int copies;
    /** The workers of each copy, if whole machines are dealt to them as evenly as can be. Fewest first. */
    private final int[] dealt;

    Seating(List<WorkerId> live, ClusterConfig config, int copies) {
        Map<String, WorkerId> byName = new HashMap<>();
        live.forEach(worker -> byName.put(worker.name(), worker));
        for (NodeSpec node : config.nodes()) {
            WorkerId worker = byName.get(node.name());
            if (worker != null && node.role() == Role.WORKER) {
                Seat seat = new Seat(worker, node.machine(), node.zone(), !node.draining());
                seats.put(worker, seat);
                if (seat.open) {
                    open.add(seat);
                }
            }
        }
        open.sort(Comparator.comparing((Seat seat) -> seat.zone).thenComparing(seat -> seat.machine));
        this.copies = copies;
        this.dealt = new int[copies];
        count(open, seat -> seat.machine).values().stream()
                .sorted(Comparator.reverseOrder())
                .forEach(workers -> {
                    dealt[0] += workers;
                    Arrays.sort(dealt);
                });
    }

    int openWorkers() {
        return open.size();
    }

    double meanLoad() {
        return Seat.totalLoad(open) / Math.max(open.size(), 1);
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
     * Workers for so many ranges, or fewer if more would bring the run nearer to the other copies' machines.
     *
     * @param others what the group's other copies depend on
     * @param copiesToCome how many copies will be placed after this one, and need room
     */
    List<Seat> choose(int ranges, boolean primary, Footprint others, int copiesToCome) {
        Map<Overlap, List<Seat>> byOverlap = new HashMap<>();
        open.forEach(seat -> byOverlap
                .computeIfAbsent(others.overlap(seat), _ -> new ArrayList<>())
                .add(seat));
        Comparator<Seat> preference = Comparator.comparing((Seat seat) -> primary && seat.primaries > 0)
                .thenComparingDouble(seat -> seat.load);
        List<Seat> pool = new ArrayList<>();
        for (Overlap overlap : List.of(Overlap.NONE, Overlap.ZONE, Overlap.MACHINE)) {
            if (overlap == Overlap.MACHINE ? pool.isEmpty() : pool.size() < ranges * (1 + copiesToCome)) {
                byOverlap.getOrDefault(overlap, List.of()).stream()
                        .sorted(preference)
                        .forEach(pool::add);
            }
        }
        int wanted = Math.min(ranges, pool.size() - Math.min(copiesToCome, Math.max(pool.size() - 1, 0)));
        return leavingRoom(pool, wanted, copiesToCome * Math.clamp(dealt[0], 1, Math.max(wanted, 1)));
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
