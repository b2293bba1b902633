package io.freshet.cli.command;

import static io.freshet.cli.CommandException.require;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.machines.GatewayReach;
import io.freshet.cli.status.Admin;
import io.freshet.cli.status.Readiness;
import io.freshet.runtime.NodeStatus;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.Membership;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "replace", description = "Replace a node that is lost for good with an empty one of the same name.")
final class ReplaceCommand extends ClusterCommand {
    /** Time enough for the others to elect a leader, if the lost node led them. */
    private static final Duration ELECTION = Duration.ofSeconds(10);

    @Parameters(paramLabel = "NODE", description = "The lost node.")
    private String name;

    @Option(names = "--host", description = "The machine of the new node. Without it, the node is started here.")
    private @Nullable String host;

    @Option(names = "--port", description = "The port of the new node. By default, the old one's if that is free.")
    private @Nullable Integer port;

    @Option(names = "--stopped", description = GatewayReach.OPTION)
    private boolean stopped;

    @Override
    void run() throws IOException {
        LocalCluster cluster = clusterOfThisRelease();
        boolean isHere = host == null && cluster.config().layout() == null && !cluster.isRunByOthers();
        boolean moves;
        try (Admin admin = new Admin(cluster.config())) {
            ClusterConfig config = admin.config();
            NodeSpec lost = config.node(name);
            requireReplaceable(lost, config, admin.statuses());
            require(
                    !isHere || cluster.processes().find(name).isEmpty(),
                    name + " doesn't answer, but still has a process: end that first");
            moves = !heirOf(lost, config).address().equals(lost.address());
            if (moves && !stopped) {
                GatewayReach.require(List.of(name), cluster, admin);
            }
            if (lost.role().isVoter()) {
                requireOthersCaughtUp(lost, admin);
            }
            Membership next = admit(heirOf(lost, config), admin, admin.statuses());
            cluster.folder().saveMembership(next);
            admin.client().announce(next);
        }
        if (isHere) {
            cluster.folder().setAside(name).ifPresent(aside -> out().println("The old folder is now " + aside + "."));
            cluster().start(name);
            out().println(name + " is running, and fetches its data from the others.");
        } else if (!moves) {
            emptyInPlace(cluster);
        } else {
            out().println("The agent of that machine starts " + name + ". If it has none, copy "
                    + cluster.folder().configFile() + " there, and run freshet agent or freshet node.");
        }
    }

    /** The membership has not changed, so nothing tells the node's machine. */
    private void emptyInPlace(LocalCluster cluster) throws IOException {
        cluster.processes().kill(List.of(name));
        Optional<Path> aside = cluster.folder().setAside(name);
        // Its agent may have started it again meanwhile.
        cluster.processes().kill(List.of(name));
        out().println(
                        aside.map(path -> "The old folder is now " + path + ", and " + name
                                        + " is empty when it next starts.")
                                .orElse(
                                        name
                                                + " keeps its address, and its folder is not here. If its machine still has that, move it aside."));
    }

    private static Membership admit(NodeSpec heir, Admin admin, Map<String, NodeStatus> answering) {
        Membership known = admin.config().membership();
        Membership.Change change = Membership.Change.joining(List.of(heir));
        boolean hasLeader = admin.config().names(Role.CONTROLLER).stream()
                .map(answering::get)
                .anyMatch(status -> status != null && status.leader());
        if (hasLeader) {
            return admin.controller().changeMembership(change).join();
        }
        // The controller may be waiting for this very voter. Any other node can wait for the controller.
        if (heir.role() != Role.CONTROLLER) {
            require(
                    known.apply(change).equals(known),
                    "the controller has no leader, and " + heir.name() + " can't move without one: mend that first");
            return known;
        }
        // It counts as a move even to the same address, since the other voters may remember a later one.
        long moves = admin.config().groupOf(heir).stream()
                .filter(voter -> !voter.equals(heir.name()) && answering.containsKey(voter))
                .mapToLong(admin::movesKnownTo)
                .max()
                .orElse(0);
        return known.movingVoter(heir, moves);
    }

    /** By default it keeps its port, unless a node of the new machine has that one. */
    private NodeSpec heirOf(NodeSpec lost, ClusterConfig config) {
        String newHost = Objects.requireNonNullElse(host, lost.host());
        List<NodeSpec> neighbours = config.nodes().stream()
                .filter(node -> node.host().equals(newHost) && !node.equals(lost))
                .toList();
        boolean isTaken = neighbours.stream().anyMatch(node -> node.port() == lost.port());
        int usualPort =
                isTaken ? neighbours.stream().mapToInt(NodeSpec::port).max().orElseThrow() + 1 : lost.port();
        NodeSpec heir = lost.at(newHost, Objects.requireNonNullElse(port, usualPort));
        return neighbours.isEmpty()
                ? heir
                : heir.on(neighbours.getFirst().machine(), neighbours.getFirst().zone());
    }

    private void requireReplaceable(NodeSpec lost, ClusterConfig config, Map<String, NodeStatus> answering) {
        require(!answering.containsKey(name), name + " is running: stop it first");
        if (lost.role().isVoter()) {
            List<String> group = config.groupOf(lost);
            require(group.size() > 1, name + " has the only copy of its data");
            List<String> silent = group.stream()
                    .filter(voter -> !voter.equals(name) && !answering.containsKey(voter))
                    .toList();
            if (!silent.isEmpty() && 2 * (group.size() - 1 - silent.size()) <= group.size()) {
                throw new CommandException(silent.getFirst() + " is not answering either, and the new " + name
                        + " needs it: start it first");
            }
        }
    }

    /**
     * A voter that has not caught up may have an old or empty folder, and then the lost one's may be the only copy of some commits. That
     * this command finds it empty shows nothing: it may be on another machine, or on a disk that isn't mounted.
     */
    private void requireOthersCaughtUp(NodeSpec lost, Admin admin) {
        List<String> others = admin.config().groupOf(lost).stream()
                .filter(voter -> !voter.equals(name))
                .toList();
        Supplier<Optional<String>> obstacle = () -> {
            Map<String, NodeStatus> statuses = admin.statuses();
            List<String> answering =
                    others.stream().filter(statuses::containsKey).toList();
            return Readiness.whyNotReady(2 * answering.size() > others.size() + 1 ? answering : others, statuses);
        };
        if (!Poll.until(() -> obstacle.get().isEmpty(), ELECTION)) {
            obstacle.get().ifPresent(reason -> {
                throw new CommandException(
                        name + " may have the only copy of some commits, since " + reason + ". Start " + name
                                + " if you can, or vouch for the others with freshet go-on, and then replace it");
            });
        }
    }
}
