package io.freshet.checker.trial;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Shelter;
import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Nodes that come back on the wrong folder, or whose files go bad under them. */
final class Disks {
    private static final int ROTTEN_ROWS = 40_000;
    private static final Map<String, String> BRIEF = Map.of("options", "-c statement_timeout=3s");

    private Disks() {}

    /**
     * A voter of each shard goes back to its own folder from before a restore, and is made the leader. A gateway that
     * starts then must show the standing clients nothing older than they have seen.
     */
    static void storeFromBeforeRestore(Scene scene) throws IOException {
        Path backup = scene.scratch("backup");
        Path copies = scene.scratch("copies");
        scene.cluster.backUp(Shelter.folder(backup));
        Pause.seconds(2);
        for (Node voter : killFirstStores(scene)) {
            Folders.copy(voter.folder(), copies.resolve(voter.name()));
            scene.cluster.start(voter);
        }
        scene.stage.say("restore the view stores");
        Objects.requireNonNull(scene.stage.clients()).judge().restoring(false);
        try {
            scene.cluster.restoreStores(backup);
            Pause.seconds(20);
            List<Node> voters = killFirstStores(scene);
            scene.whilePaused(scene.nodes(node -> node.role().equals("worker")), () -> {
                for (Node voter : voters) {
                    Folders.replace(voter.folder(), copies.resolve(voter.name()));
                    if (!scene.tryTo(() -> scene.cluster.start(voter))) {
                        Folders.empty(voter.folder());
                        scene.cluster.start(voter);
                    }
                }
                for (Node voter : voters) {
                    scene.promote(voter);
                }
                List<Node> gateway = scene.named(scene.gateways.get(1).name());
                scene.kill(gateway);
                scene.cluster.start(gateway);
                Pause.seconds(6);
            });
        } finally {
            Objects.requireNonNull(scene.stage.clients()).judge().restoring(true);
        }
    }

    /** A bit flips in the live manifest of a source's follower and a store's, which then checkpoint, restart and lead. */
    static void rot(Scene main) throws IOException {
        Scene scene =
                main.beside("--sources=a", "--set=storage.memory_bytes=2MB", "--set=consensus.checkpoint_bytes=1MB");
        String table = scene.table("a", "rotting", "id int PRIMARY KEY, pad text");
        String view = scene.view("rotting", "SELECT id, pad FROM " + table);
        Session writer = scene.session(0);
        for (int first = 0; first < ROTTEN_ROWS; first += 1000) {
            writer.require("INSERT INTO %s SELECT g, repeat('x', 150) FROM generate_series(%d, %d) g"
                    .formatted(table, first, first + 999));
            Pause.millis(100);
        }
        Pause.seconds(2);
        List<Node> victims = List.of("source", "store").stream()
                .map(role -> spilledFollower(scene, role))
                .toList();
        for (Node victim : victims) {
            flipLastLength(scene, manifests(victim).getLast().toPath());
        }
        for (int i = 0; i < 100; i++) {
            writer.attempt("UPDATE %s SET pad = repeat('%d', 40000) WHERE id = 0".formatted(table, i % 10));
            Pause.millis(40);
        }
        for (Node victim : victims) {
            scene.kill(scene.named(victim.name()));
            Pause.seconds(1);
            scene.tryTo(() -> scene.cluster.start(victim));
        }
        scene.check(Promise.RECOVERS, scene.awaitReady(), "a voter whose manifest went bad is never ready");
        for (Node victim : victims) {
            scene.promote(victim);
        }
        List<String> count = List.of(Integer.toString(ROTTEN_ROWS));
        Session reader = scene.session(1);
        scene.checkRows(
                Promise.SAVED_ONCE, "the count of " + table, count, reader.persist("SELECT count(*) FROM " + table));
        scene.checkRows(Promise.EXACT, "the count of " + view, count, reader.persist("SELECT count(*) FROM " + view));
    }

