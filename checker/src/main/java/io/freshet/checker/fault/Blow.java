package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Status;
import io.freshet.checker.measure.Wait;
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
    private static final int SECONDS = 6;

    boolean damagesFiles() {
        return this != KILL && this != PAUSE && this != ISOLATE;
    }

    /** Takes the copy that an old disk will hold. The node runs on, so its files may be of different ages. */
    void prepare(Stage stage, Node node) throws IOException {
        if (this == OLD_COPY) {
            Instant end = Instant.now().plusSeconds(3);
            if (stage.cluster().isHere(node)) {
                Folders.copy(node.folder(), oldCopy(stage));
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
                stayDown(stage, node);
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
                    damage(stage, node.folder());
                }
                stayDown(stage, node);
                cluster.start(node);
            }
        }
    }

    /**
     * Asks for the status meanwhile, which must come in time. It also shows a blow that another machine left out, which
     * must not pass for one that nobody noticed.
     */
    private static void stayDown(Stage stage, Node node) throws IOException {
        Instant end = Instant.now().plusSeconds(SECONDS);
        Context clients = stage.clients();
        if (clients != null) {
            Pause.millis(500);
            long askedAt = System.nanoTime();
            Status status = stage.cluster().status();
            clients.meter().add(new Wait(Wait.Kind.STATUS, List.of()), System.nanoTime() - askedAt);
            if (status.nodes(Node::up).stream().anyMatch(up -> up.name().equals(node.name()))) {
                stage.say("NOT DEALT: " + node.name() + " still answers, so this result says nothing");
            }
        }
        Pause.until(end);
    }

    private void damage(Stage stage, Path folder) throws IOException {
        switch (this) {
            case KILL, PAUSE, ISOLATE -> {}
            case EMPTY_DISK -> Folders.empty(folder);
            case OLD_COPY -> {
                Folders.empty(folder);
                Folders.copy(oldCopy(stage), folder);
                Folders.empty(oldCopy(stage));
            }
            case TORN_TAIL -> stage.say(Folders.tear(folder, stage.random()));
            case FLIP_BITS -> stage.say(Folders.flipBits(folder, stage.random()));
        }
    }

    private static Path oldCopy(Stage stage) {
        return stage.setting().scratch().resolve("old-copy");
    }
}
