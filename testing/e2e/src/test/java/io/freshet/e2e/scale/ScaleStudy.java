package io.freshet.e2e.scale;

import io.freshet.controller.load.RunLoad;
import io.freshet.e2e.scale.BigCluster.Activity;
import io.freshet.e2e.scale.Costs.Figures;
import io.freshet.runtime.config.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prints what the busiest node of each kind does, as journal/runs-at-scale.md gives it. The arguments are the machines, the
 * copies of Lumen, and the replicas of each source.
 */
final class ScaleStudy {
    private static final List<Role> KINDS =
            List.of(Role.CONTROLLER, Role.SOURCE, Role.REPLICA, Role.STORE, Role.GATEWAY, Role.WORKER);
    private static final Duration WINDOW = Duration.ofSeconds(2);

    private ScaleStudy() {}

    public static void main(String[] args) {
        int machines = Integer.parseInt(args[0]);
        BigCluster cluster = new BigCluster(machines, Integer.parseInt(args[1]), Integer.parseInt(args[2]));
        List<RunLoad> runs = cluster.runs();
        Costs costs = new Costs(cluster.sim.config(), workByWorker(cluster, runs));
        List<Activity> activities = cluster.watch(WINDOW);
        System.out.printf(
                "%d machines, %d nodes, %d workers with leases, %d key ranges, %d in the widest run, worst lag %d ms%n",
                machines,
                activities.size(),
                runs.stream()
                        .filter(RunLoad::leased)
                        .flatMap(run -> run.ranges().stream())
                        .map(RunLoad.Range::worker)
                        .distinct()
                        .count(),
                runs.stream().mapToInt(run -> run.ranges().size()).sum(),
                runs.stream().mapToInt(run -> run.ranges().size()).max().orElse(0),
                cluster.takeWorstLagMillis());
        for (Role kind : KINDS) {
            Figures most = activities.stream()
                    .filter(activity -> activity.node().role() == kind)
                    .map(costs::of)
                    .reduce(Figures::max)
                    .orElseThrow();
            System.out.printf(
                    "| %s | %,.0f | %.1f | %,.0f | %.2f |%n",
                    kind.label(), most.messages(), most.bytes() / 1e6, most.links(), most.cores());
        }
    }

    /** For each worker, the microseconds that its ranges take for each commit of their copy. Standbys count in full. */
    private static Map<String, Double> workByWorker(BigCluster cluster, List<RunLoad> runs) {
        Map<String, Double> work = new HashMap<>();
        for (RunLoad run : runs) {
            double share = cluster.lumen.shapeOf(run.views().getFirst()).microsACommit()
                    / run.ranges().size();
            run.ranges().forEach(range -> work.merge(range.worker(), share, Double::sum));
        }
        return work;
    }
}
