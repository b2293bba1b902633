package io.freshet.checker.fault;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import java.io.File;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A blow that waits until one of some nodes is in the middle of some work, which only that node's machine can see. */
enum Ambush {
    CHECKPOINT,
    /** Only a node whose data has outgrown its memory has any. */
    COMPACTION;

    static final int WAIT_SECONDS = 90;

    /** Strikes the first to begin, of the nodes of this kind that share a machine with {@code example}. */
    void strike(Stage stage, Blow blow, Target target, Node example) throws IOException {
        List<Node> nodes = target.all(stage).stream()
                .filter(node -> node.machine().equals(example.machine())
                        || !stage.setting().isByClock())
                .toList();
        boolean isSeenElsewhere = stage.setting().isByClock() && stage.clients() != null;
        if (blow == Blow.ISOLATE && stage.setting().isByClock()) {
            stage.notDealt("the machine that makes cuts can't see a " + work());
        } else if (isSeenElsewhere) {
            awaitBlow(stage, nodes);
        } else if (stage.cluster().isHere(example)) {
            for (Node node : nodes) {
                blow.prepare(stage, node);
            }
            Optional<Node> writing = awaitWriting(nodes);
            if (writing.isPresent()) {
                stage.say(writing.get().name() + " has begun a " + work());
                blow.deal(stage, writing.get());
            } else {
                stage.notDealt("no " + work() + " began in " + WAIT_SECONDS + " s");
            }
        }
    }

    private Optional<Node> awaitWriting(List<Node> nodes) {
        Instant end = Instant.now().plusSeconds(WAIT_SECONDS);
        Map<Node, BooleanSupplier> watches = nodes.stream().collect(Collectors.toMap(node -> node, this::watch));
        while (Instant.now().isBefore(end)) {
            for (Map.Entry<Node, BooleanSupplier> node : watches.entrySet()) {
                if (node.getValue().getAsBoolean()) {
                    return Optional.of(node.getKey());
                }
            }
            Pause.millis(5);
        }
        return Optional.empty();
    }

    /** Waits until another machine has struck one of the nodes, and has let it come back. */
    private void awaitBlow(Stage stage, List<Node> nodes) throws IOException {
        Instant end = Instant.now().plusSeconds(WAIT_SECONDS + Blow.SECONDS);
        while (Instant.now().isBefore(end)) {
            List<Node> silent = stage.silentAmong(nodes);
            if (!silent.isEmpty()) {
                stage.say(silent.getFirst().name() + " was struck during a " + work());
                Pause.seconds(Blow.SECONDS - 2);
                return;
            }
            Pause.seconds(1);
        }
        stage.notDealt("no " + work() + " began in " + WAIT_SECONDS + " s");
    }

    private String work() {
        return Faults.nameOf(this);
    }

    /** Says from now on whether a node has begun this work. */
    private BooleanSupplier watch(Node node) {
        return switch (this) {
            case CHECKPOINT -> {
                long before = writtenAt(node);
                yield () -> writtenAt(node) > before;
            }
            case COMPACTION -> () -> node.hasRunningThread("rocksdb:low");
        };
    }

    private static long writtenAt(Node node) {
        return Folders.files(node.folder()).stream()
                .filter(file ->
                        node.folder().relativize(file.toPath()).toString().contains("checkpoint"))
                .mapToLong(File::lastModified)
                .max()
                .orElse(0);
    }
}
