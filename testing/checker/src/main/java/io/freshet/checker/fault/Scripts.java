package io.freshet.checker.fault;

import io.freshet.bench.scenario.Fencing;
import io.freshet.checker.client.BulkLoader;
import io.freshet.checker.client.Context;
import io.freshet.checker.client.Errand;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.LogFollower;
import io.freshet.checker.client.Sleepers;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.View;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The faults that are more than one blow to one node. */
final class Scripts {
    private static final int LAG_SECONDS = 30;
    private static final int PARTITION_SECONDS = 20;
    /** Longer than a lease. */
    private static final int ZOMBIE_SECONDS = 40;

    private static final int LEAD_SECONDS = (int) Fencing.LEAD.toSeconds();
    private static final int BEHIND_LOG_SECONDS = 75;
    private static final int MACHINE_SECONDS = 10;
    private static final int HUGE_ROWS = 5_000_000;

    private Scripts() {}

    /** No fault at all, to compare the others with. */
    static Aftermath calm() {
        Pause.seconds(10);
        return Aftermath.of(Limits.ONE_NODE);
    }

    static Aftermath killAll(Stage stage) throws IOException {
        stage.say("kill every node");
        stage.cluster().kill(stage.status().nodes());
        stage.stayDown(stage.status().nodes(), 1);
        stage.cluster().startAll();
        return Aftermath.of(Limits.NONE);
    }

    static Aftermath pauseAll(Stage stage) throws IOException {
        stage.say("pause every node");
        stage.cluster().pause(stage.status().nodes());
        stage.stayDown(stage.status().nodes(), 10);
        stage.cluster().resume(stage.status().nodes());
        return Aftermath.of(Limits.NONE);
    }

    static Aftermath lagOne(Stage stage) throws IOException {
        List<Node> replica = List.of(Target.REPLICA.pick(stage));
        lag(stage, replica, LAG_SECONDS);
        Pause.seconds(10);
        lag(stage, replica, 0);
        return Aftermath.of(Limits.ONE_NODE);
    }

    static Aftermath lagAll(Stage stage) throws IOException {
        String source = stage.anyOf(View.SOURCES);
        lag(stage, replicasOf(stage, source), LAG_SECONDS);
        Pause.seconds(LAG_SECONDS + 5);
        lag(stage, replicasOf(stage, source), 0);
        return Aftermath.of(new Limits(List.of(source), List.of(), List.of(source + "-r")));
    }

    static Aftermath zombie(Stage stage) throws IOException {
        List<Node> worker = List.of(Target.WORKER.pick(stage));
        stage.strike("freeze", worker);
        stage.cluster().freeze(worker.getFirst());
        stage.stayDown(worker, ZOMBIE_SECONDS - LEAD_SECONDS);
        Runnable proof = watchWaking(stage, worker.getFirst());
        stage.cluster().resume(worker);
        return new Aftermath(stage.withoutWorker().and(Limits.CATCH_UP), proof);
    }

    /** Waits until a zombie is due to wake, and returns what checks afterwards that its delta was refused. */
    private static Runnable watchWaking(Stage stage, Node zombie) {
        // No partition cuts the first gateway off.
        Optional<CompletableFuture<Fencing>> watch = Optional.ofNullable(stage.clients())
                .map(clients ->
                        Fencing.watch(clients.gateways().all().getFirst().endpoint(), zombie.name()));
        Pause.seconds(LEAD_SECONDS);
        return () -> watch.map(CompletableFuture::join).ifPresent(fencing -> {
            if (fencing.isProved()) {
                stage.say(fencing.toString());
            } else {
                stage.notDealt(fencing.toString());
            }
        });
    }

    /** Carriers is cut off with a gateway, through which it goes on committing. */
    static Aftermath partition(Stage stage) throws IOException {
        Limits limits = cutOffCarriers(stage);
        Pause.seconds(PARTITION_SECONDS);
        stage.cluster().heal();
        return Aftermath.of(limits);
    }

