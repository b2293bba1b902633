package io.freshet.checker.fault;

import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** What can happen to one node. */
enum Blow {
    KILL,
    PAUSE,
    ISOLATE,
    EMPTY_DISK,
    OLD_COPY,
    TORN_TAIL,
    FLIP_BITS;

    /** Longer than any limit, so that no limit is met by the node's return. */
    static final int SECONDS = 6;

    boolean damagesFiles() {
        return this != KILL && this != PAUSE && this != ISOLATE;
    }

    /** Takes the copy that an old disk will hold. The node runs on, so its files may be of different ages. */
    void prepare(Stage stage, Node node) throws IOException {
        if (this == OLD_COPY) {
            Instant end = Instant.now().plusSeconds(3);
            if (stage.cluster().isHere(node)) {
                Folders.empty(oldCopy(stage, node));
                Folders.copy(node.folder(), oldCopy(stage, node));
            }
            Pause.until(end);
        }
    }

    void deal(Stage stage, Node node) throws IOException {
        Cluster cluster = stage.cluster();
        List<Node> nodes = List.of(node);
        stage.strike(Faults.nameOf(this), nodes);
        switch (this) {
            case PAUSE -> {
                cluster.pause(nodes);
                stage.stayDown(nodes, SECONDS);
                cluster.resume(nodes);
            }
            case ISOLATE -> {
                cluster.isolate(nodes);
                Pause.seconds(SECONDS);
                cluster.heal();
            }
            case KILL, EMPTY_DISK, OLD_COPY, TORN_TAIL, FLIP_BITS -> {
                cluster.kill(nodes);
                if (cluster.isHere(node)) {
                    damage(stage, node);
                }
                stage.stayDown(nodes, SECONDS);
                cluster.start(node);
            }
        }
    }

    private void damage(Stage stage, Node node) throws IOException {
        Path folder = node.folder();
        switch (this) {
            case KILL, PAUSE, ISOLATE -> {}
            case EMPTY_DISK -> Folders.empty(folder);
            case OLD_COPY -> {
                Folders.empty(folder);
                Folders.copy(oldCopy(stage, node), folder);
                Folders.empty(oldCopy(stage, node));
            }
            case TORN_TAIL -> stage.say(Folders.tear(folder, stage.random()));
            case FLIP_BITS -> stage.say(Folders.flipBits(folder, stage.random()));
        }
    }

    private static Path oldCopy(Stage stage, Node node) {
        return stage.setting().scratch().resolve("old-copies").resolve(node.name());
    }
}
