package io.freshet.controller.placement;

import io.freshet.catalog.Catalog;
import io.freshet.controller.load.Capacity;
import io.freshet.runtime.config.ClusterConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * The cluster as it stands.
 *
 * @param nextGroup the least id for a new group; ids order groups by age
 * @param workers those that are live
 * @param shunned those of them that are sick, and are treated as draining
 * @param lastResorts those that get a new run only if no other can have it
 * @param capacities what each of them can give
 * @param config says where each worker is, and which are draining
 * @param tableRows the rows of each table, by its id
 */
public record Situation(
        Catalog catalog,
        List<Group> groups,
        long nextGroup,
        List<WorkerId> workers,
        Set<WorkerId> shunned,
        Set<WorkerId> lastResorts,
        Function<WorkerId, Capacity> capacities,
        ClusterConfig config,
        Map<Long, Long> tableRows) {
    /** What each worker that has a run was last measured to use. */
    Map<WorkerId, Double> coresInUse() {
        Map<WorkerId, Double> cores = new HashMap<>();
        for (Group group : groups) {
            for (Group.Member member : group.members()) {
                List<WorkerId> own = member.run().workers();
                for (int range = 0; range < own.size(); range++) {
                    cores.merge(
                            own.get(range),
                            member.load().ranges().get(range).load().cores(),
                            Double::sum);
                }
            }
        }
        return cores;
    }

    /** What any of the workers can give. */
    Capacity leastCapacity() {
        return workers.stream().map(capacities).reduce(Capacity::least).orElse(Capacity.UNKNOWN);
    }
}
