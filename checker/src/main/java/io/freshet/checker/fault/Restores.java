package io.freshet.checker.fault;

import io.freshet.checker.client.Context;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.fault.Fault.Aftermath;
import io.freshet.checker.judge.Judge;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The faults that go back to a backup. */
final class Restores {
    /** When other machines play along, the stores go back this long after the backup began. */
    private static final int BACKUP_SECONDS = 40;

    private Restores() {}

    /** Puts the view stores back, while clients hold later frontiers. They must all be on one machine. */
    static Aftermath stores(Stage stage) throws IOException {
        List<Node> stores = stage.status().nodes(node -> node.role().equals("store"));
        Instant due = Instant.now().plusSeconds(stage.setting().isByClock() ? BACKUP_SECONDS : 0);
        Optional<Judge> judge = Optional.ofNullable(stage.clients()).map(Context::judge);
        if (stores.stream().map(Node::machine).distinct().count() > 1) {
            stage.notDealt("a backup needs all the stores' folders on one machine");
        } else if (stage.cluster().isHere(stores.getFirst())) {
            Path backup = stage.setting().scratch().resolve("backup");
            stage.say("back up");
            stage.cluster().backUp(backup);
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

    /** Waits until the stores have gone silent, and answer again. */
    private static void awaitRestore(Stage stage, List<Node> stores) throws IOException {
        Instant end = Instant.now().plusSeconds(BACKUP_SECONDS);
        boolean wereSilent = false;
        while (Instant.now().isBefore(end)) {
            int silent = stage.silentAmong(stores).size();
            if (wereSilent && silent == 0) {
                return;
            }
            wereSilent |= silent == stores.size();
        }
        if (!wereSilent) {
            stage.notDealt("the stores never stopped");
        }
    }
}
