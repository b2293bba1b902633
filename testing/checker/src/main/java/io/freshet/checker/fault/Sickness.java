package io.freshet.checker.fault;

import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** The ways in which a node can be slow, and still answer. It must give up what it leads or holds, and not get it back meanwhile. */
enum Sickness {
    SLOW_DISK,
    SLOW_CPU,
    LOSE_PACKETS;

    static final int SECONDS = 25;

    Aftermath play(Stage stage, Target target) throws IOException {
        Node node = target.pick(stage);
        stage.strike(Faults.nameOf(this), List.of(node));
        stage.cluster().sicken(Faults.nameOf(this), node);
        StringBuilder duties = new StringBuilder();
        for (Instant end = Instant.now().plusSeconds(SECONDS); Instant.now().isBefore(end); Pause.seconds(1)) {
            duties.append(isOnDuty(node, stage.cluster().status()) ? '#' : '.');
        }
        stage.cluster().heal();
        stage.say("at each look, whether it led or held a lease: " + duties);
        // A worker syncs nothing that a step waits for.
        if (stage.clients() != null && !(this == SLOW_DISK && target == Target.WORKER)) {
            stage.setting()
                    .verdict()
                    .check(
                            Promise.MOVES_AWAY,
                            duties.toString().matches("#*\\.+"),
                            () -> node.name() + " kept its work, or got it back: " + duties);
        }
        return Aftermath.of(target == Target.WORKER ? stage.withoutWorker() : Limits.ONE_NODE);
    }

    /** A sick leader may be too slow to say that it leads, so it counts as one until another does. */
    private static boolean isOnDuty(Node sick, Status now) {
        if (sick.role().equals("worker")) {
            return View.STANDING.stream()
                    .anyMatch(view -> now.workersOf(view.name()).indexOf(sick.name()) == 0);
        }
        List<Node> leaders = now.nodes(node ->
                node.leader() && node.role().equals(sick.role()) && node.group().equals(sick.group()));
        return leaders.isEmpty()
                ? sick.leader()
                : leaders.stream().allMatch(node -> node.name().equals(sick.name()));
    }
}
