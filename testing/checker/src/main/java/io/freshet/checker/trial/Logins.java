package io.freshet.checker.trial;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Rights are taken away while a gateway is down, or just before, and their owner keeps trying as it comes back. */
final class Logins {
    private static final String PASSWORD = "the-first-password";
    private static final int ROUNDS = 2;
    private static final List<String> WITHDRAWALS = List.of(
            "ALTER USER %1$s PASSWORD 'another'",
            "DROP USER %1$s", "REVOKE ALL ON %2$s FROM %1$s", "ALTER USER %1$s NOLOGIN");

    private final Scene scene;
    private final Gateway gateway;
    private final String table;
    private final Session admin;

    private Logins(Scene scene) {
        this.scene = scene;
        this.gateway = scene.gateways.get(1);
        this.table = scene.table("orders", "pay", "id int PRIMARY KEY");
        this.admin = scene.session(0);
    }

    /** The controller is well throughout, so the gateway can know. Every other time it returns on an old folder. */
    static void whileDown(Scene scene) throws IOException {
        Logins logins = new Logins(scene);
        for (int round = 0; round < 2 * ROUNDS; round++) {
            List<String> users = logins.enrol();
            List<Node> node = scene.named(logins.gateway.name());
            boolean isOld = round % 2 == 1;
            Path copy = scene.scratch("gateway");
            Folders.copy(node.getFirst().folder(), copy);
            if (isOld) {
                logins.withdraw(users, logins.admin);
                Pause.seconds(1);
            }
            scene.kill(node);
            if (isOld) {
                Folders.replace(node.getFirst().folder(), copy);
            } else {
                logins.withdraw(users, logins.admin);
            }
            try (Loops _ = logins.intrude(users)) {
                scene.cluster.start(node);
                Pause.seconds(1);
            }
        }
    }

    /** The gateway itself answers the change, is killed at once, and comes back while the controller is paused. */
    static void justBeforeKill(Scene scene) throws IOException {
        Logins logins = new Logins(scene);
        for (int round = 0; round < ROUNDS; round++) {
            List<String> users = logins.enrol();
            List<Node> node = scene.named(logins.gateway.name());
            List<Node> controllers = scene.nodes(each -> each.role().equals("controller"));
            logins.withdraw(users, scene.session(1));
            scene.kill(node);
            CompletableFuture<Boolean> started = new CompletableFuture<>();
            try (Loops _ = logins.intrude(users)) {
                scene.whilePaused(controllers, () -> {
                    started.completeAsync(
                            () -> scene.tryTo(() -> scene.cluster.start(node.getFirst())), Thread::startVirtualThread);
                    Pause.seconds(8);
                });
                Scene.require(started.join(), "the gateway did not start");
                Pause.seconds(1);
            }
        }
    }

    /** Makes a user for each way of losing a right, and sees that each has it. */
    private List<String> enrol() {
        List<String> users = WITHDRAWALS.stream().map(_ -> Scene.unique("user")).toList();
        for (String user : users) {
            admin.require(
                    "CREATE USER %1$s PASSWORD '%2$s'; GRANT ALL ON %3$s TO %1$s".formatted(user, PASSWORD, table));
            scene.tidy("DROP USER IF EXISTS " + user);
            as(user).persist("SELECT FROM " + table);
        }
        Pause.seconds(1);
        return users;
    }

    /** While the gateway is down, the answer names it. The right must be gone all the same. */
    private void withdraw(List<String> users, Session through) {
        for (int i = 0; i < users.size(); i++) {
            String withdrawal = WITHDRAWALS.get(i).formatted(users.get(i), table);
            Answer answer = through.attempt(withdrawal);
            if (!answer.isOk()
                    && !(answer.state().equals("40003") && answer.message().contains(gateway.name()))) {
                throw new Unreached(withdrawal + " got " + answer);
            }
        }
    }

    private Loops intrude(List<String> users) {
        Loops loops = new Loops();
        for (int i = 0; i < users.size(); i++) {
            Session session = as(users.get(i));
            String withdrawal = WITHDRAWALS.get(i).formatted(users.get(i), table);
            loops.add(5, () -> {
                Answer answer = session.attempt("SELECT FROM " + table);
                session.close();
                scene.check(Promise.PRIVILEGES, !answer.isOk(), session + " logged in and read, after " + withdrawal);
            });
        }
        return loops;
    }

    private Session as(String user) {
        return scene.session(gateway, Map.of("user", user, "password", PASSWORD, "options", "-c statement_timeout=5s"));
    }
}
