package io.freshet.cli.machines;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.controller.load.RunLoad;
import io.freshet.core.Versions;
import io.freshet.runtime.admin.Build;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restarts every node of a cluster, a batch at a time, while the others stand in. */
final class RollingRestart {
    /** Clients that come straight back can't hold a restart up for more rounds than this. */
    private static final int MOST_ROUNDS = 30;

    /** How long a node that was told to restart may take to end. */
    private static final Duration ENDING = Duration.ofSeconds(20);

    private final Steering steering;
    private final LocalCluster cluster;
    private final Admin admin;
    private final Consumer<String> progress;

    RollingRestart(Steering steering, LocalCluster cluster, Admin admin, Consumer<String> progress) {
        this.steering = steering;
        this.cluster = cluster;
        this.admin = admin;
        this.progress = progress;
    }

    void run(@Nullable Integer machinesAtOnce, Consumer<NodeSpec> before) throws IOException {
        ClusterConfig config = steering.refresh();
        admin.controller().refreshCatalog().join();
        List<String> behind = steering.viewsBefore(Versions.OF_THIS_BUILD.oldest());
        require(
                behind.isEmpty(),
                "the last upgrade has yet to replace " + Steering.describe(behind)
                        + ": finish it with that release's versions --raise");
        int machines =
                (int) config.nodes().stream().map(NodeSpec::machine).distinct().count();
        RestartOrder order =
                new RestartOrder(config, Objects.requireNonNullElse(machinesAtOnce, Math.ceilDiv(machines, 10)));
        while (!order.isDone()) {
            List<NodeSpec> batch = awaitBatch(order);
            List<String> names = batch.stream().map(NodeSpec::name).toList();
            List<String> gateways = batch.stream()
                    .filter(node -> node.role() == Role.GATEWAY)
                    .map(NodeSpec::name)
                    .toList();
            if (!names.isEmpty()) {
                progress.accept("Restarting " + Steering.describe(names) + "; "
                        + order.left().size() + " to go");
                batch.forEach(before);
                relieve(gateways);
                restart(names);
            }
            // Half the clients also warm a gateway's code, before it has to take them all.
            if (!gateways.isEmpty()) {
                spreadClients();
            }
        }
        steering.await(() -> Steering.unsettled(admin.controller()).map(view -> "the standby of " + view.name()));
    }

    /** The batch is picked afresh for as long as it must wait, since a stand-in can fail meanwhile. */
    private List<NodeSpec> awaitBatch(RestartOrder order) {
        StandIns standIns = new StandIns(admin);
        List<NodeSpec> batch = new ArrayList<>();
        steering.await(() -> {
            batch.clear();
            batch.addAll(order.next(admin.config(), standIns::areReady, this::leads, runs()));
            return batch.isEmpty() && !order.isDone()
                    ? Optional.of("stand-ins for " + Steering.describe(order.left()))
                    : standIns.obstacleTo(batch.stream().map(NodeSpec::name).toList());
        });
        order.take(batch);
        return batch;
    }

    private void restart(List<String> names) throws IOException {
        Map<String, Long> earlier = admin.client().starts(names);
        // The others are left to whatever has started them, which knows their folders.
        List<String> ending = new ArrayList<>(admin.config().layout() == null ? cluster.startedHere(names) : List.of());
        admin.client().restart(names);
        if (!ending.isEmpty()) {
            Poll.until(() -> ending.removeIf(this::startIfEnded) && ending.isEmpty(), ENDING);
            cluster.processes().kill(ending);
            cluster.with(admin.config()).startStopped(ending);
        }
        steering.awaitReady(names, earlier);
        Builds.of(admin, names).requireReleaseOf(Build.of(admin.env()));
    }

    private boolean startIfEnded(String node) {
        if (cluster.processes().find(node).isPresent()) {
            return false;
        }
        try {
            cluster.with(admin.config()).startStopped(List.of(node));
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The last round is left to the gateways themselves, as they end. */
    private void relieve(List<String> leaving) {
        if (!leaving.isEmpty()) {
            moveClients(leaving, 0, false);
            steering.awaitReady(
                    gateways().stream().filter(name -> !leaving.contains(name)).toList(), Map.of());
            steering.awaitStandIns(leaving);
        }
    }

    /** Clients that go to the next gateway in their list have all ended up on one. Each round moves its surplus on. */
    private void spreadClients() {
        for (int turn = 1; turn < gateways().size(); turn++) {
            Map<String, Integer> clients = clients();
            List<String> crowded = ClientMoves.crowded(clients);
            if (crowded.isEmpty()) {
                return;
            }
            progress.accept("Spreading the clients of " + Steering.describe(crowded));
            moveClients(crowded, ClientMoves.evenShare(clients), true);
        }
    }

    /** Has these gateways let clients go, a round at a time, until each has {@code goal} or is one round from it. */
    private void moveClients(List<String> givers, int goal, boolean toTheEnd) {
        for (int round = 0; round < MOST_ROUNDS; round++) {
            Map<String, Integer> kept = ClientMoves.nextRound(clients(), givers, goal);
            boolean isLast = kept.values().stream().allMatch(most -> most == goal);
            if (toTheEnd || !isLast) {
                kept.forEach((gateway, most) -> admin.client().keepClients(List.of(gateway), most));
                steering.awaitReady(givers, Map.of());
            }
            if (isLast) {
                return;
            }
        }
    }

    private Map<String, Integer> clients() {
        return admin.client().keepClients(gateways(), Integer.MAX_VALUE);
    }

    private List<String> gateways() {
        return admin.config().active(Role.GATEWAY).stream().map(NodeSpec::name).toList();
    }

    private boolean leads(String voter) {
        return admin.reports(List.of(voter)).values().stream()
                .anyMatch(report -> report.status().leader());
    }

    /** The runs that a restart must spare. Nothing is known of them while the controller elects a leader. */
    private Optional<List<RunLoad>> runs() {
        return admin.controller()
                .load()
                .handle((runs, _) -> Optional.ofNullable(runs))
                .join()
                .map(runs -> runs.stream()
                        .filter(run -> !run.views().stream().allMatch(steering::isStopped))
                        .toList());
    }
}
