package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.client.Features;
import io.freshet.checker.client.Heir;
import io.freshet.checker.cluster.Cluster;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.cluster.Shelter;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Judge;
import io.freshet.checker.model.Frontier;
import io.freshet.testkit.S3Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The faults that go back to a backup. */
final class Restores {
    /** When other machines play along, the stores go back this long after the backup began. */
    private static final int BACKUP_SECONDS = 40;

    /** How far above the first cluster's ports a restored one begins. */
    private static final int SECOND_CLUSTER_PORTS = 500;

    private Restores() {}

    /** Puts the view stores back, while clients hold later frontiers. They must all be on one machine. */
    static Aftermath stores(Stage stage) throws IOException {
        List<Node> stores = stage.status().nodes(node -> node.role().equals("store"));
        Instant due = Instant.now().plusSeconds(stage.setting().isByClock() ? BACKUP_SECONDS : 0);
        Optional<Judge> judge = Optional.ofNullable(stage.clients()).map(Context::judge);
        if (stores.stream().map(Node::machine).distinct().count() > 1) {
            stage.notDealt("a backup needs all the stores' folders on one machine");
        } else if (stage.cluster().isHere(stores.getFirst())) {
            Path backup = takeBackup(stage);
            Pause.seconds(5);
            Pause.until(due);
            stage.say("restore the view stores");
            judge.ifPresent(each -> each.restoring(false));
            stage.cluster().restoreStores(backup);
            Folders.delete(backup);
        } else if (stage.clients() != null) {
            Pause.until(due);
            judge.ifPresent(each -> each.restoring(false));
            awaitRestore(stage, stores);
        }
        judge.ifPresent(each -> each.restoring(true));
        return Aftermath.of(Limits.VIEWS_STALL);
    }

    static Aftermath backUp(Stage stage) throws IOException {
        if (isOnOneMachine(stage)) {
            Folders.delete(takeBackup(stage));
        }
        return Aftermath.of(Limits.ONE_NODE);
    }

    /** Restores everything as a new cluster beside the running one. The two share a machine, so no time is judged. */
    static Aftermath cluster(Stage stage) throws IOException {
        Path backup = stage.setting().scratch().resolve("backup");
        Aftermath aftermath = cluster(stage, Shelter.folder(backup));
        Folders.delete(backup);
        return aftermath;
    }

    /** The same through a bucket. */
    static Aftermath fromBucket(Stage stage) throws IOException {
        if (!stage.setting().features().has(Features.Extra.BUCKET)) {
            stage.notDealt("it needs --with bucket");
            return Aftermath.of(Limits.NONE);
        }
        Path folder = stage.setting().scratch().resolve("bucket");
        try (S3Server server = new S3Server(folder)) {
            byte[] key = new byte[32];
            stage.random().nextBytes(key);
            Path keyFile =
                    Files.write(folder.resolve("key"), Base64.getEncoder().encode(key));
            List<String> words = List.of("s3://" + S3Server.BUCKET + "/checker", "--key-file=" + keyFile);
            return cluster(stage, new Shelter(words, server.environment()));
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        } finally {
            Folders.delete(folder);
        }
    }

    private static Aftermath cluster(Stage stage, Shelter backup) throws IOException {
        Context clients = stage.clients();
        if (!isOnOneMachine(stage) || clients == null) {
            return Aftermath.of(Limits.NONE);
        }
        Frontier before = clients.judge().acknowledged();
        stage.say("back up");
        stage.cluster().backUp(backup);
        Pause.seconds(1);
        Frontier after = clients.judge().acknowledged();
        Path folder = stage.setting().scratch().resolve("restored");
        int port = stage.cluster().gateways().getFirst().sqlPort() + SECOND_CLUSTER_PORTS;
        stage.say("restore it as a new cluster");
        try (Cluster restored = Cluster.restore(backup, folder, port)) {
            stage.say("the new cluster runs");
            Heir.examine(
                    clients,
                    restored.gateways().getFirst(),
                    before,
                    after,
                    stage.setting().hasLumen(),
                    stage.setting().features().tallies());
            stage.say("the new cluster has answered");
        }
        Files.move(
                folder.resolve("logs"),
                Files.createTempDirectory(stage.setting().scratch(), "restored").resolve("logs"));
        Folders.delete(folder);
        return Aftermath.of(Limits.NONE);
    }

    private static boolean isOnOneMachine(Stage stage) {
        boolean isAllHere = stage.status().nodes().stream().allMatch(Node::runsHere);
        if (!isAllHere) {
            stage.notDealt("the whole cluster must be on this machine");
        }
        return isAllHere;
    }

    private static Path takeBackup(Stage stage) throws IOException {
        Path backup = stage.setting().scratch().resolve("backup");
        stage.say("back up");
        stage.cluster().backUp(Shelter.folder(backup));
        return backup;
    }

    /** Waits until each store has gone silent, one shard after another, and all answer again. */
    private static void awaitRestore(Stage stage, List<Node> stores) throws IOException {
        Instant end = Instant.now().plusSeconds(BACKUP_SECONDS);
        Set<Node> stopped = new HashSet<>();
        while (Instant.now().isBefore(end)) {
            List<Node> silent = stage.silentAmong(stores);
            stopped.addAll(silent);
            if (silent.isEmpty() && stopped.containsAll(stores)) {
                return;
            }
        }
        if (!stopped.containsAll(stores)) {
            stage.notDealt("not every store was stopped");
        }
    }
}
