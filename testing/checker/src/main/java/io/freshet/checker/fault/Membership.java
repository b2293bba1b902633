package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Visitors;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** An operator's changes to the nodes of a cluster. They must cost clients no more than the loss of one node. */
final class Membership {
    private static final int SERVING_SECONDS = 5;

    /** The kinds of node that join and drain. */
    enum Kind {
        WORKERS(Target.WORKER),
        GATEWAYS(Target.GATEWAY),
        REPLICAS(Target.REPLICA),
        SHARDS(Target.STORE_LEADER);

        private final Target target;

        Kind(Target target) {
            this.target = target;
        }

        /** How many nodes join when the layout's number is raised by one. */
        int nodes(Status status) {
            return switch (this) {
                case WORKERS, GATEWAYS -> 1;
                case REPLICAS -> sourcesOf(status).size();
                case SHARDS -> status.voters();
            };
        }
    }

    private Membership() {}

    /** Adds one of a kind, and drains an old one. Of gateways it drains the new one, since Lumen knows only the old. */
    static Aftermath resize(Stage stage, Kind kind) throws IOException {
        Context clients = stage.clients();
        if (clients == null || stage.setting().isByClock()) {
            stage.notDealt("new nodes need one machine or agents");
            return Aftermath.of(Limits.ONE_NODE);
        }
        Node example = kind.target.pick(stage);
        List<String> before = namesOf(stage.status(), example.role());
        String option = "--" + Faults.nameOf(kind) + "=" + (before.size() / kind.nodes(stage.status()) + 1);
        stage.say("apply " + option);
        stage.cluster().apply(option);
        List<String> joined = namesOf(stage.cluster().status(), example.role()).stream()
                .filter(name -> !before.contains(name))
                .toList();
        check(
                stage,
                joined.size() == kind.nodes(stage.status()),
                "after apply " + option + " the new nodes are " + joined);
        Optional<Visitors> visitors = stage.cluster().gateways().stream()
                .filter(gateway -> joined.contains(gateway.name()))
                .findAny()
                .map(gateway -> new Visitors(clients, gateway, stage.random()));
        Pause.seconds(SERVING_SECONDS);
        visitors.ifPresent(Visitors::expectDrain);
        List<String> leaving = switch (kind) {
            case WORKERS, SHARDS -> List.of(example.name());
            case GATEWAYS -> joined;
            case REPLICAS ->
                sourcesOf(stage.status()).stream()
                        .map(source ->
                                Scripts.replicasOf(stage, source).getFirst().name())
                        .toList();
        };
        stage.say("drain " + leaving);
        stage.cluster().drain(leaving);
        List<String> after = namesOf(stage.cluster().status(), example.role());
        check(
                stage,
                after.size() == before.size() && Collections.disjoint(after, leaving),
                "after drain " + leaving + " there are " + after);
        return new Aftermath(Limits.ONE_NODE, () -> visitors.ifPresent(Visitors::leave));
    }

    /** No gateway counts as failed, so its clients get no more time than any others. */
    static Aftermath rollingRestart(Stage stage) throws IOException {
        if (stage.setting().isByClock()) {
            stage.notDealt("a restart needs one machine or agents");
            return Aftermath.of(Limits.ONE_NODE);
        }
        stage.say("restart every node");
        stage.cluster().restart();
        List<Node> survivors = stage.status().nodes(Node::runsHere);
        check(stage, survivors.isEmpty(), "these were not restarted: " + survivors);
        return Aftermath.of(stage.withoutWorker());
    }

    private static List<String> sourcesOf(Status status) {
        return status.nodes(node -> node.role().equals("replica")).stream()
                .map(Node::source)
                .distinct()
                .toList();
    }

    private static List<String> namesOf(Status status, String role) {
        return status.nodes(node -> node.role().equals(role)).stream()
                .map(Node::name)
                .toList();
    }

    private static void check(Stage stage, boolean holds, String evidence) {
        stage.setting().verdict().check(Promise.MEMBERSHIP, holds, () -> evidence);
    }
}