    private static Limits cutOffCarriers(Stage stage) throws IOException {
        String gateway = stage.cluster().gateways().getLast().name();
        List<Node> side = stage.status()
                .nodes(node -> node.source().equals("carriers") || node.name().equals(gateway));
        stage.strike("isolate", side);
        stage.cluster().isolate(side);
        return new Limits(List.of("carriers"), List.of("carriers"), List.of("carriers"));
    }

    /** Lumen's three failures at once. */
    static Aftermath threeFailures(Stage stage) throws IOException {
        List<Node> worker = List.of(Target.WORKER.pick(stage));
        stage.strike("freeze", worker);
        stage.cluster().freeze(worker.getFirst());
        lag(stage, replicasOf(stage, "shipments"), LAG_SECONDS);
        stage.stayDown(worker, ZOMBIE_SECONDS - PARTITION_SECONDS);
        Limits partition = cutOffCarriers(stage);
        Pause.seconds(PARTITION_SECONDS - LEAD_SECONDS);
        Runnable proof = watchWaking(stage, worker.getFirst());
        stage.cluster().heal();
        stage.cluster().resume(worker);
        lag(stage, replicasOf(stage, "shipments"), 0);
        return new Aftermath(
                partition
                        .and(stage.withoutWorker())
                        .and(new Limits(List.of("shipments"), List.of(), List.of("shipments-r"))),
                proof);
    }

    /**
     * Two voters commit while the third is away. Then one of the two loses its disk and the other is away. If the
     * wiped voter helps to elect the one that missed the commits, they are lost. The group must stall instead.
     */
    static Aftermath amnesia(Stage stage, Target leaders) throws IOException {
        Cluster cluster = stage.cluster();
        Node leader = leaders.pick(stage);
        List<Node> followers = stage.status()
                .nodes(node ->
                        node.role().equals(leader.role()) && node.group().equals(leader.group()) && !node.leader());
        List<Node> away = List.of(followers.getFirst());
        Node wiped = followers.getLast();
        stage.strike("isolate", away);
        cluster.isolate(away);
        Pause.seconds(4);
        stage.strike("pause the first and wipe the second of", List.of(leader, wiped));
        cluster.pause(List.of(leader));
        cluster.kill(List.of(wiped));
        if (cluster.isHere(wiped)) {
            Folders.empty(wiped.folder());
        }
        cluster.heal();
        cluster.start(wiped);
        stage.stayDown(List.of(leader), 8);
        cluster.resume(List.of(leader));
        return Aftermath.of(Limits.NONE);
    }

    /** The views of a lagging source stay at a moment from before the outage, whose age the new leader must know. */
    static Aftermath controllerOutage(Stage stage) throws IOException {
        List<Node> replicas = replicasOf(stage, stage.anyOf(View.SOURCES));
        List<Node> controllers = stage.status().nodes(node -> node.role().equals("controller"));
        Instant end = Instant.now().plusSeconds(LAG_SECONDS);
        lag(stage, replicas, 2 * LAG_SECONDS);
        stage.strike("kill", controllers);
        stage.cluster().kill(controllers);
        stage.stayDown(controllers, 12);
        stage.cluster().start(controllers);
        Pause.until(end);
        lag(stage, replicas, 0);
        return Aftermath.of(Limits.VIEWS_STALL.and(Limits.CATCH_UP));
    }

    static Aftermath pauseWorkers(Stage stage) throws IOException {
        List<Node> workers = stage.status().nodes(node -> node.role().equals("worker"));
        stage.strike("pause", workers);
        stage.cluster().pause(workers);
        stage.stayDown(workers, ZOMBIE_SECONDS);
        stage.cluster().resume(workers);
        return Aftermath.of(Limits.VIEWS_STALL);
    }

    /** Pauses the workers until a short {@code source.retention_seconds} has taken the log that their views need. */
    static Aftermath behindLog(Stage stage) throws IOException {
        List<Node> workers = stage.status().nodes(node -> node.role().equals("worker"));
        stage.strike("pause", workers);
        stage.cluster().pause(workers);
        stage.stayDown(workers, BEHIND_LOG_SECONDS);
        Context clients = stage.clients();
        if (clients != null) {
            List<String> lost = LogFollower.lostAfter(clients, clients.judge().published());
            stage.say("the log no longer reaches the views of " + lost);
            if (lost.isEmpty()) {
                stage.notDealt("every log is still kept; set source.retention_seconds=20, source.retention_bytes=1MB");
            }
        }
        Pause.seconds(2);
        stage.cluster().resume(workers);
        return Aftermath.of(Limits.VIEWS_STALL);
    }