    /**
     * One voter misses some commits, and then the other two lose their disks. The group may stop, and a source may have
     * lost those commits, but no view may go back or differ from its table.
     */
    static void twoBad(Scene main, String role) throws IOException {
        Scene scene = main.beside("--sources=a");
        String table = scene.table("a", "forgotten", "id int PRIMARY KEY");
        String view = scene.view("forgotten", "SELECT id FROM " + table);
        String insert = "INSERT INTO " + table + " VALUES (%d) ON CONFLICT DO NOTHING";
        Session writer = scene.session(scene.gateways.getFirst(), BRIEF);
        List<Node> voters = scene.nodes(node -> node.role().equals(role));
        for (int id = 1; id <= 20; id++) {
            writer.persist(insert.formatted(id));
            if (id == 10) {
                Pause.seconds(1);
                scene.kill(voters.stream()
                        .filter(node -> node.name().endsWith("-3"))
                        .toList());
            }
        }
        String last = writer.readOwnWrites();
        writer.persist("SELECT FROM " + view);
        List<Node> workers = scene.nodes(node -> node.role().equals("worker"));
        scene.whilePaused(role.equals("store") ? workers : List.of(), () -> {
            scene.kill(voters);
            for (Node voter : voters) {
                if (!voter.name().endsWith("-3")) {
                    Folders.empty(voter.folder());
                }
            }
            scene.tryTo(() -> scene.cluster.start(voters));
            Scene.await(Duration.ofSeconds(8), () -> !isForward(scene, view, Frontier.parse(last)));
        });
        boolean isWritable = true;
        for (int id = 101; id <= 115 && isWritable; id++) {
            isWritable = writer.attempt(insert.formatted(id)).isOk();
        }
        Pause.seconds(5);
        isForward(scene, view, Frontier.parse(last));
        Answer inTable = writer.attempt("SELECT id FROM " + table);
        Answer inView = writer.attemptAll(
                "SET freshet.min_frontier = '"
                        + String.join(
                                "", writer.attempt("SHOW freshet.last_commit").rows()) + "'",
                "SELECT id FROM " + view);
        scene.stage.say("the table has %s, and the view %s".formatted(inTable, inView));
        if (isWritable && inTable.isOk() && inView.isOk()) {
            scene.checkRows(Promise.EXACT, "after two bad disks, the view", inTable.rows(), inView.rows());
        }
    }

    /** Checks the frontier that the second gateway gives a view, if it gives any. */
    private static boolean isForward(Scene scene, String view, Frontier seen) {
        Answer shown =
                scene.session(scene.gateways.get(1), BRIEF).attemptAll("SELECT FROM " + view, "SHOW freshet.frontier");
        boolean isForward =
                !shown.isOk() || Frontier.parse(shown.rows().getFirst()).covers(seen);
        scene.check(Promise.FORWARD, isForward, "%s was at %s, and is now at %s".formatted(view, seen, shown));
        return isForward;
    }

    private static List<Node> killFirstStores(Scene scene) throws IOException {
        List<Node> voters =
                scene.nodes(node -> node.role().equals("store") && node.name().endsWith("-1"));
        scene.kill(voters);
        return voters;
    }

    private static Node spilledFollower(Scene scene, String role) {
        try {
            return scene.nodes(node -> node.role().equals(role) && !node.leader()).stream()
                    .filter(node -> !manifests(node).isEmpty())
                    .findFirst()
                    .orElseThrow(() -> new Unreached("no " + role + " has spilled"));
        } catch (IOException e) {
            throw new Unreached(e.toString());
        }
    }

    /** The smallest first. */
    private static List<File> manifests(Node node) {
        return Folders.files(node.folder().resolve("scratch")).stream()
                .filter(file -> file.getName().startsWith("MANIFEST-"))
                .sorted(Comparator.comparingLong(File::length))
                .toList();
    }

    /** Makes the last record look torn. A record is a checksum of 4 bytes, a length of 2, a type of 1, and its contents. */
    private static void flipLastLength(Scene scene, Path manifest) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(manifest)).order(ByteOrder.LITTLE_ENDIAN);
        int last = 0;
        for (int at = 0; at + 7 <= bytes.limit(); at += 7 + Short.toUnsignedInt(bytes.getShort(at + 4))) {
            last = at;
        }
        try (FileChannel file = FileChannel.open(manifest, StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.wrap(new byte[] {(byte) (bytes.get(last + 5) ^ 0x10)}), last + 5L);
        }
        scene.stage.say("flipped a bit of " + manifest + " at " + (last + 5));
    }
}
