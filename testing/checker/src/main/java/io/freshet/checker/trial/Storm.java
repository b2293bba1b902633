package io.freshet.checker.trial;

import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;

/** Short blows in quick succession, with no wait for the cluster to be whole between them. */
final class Storm {
    private static final int BLOWS = 3;

    private Storm() {}

    /** Strikes each kind of node that a transaction on this source passes through. */
    static void around(Scene scene, String source) throws IOException {
        over(
                scene,
                List.of(
                        node -> node.leader() && node.source().equals(source),
                        node -> node.role().equals("gateway"),
                        node -> node.leader() && node.role().equals("controller"),
                        node -> node.role().equals("replica") && node.source().equals(source),
                        node -> node.leader() && node.source().equals(source),
                        node -> node.leader() && node.role().equals("store")));
    }

    /** Strikes one node of each kind. Kills, pauses and cuts take turns, and the seed says which comes first. */
    static void over(Scene scene, List<Predicate<Node>> kinds) throws IOException {
        int blow = scene.stage.random().nextInt(BLOWS);
        for (Predicate<Node> kind : kinds) {
            Pause.seconds(1);
            Scene.require(Scene.await(Session.PATIENCE, () -> !scene.nodes(kind).isEmpty()), "a group has no leader");
            List<Node> victim = scene.nodes(kind).stream().limit(1).toList();
            switch (blow++ % BLOWS) {
                case 0 -> {
                    scene.kill(victim);
                    scene.cluster.start(victim);
                }
                case 1 -> scene.whilePaused(victim, () -> Pause.millis(1500));
                default -> scene.whileIsolated(victim, () -> Pause.millis(1000));
            }
        }
    }
}
