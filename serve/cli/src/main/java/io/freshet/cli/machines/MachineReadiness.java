package io.freshet.cli.machines;

import io.freshet.cli.status.Admin;
import io.freshet.cli.status.Readiness;
import io.freshet.controller.client.ControllerClient;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Tells whether a machine does its part, so that another may be stopped. It belongs to one thread.
 *
 * <p>After a node's start that takes the rest of the cluster's word: the controller's, for which nodes belong here and whether views have
 * standbys, and a source's, for how far a replica must get. From then on only the machine's own nodes count. Otherwise one lost worker
 * would take every machine out of service.
 */
final class MachineReadiness {
    private final Admin admin;
    private final ControllerClient controller;
    private final String machine;
    private final StandIns standIns;

    /** The start of each node when all had last caught up, if they have. */
    private Optional<Map<String, Long>> caughtUp = Optional.empty();

    MachineReadiness(Admin admin, String machine) {
        this.admin = admin;
        this.controller = admin.controller();
        this.machine = machine;
        this.standIns = new StandIns(admin);
    }

    Optional<String> obstacle() {
        try {
            if (caughtUp.isEmpty()) {
                admin.env()
                        .current()
                        .adopt(controller
                                .changeMembership(Membership.Change.joining(List.of()))
                                .join());
            }
            return obstacleTo(admin.config().nodes().stream()
                    .filter(node -> node.machine().equals(machine) && !node.draining())
                    .toList());
        } catch (CompletionException _) {
            return Optional.of("the controller doesn't answer");
        }
    }

    private Optional<String> obstacleTo(List<NodeSpec> nodes) {
        List<String> names = nodes.stream().map(NodeSpec::name).toList();
        Map<String, Long> starts = admin.client().starts(names);
        Map<String, NodeStatus> statuses = new HashMap<>();
        admin.reports(names).forEach((name, report) -> statuses.put(name, report.status()));
        Optional<String> obstacle = Readiness.whyNotReady(names, statuses);
        if (obstacle.isPresent() || caughtUp.filter(starts::equals).isPresent()) {
            return obstacle;
        }
        obstacle = nodes.stream()
                .filter(node -> node.role() == Role.REPLICA)
                .flatMap(replica -> standIns.lagOf(replica).stream())
                .findFirst()
                .or(() -> nodes.stream().anyMatch(node -> node.role() == Role.WORKER)
                        ? lackOfStandby()
                        : Optional.empty());
        if (obstacle.isEmpty()) {
            caughtUp = Optional.of(starts);
        }
        return obstacle;
    }

    private Optional<String> lackOfStandby() {
        controller.refreshCatalog().join();
        // The name of a view is not for whoever can reach the port.
        return Steering.unsettled(controller).map(_ -> "some views have no standby yet");
    }
}
