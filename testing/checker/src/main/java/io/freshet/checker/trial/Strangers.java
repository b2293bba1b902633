package io.freshet.checker.trial;

import io.freshet.checker.client.Crowd;
import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** One node of each role starts on the folder of its namesake in another cluster, which has had more elections. */
final class Strangers {
    private static final int ELECTIONS = 8;
    private static final List<String> VICTIMS =
            List.of("orders-1", "controller-1", "store-1-1", "carriers-r1", "capture-1", "worker-1", "gateway-2");

    private Strangers() {}

    /** The standing clients judge what follows. */
    static void underLoad(Scene scene) throws IOException {
        restartWith(scene, stranger(scene));
    }

    /** The cluster is young, so that the stranger's logs are longer than its own. */
    static void ahead(Scene main) throws IOException {
        Path stranger = stranger(main);
        Scene scene = main.beside();
        String table = scene.table("orders", "own", "ticket bigint PRIMARY KEY");
        String view = scene.view("own", "SELECT ticket FROM " + table);
        Session writer = scene.session(0);
        Tickets tickets = new Tickets();
        for (int i = 0; i < 20; i++) {
            String ticket = tickets.next();
            tickets.answered(ticket, writer.attempt("INSERT INTO %s VALUES (%s)".formatted(table, ticket)));
        }
        writer.readOwnWrites();
        writer.require("SELECT FROM " + view);
        restartWith(scene, stranger);
        for (String relation : List.of(table, view)) {
            Answer answer = scene.session(1).retry("SET statement_timeout = '10s'; SELECT ticket FROM " + relation);
            scene.check(Promise.RECOVERS, answer.isOk(), relation + " answers " + answer);
            if (answer.isOk()) {
                tickets.judge(scene, relation, answer.rows());
            }
        }
    }

    /** Gives the folder of a stopped cluster with the standing clients' tables and views. */
    private static Path stranger(Scene main) throws IOException {
        Scene scene = main.beside();
        try {
            Crowd.prepare(scene.gateways.getFirst());
        } catch (SQLException e) {
            throw new Unreached("the other cluster answers " + e);
        }
        Session writer = scene.session(0);
        for (int i = 0; i < ELECTIONS; i++) {
            scene.whilePaused(scene.nodes(Node::leader), () -> Pause.seconds(1));
            for (int commit = 0; commit < 20; commit++) {
                writer.persist("UPDATE orders.audit_accounts SET balance = balance + 1");
            }
        }
        scene.cluster.down();
        return scene.cluster.folder();
    }

    /** Nodes may refuse the folders, which are then emptied. */
    private static void restartWith(Scene scene, Path stranger) throws IOException {
        List<Node> victims = scene.nodes(node -> VICTIMS.contains(node.name()));
        scene.kill(scene.nodes(_ -> true));
        for (Node victim : victims) {
            Folders.replace(victim.folder(), stranger.resolve(victim.name()));
        }
        if (!scene.tryTo(scene.cluster::startAll) || !scene.awaitReady()) {
            scene.cluster.down();
            scene.stage.say("empty the strangers' folders");
            for (Node victim : victims) {
                Folders.empty(victim.folder());
            }
            scene.cluster.startAll();
        }
    }
}
