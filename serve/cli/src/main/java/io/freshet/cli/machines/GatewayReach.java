package io.freshet.cli.machines;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.cluster.Ports;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.config.ClusterConfig;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** A gateway that is cut off never hears that it has left, so its sessions would keep revoked rights, and locks that the others grant again. */
public final class GatewayReach {
    public static final String OPTION = "You vouch that a gateway which can't be reached has stopped.";

    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private GatewayReach() {}

    /**
     * Fails unless each gateway among these nodes is in touch with the controller, or was started from this folder. One of those that is out of
     * touch is stopped now.
     *
     * @return those that are not running
     */
    public static List<String> require(List<String> leaving, LocalCluster cluster, Admin admin) {
        ClusterConfig config = admin.config();
        Predicate<String> isHere = gateway -> isStoppableOrEnded(config.node(gateway), cluster);
        List<String> unheard = new ArrayList<>(leaving);
        unheard.retainAll(config.names(Role.GATEWAY));

        List<String> ended = unheard.stream()
                .filter(isHere.and(gateway -> cluster.processes().find(gateway).isEmpty()))
                .toList();
        long asked = System.nanoTime();
        if (!ended.containsAll(unheard)) {
            Poll.until(
                    () -> {
                        Map<String, Heard> roll = admin.rollInTouch();
                        unheard.removeIf(gateway ->
                                roll.containsKey(gateway) && roll.get(gateway).atNanos() - asked > 0);
                        return ended.containsAll(unheard);
                    },
                    PATIENCE);
        }
        List<String> elsewhere = unheard.stream().filter(isHere.negate()).toList();
        CommandException.require(
                elsewhere.isEmpty(),
                String.join(", ", elsewhere) + " can't be reached, and its sessions may still hold advisory locks:"
                        + " make sure that it has stopped, and then drain or replace it with --stopped");
        CommandException.require(
                ended.containsAll(unheard) || !admin.rollInTouch().isEmpty(),
                "the controller can't tell whether " + String.join(", ", unheard) + " is in touch: mend that first");
        cluster.processes().kill(unheard);
        return unheard;
    }

    /** One that {@code freshet node} runs has no process that the folder knows of, so only its free ports show that it has ended. */
    private static boolean isStoppableOrEnded(NodeSpec gateway, LocalCluster cluster) {
        return Files.exists(cluster.folder().nodeFolder(gateway.name()))
                && (cluster.processes().find(gateway.name()).isPresent() || Ports.areFree(gateway));
    }
}
