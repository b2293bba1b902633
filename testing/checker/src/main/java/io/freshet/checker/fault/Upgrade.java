package io.freshet.checker.fault;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault.Aftermath;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An earlier release's cluster is killed under load, and this build is killed again and again as it takes that over. */
final class Upgrade {
    private static final int INTERRUPTIONS = 5;
    private static final int FIRST_STAMP_SECONDS = 60;

    private Upgrade() {}

    static Aftermath play(Stage stage) throws IOException {
        Cluster cluster = stage.cluster();
        if (!cluster.isOfEarlierRelease()) {
            stage.notDealt("the cluster was not started with --from-release");
            return Aftermath.of(Limits.NONE);
        }
        List<Node> nodes = stage.status().nodes(node -> !stampOf(node).isEmpty());
        List<String> before = nodes.stream().map(Upgrade::stampOf).toList();
        cluster.kill(stage.status().nodes());
        cluster.useThisBuild();
        for (int round = 0; round < INTERRUPTIONS; round++) {
            CompletableFuture<Boolean> serving = cluster.startAllAside();
            // The first kill finds some folders stamped and some not, and the later ones nodes that read the old files.
            Instant limit = Instant.now().plusSeconds(FIRST_STAMP_SECONDS);
            while (restamped(nodes, before) == 0 && Instant.now().isBefore(limit)) {
                Pause.millis(1);
            }
            Pause.millis(round == 0 ? 0 : stage.random().nextInt(1000 * round, 3000 * round));
            cluster.down();
            stage.say("killed every node %s the cluster served, with %d of %d folders restamped"
                    .formatted(serving.join() ? "after" : "before", restamped(nodes, before), nodes.size()));
            // The first may have come before any node was started.
            cluster.down();
        }
        cluster.startAll();
        if (restamped(nodes, before) == 0) {
            stage.notDealt("this build has the same format as that release");
        }
        return Aftermath.of(Limits.NONE);
    }

    private static long restamped(List<Node> nodes, List<String> before) {
        return nodes.stream()
                .filter(node -> !stampOf(node).equals(before.get(nodes.indexOf(node))))
                .count();
    }

    /** The name of the file that gives a folder's format. */
    static String stampOf(Node node) {
        return Folders.children(node.folder().toFile()).stream()
                .map(File::getName)
                .filter(name -> name.startsWith("format-"))
                .findAny()
                .orElse("");
    }
}
