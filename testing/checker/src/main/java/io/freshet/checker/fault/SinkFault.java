package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.sink.Sinks;
import java.io.IOException;
import java.util.List;

/** What can happen to a node that holds sinks, or to their targets. */
enum SinkFault implements Fault {
    KILL_HOLDER,
    PAUSE_HOLDER,
    /** The holder can still reach its targets. */
    ISOLATE_HOLDER,
    RESTART_TARGETS,
    LOSE_COMMITS;

    private static final int PAUSE_SECONDS = 40;
    private static final int LOST_SECONDS = 3;

    @Override
    public Aftermath play(Stage stage) throws IOException {
        Sinks sinks = stage.setting().sinks();
        Context clients = stage.clients();
        if (clients == null || sinks.isEmpty() || stage.setting().isByClock()) {
            stage.notDealt("it needs --sinks, and one machine");
        } else if (this == RESTART_TARGETS) {
            stage.say("kill the sinks' targets");
            sinks.restartTargets(clients, Blow.SECONDS);
        } else if (this == LOSE_COMMITS) {
            stage.say("put PostgreSQL back on older files");
            if (!sinks.loseCommits(clients, LOST_SECONDS)) {
                stage.notDealt("it needs --sinks postgres");
            }
        } else {
            strike(stage, sinks.holders(clients));
            return Aftermath.of(Limits.ONE_NODE);
        }
        return Aftermath.of(Limits.SINKS_STALL);
    }

    private void strike(Stage stage, List<String> names) throws IOException {
        List<Node> holders = stage.status().nodes(node -> names.contains(node.name()));
        if (holders.isEmpty()) {
            stage.notDealt("no node holds a sink: " + names);
        } else if (this == PAUSE_HOLDER) {
            List<Node> holder = List.of(stage.anyOf(holders));
            stage.strike("pause", holder);
            stage.cluster().pause(holder);
            stage.stayDown(holder, PAUSE_SECONDS);
            stage.cluster().resume(holder);
        } else {
            (this == KILL_HOLDER ? Blow.KILL : Blow.ISOLATE).deal(stage, stage.anyOf(holders));
        }
    }
}
