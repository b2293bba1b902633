package io.freshet.cli.machines;

import io.freshet.cli.CommandException;
import io.freshet.cli.cluster.LocalCluster;
import io.freshet.cli.cluster.Poll;
import io.freshet.cli.status.Admin;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.roll.Heard;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A gateway that is cut off never hears that it has left, so its sessions would keep advisory locks that the others grant again. */
public final class GatewayReach {
    public static final String OPTION = "You vouch that a gateway which can't be reached has stopped.";

    private static final Duration PATIENCE = Duration.ofSeconds(15);

    private GatewayReach() {}

    /** Fails unless each gateway among these nodes is in touch with the controller, or runs from this folder, where it can be stopped. */
    public static void require(List<String> leaving, LocalCluster cluster, Admin admin) {
        List<String> unheard = new ArrayList<>(leaving);
        unheard.retainAll(admin.config().names(Role.GATEWAY));
        unheard.removeIf(gateway -> Files.exists(cluster.folder().nodeFolder(gateway))
                || !admin.config().isActive(gateway));
        long asked = System.nanoTime();
        boolean areInTouch = unheard.isEmpty()
                || Poll.until(
                        () -> {
                            Map<String, Heard> roll = admin.rollInTouch();
                            unheard.removeIf(gateway -> roll.containsKey(gateway)
                                    && roll.get(gateway).atNanos() - asked > 0);
                            return unheard.isEmpty();
                        },
                        PATIENCE);
        CommandException.require(
                areInTouch,
                String.join(", ", unheard) + " can't be reached, and its sessions may still hold advisory locks:"
                        + " make sure that it has stopped, and then drain or replace it with --stopped");
    }
}
