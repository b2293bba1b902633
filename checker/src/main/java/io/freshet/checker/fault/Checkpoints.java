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
import java.util.stream.Collectors;

/** A blow that waits until one of some nodes is writing a checkpoint, which only that node's machine can see. */
final class Checkpoints {
    static final int WAIT_SECONDS = 90;

    private Checkpoints() {}

    /** Strikes the first to write one, of the nodes of this kind that share a machine with {@code example}. */
    static void strike(Stage stage, Blow blow, Target target, Node example) throws IOException {
        List<Node> nodes = target.all(stage).stream()
                .filter(node -> node.machine().equals(example.machine())
                        || !stage.setting().isByClock())
                .toList();
        boolean isSeenElsewhere = stage.setting().isByClock() && stage.clients() != null;
        if (blow == Blow.ISOLATE && stage.setting().isByClock()) {
            stage.notDealt("the machine that makes cuts can't see a checkpoint");
        } else if (isSeenElsewhere) {
            awaitBlow(stage, nodes);
        } else if (stage.cluster().isHere(example)) {
            for (Node node : nodes) {
                blow.prepare(stage, node);
            }
            Optional<Node> writing = awaitWriting(nodes);
            if (writing.isPresent()) {
                stage.say(writing.get().name() + " is writing a checkpoint");
                blow.deal(stage, writing.get());
            } else {
                stage.notDealt("no checkpoint was written in " + WAIT_SECONDS + " s");
            }
        }
    }

    private static Optional<Node> awaitWriting(List<Node> nodes) {
        Instant end = Instant.now().plusSeconds(WAIT_SECONDS);
        Map<Node, Long> before = nodes.stream().collect(Collectors.toMap(node -> node, Checkpoints::writtenAt));
        while (Instant.now().isBefore(end)) {
            for (Map.Entry<Node, Long> node : before.entrySet()) {
                if (writtenAt(node.getKey()) > node.getValue()) {
                    return Optional.of(node.getKey());
                }
            }
            Pause.millis(5);
        }
        return Optional.empty();
    }

    /** Waits until another machine has struck one of the nodes, and has let it come back. */
    private static void awaitBlow(Stage stage, List<Node> nodes) throws IOException {
        Instant end = Instant.now().plusSeconds(WAIT_SECONDS + Blow.SECONDS);
        while (Instant.now().isBefore(end)) {
            List<Node> silent = stage.silentAmong(nodes);
            if (!silent.isEmpty()) {
                stage.say(silent.getFirst().name() + " was struck during a checkpoint");
                Pause.seconds(Blow.SECONDS - 2);
                return;
            }
            Pause.seconds(1);
        }
        stage.notDealt("no checkpoint was written in " + WAIT_SECONDS + " s");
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