    static Aftermath replaceVoter(Stage stage) throws IOException {
        Node voter = stage.anyOf(stage.status().nodes(Node::leader));
        stage.strike("replace", List.of(voter));
        stage.cluster().kill(List.of(voter));
        if (stage.cluster().isHere(voter)) {
            Folders.empty(voter.folder());
        }
        stage.stayDown(List.of(voter), 3);
        stage.cluster().replace(voter);
        return Aftermath.of(Limits.ONE_NODE);
    }

    /** Every node of one machine fails, which must cost no more than one node. */
    static Aftermath loseMachine(Stage stage, Target example, boolean isSilent) throws IOException {
        String machine = example.pick(stage).machine();
        List<Node> nodes = stage.status().nodes(node -> node.machine().equals(machine));
        if (nodes.size() == stage.status().nodes().size()) {
            stage.notDealt("the cluster has only one machine");
            return Aftermath.of(Limits.ONE_NODE);
        }
        loseTogether(stage, nodes, isSilent);
        return Aftermath.of(stage.withoutWorker());
    }

    static void loseTogether(Stage stage, List<Node> nodes, boolean isSilent) throws IOException {
        stage.strike(isSilent ? "pause" : "kill", nodes);
        if (isSilent) {
            stage.cluster().pause(nodes);
            stage.stayDown(nodes, MACHINE_SECONDS);
            stage.cluster().resume(nodes);
        } else {
            stage.cluster().kill(nodes);
            stage.stayDown(nodes, MACHINE_SECONDS);
            stage.cluster().start(nodes);
        }
    }

    /** Lets a client change the catalog for a while, with no other fault. */
    static Aftermath change(Stage stage, Function<Context, Errand> newErrand) {
        Optional<Errand> errand = stage.begin(newErrand);
        Pause.seconds(20);
        errand.ifPresent(Errand::stop);
        return new Aftermath(Limits.ONE_NODE, () -> errand.ifPresent(stage::finish));
    }

    /** Views that don't read the servers must notice nothing. */
    static Aftermath restartFollowed(Stage stage) {
        Features features = stage.setting().features();
        if (!features.followsAny()) {
            stage.notDealt("it needs --with kafka or mysql");
        }
        stage.say("kill the servers that are followed");
        features.restartServers(Blow.SECONDS);
        return Aftermath.of(new Limits(List.of(Features.FOLLOWED), List.of(), List.of()));
    }

    static Aftermath stuckSubscribers(Stage stage) {
        Optional<Sleepers> sleepers = stage.begin(Sleepers::new);
        sleepers.ifPresent(Sleepers::awaitMidway);
        return new Aftermath(Limits.ONE_NODE, () -> sleepers.ifPresent(stage::finish));
    }

    static Aftermath hugeTransaction(Stage stage) {
        String source = stage.anyOf(View.SOURCES);
        stage.say("load and truncate %,d rows in %s".formatted(HUGE_ROWS, source));
        stage.begin(clients -> new BulkLoader(clients, source, HUGE_ROWS, true)).ifPresent(loader -> {
            loader.awaitMidway();
            stage.finish(loader);
            stage.setting().verdict().check(Promise.ATOMIC, loader.wasSeenWhole(), () -> "the rows never appeared");
        });
        return Aftermath.of(new Limits(List.of(source), List.of(source), List.of()));
    }

    private static void lag(Stage stage, List<Node> replicas, int seconds) throws IOException {
        stage.strike("lag by " + seconds + " s", replicas);
        for (Node replica : replicas) {
            stage.cluster().lag(replica, seconds);
        }
    }

    static List<Node> replicasOf(Stage stage, String source) {
        return stage.status()
                .nodes(node -> node.role().equals("replica") && node.source().equals(source));
    }
}
