package io.freshet.e2e.simulation;

import io.freshet.controller.healing.Offer;
import io.freshet.controller.healing.Offers;
import io.freshet.runtime.Env;
import io.freshet.runtime.admin.MembershipRelay;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.sim.SimNode;
import io.freshet.sim.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Five machines that share the voters and replicas, with agents that offer room and start the nodes that move to them. None stops a node that has left. */
final class Agents {
    static final List<String> MACHINES =
            IntStream.rangeClosed(1, 5).mapToObj(number -> "m" + number).toList();

    private final Scenario scenario;
    private final Simulation sim;
    private final Map<String, List<SimNode>> processes = new HashMap<>();

    Agents(Scenario scenario) {
        this.scenario = scenario;
        this.sim = scenario.sim;
        for (NodeSpec node : sim.config().nodes()) {
            sim.node(node.name()).keepFile(sim.config());
            on(node.machine()).add(sim.node(node.name()));
        }
        for (String machine : MACHINES) {
            on(machine).add(sim.node(machine));
            sim.node(machine).start(env -> startAgent(env, machine));
        }
    }

    /** Deals the voters and replicas out to the machines, so that no group has two on one. */
    static ClusterConfig share(ClusterConfig config, long seed) {
        Map<String, Integer> dealt = new HashMap<>();
        List<NodeSpec> nodes = new ArrayList<>();
        for (NodeSpec node : config.nodes()) {
            int place = Math.floorMod(
                    seed * node.group().hashCode() + dealt.merge(node.group(), 1, Integer::sum), MACHINES.size());
            nodes.add(Offer.isWantedFor(node.role()) ? node.at(MACHINES.get(place), nodes.size() + 1) : node);
        }
        return new ClusterConfig(ClusterConfig.VERSION, config.secret(), true, config.settings(), nodes);
    }

    /** The agent and every node that has ever run there. */
    List<SimNode> on(String machine) {
        return processes.computeIfAbsent(machine, _ -> new ArrayList<>());
    }

    boolean isVacated(String machine) {
        return sim.config().nodes().stream().noneMatch(node -> node.machine().equals(machine));
    }

    private Env startAgent(Env env, String machine) {
        MembershipRelay.join(env);
        Offers.keepMaking(
                env, () -> Optional.of(new Offer(machine, machine, "", List.of(), 100, Long.MAX_VALUE, Map.of())));
        env.onMembership(() -> sim.after(Duration.ZERO, () -> follow(env.config())));
        return env;
    }

    private void follow(ClusterConfig now) {
        ClusterConfig before = sim.config();
        if (now.epoch() > before.epoch()) {
            sim.setConfig(now);
            sim.node("auditor").instance(Env.class).current().adopt(now.membership());
            for (NodeSpec node : now.nodes()) {
                if (!node.address().equals(before.node(node.name()).address())) {
                    SimNode heir = sim.replaceMachine(node.name(), now);
                    on(node.machine()).add(heir);
                    heir.start(scenario::startNode);
                }
            }
        }
    }
}
