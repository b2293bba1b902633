package io.freshet.checker.trial;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.servers.Relay;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Clients that give up in the middle of something. */
final class Impatience {
    private static final String SOURCE = "shipments";
    /** From a few bytes to more than the sockets hold. */
    private static final List<Integer> PIPELINES = List.of(0, 1000, 20_000, 100_000, 300_000);

    private static final int VIEW_ROWS = 200_000;

    private Impatience() {}

    /**
     * Clients send pipelines to a gateway that is paused, and then to one that is cut off, and hang up. What each wrote
     * first is overwritten through the other gateway 3 s later, and must stay so.
     */
    static void hangUp(Scene scene) throws IOException {
        hangUpOn(scene, scene.gateways.get(1));
    }

    /** The same behind a proxy, which can't pass a client's end on while its bytes wait. */
    static void hangUpBehindProxy(Scene scene) throws IOException {
        Gateway far = scene.gateways.get(1);
        try (Relay proxy = new Relay(far.sqlPort())) {
            hangUpOn(scene, new Gateway(far.name(), "127.0.0.1", proxy.port(), far.httpPort(), far.password()));
        }
    }

    private static void hangUpOn(Scene scene, Gateway far) throws IOException {
        List<Node> gateway = scene.named(far.name());
        for (boolean isPaused : List.of(true, false)) {
            String table = scene.table(SOURCE, "overwritten", "pipeline int PRIMARY KEY, word text");
            String events = scene.table(SOURCE, "events", "id int PRIMARY KEY");
            Session admin = scene.session(0);
            List<Wire> wires = new ArrayList<>();
            for (int length : PIPELINES) {
                Wire wire = new Wire();
                wires.add(wire);
                scene.session(far, wire.properties())
                        .require(
                                "INSERT INTO %s VALUES (%d, '')".formatted(table, length), set(table, length, "first"));
            }
            Scene.Action giveUp = () -> {
                Pause.seconds(1);
                List<CompletableFuture<Boolean>> senders = new ArrayList<>();
                for (int i = 0; i < wires.size(); i++) {
                    Wire wire = wires.get(i);
                    int length = PIPELINES.get(i);
                    senders.add(Scene.aside(() -> send(scene, wire, set(table, length, "old"), events, length)));
                }
                Pause.seconds(2);
                for (Wire wire : wires) {
                    wire.close();
                }
                senders.forEach(CompletableFuture::join);
                scene.stage.say("the clients have hung up");
                Pause.seconds(3);
                admin.require("UPDATE " + table + " SET word = 'new'");
            };
            if (isPaused) {
                scene.whilePaused(gateway, giveUp);
            } else {
                scene.whileIsolated(gateway, giveUp);
            }
            Pause.seconds(4);
            List<String> late = admin.persist("SELECT pipeline FROM " + table + " WHERE word <> 'new'");
            scene.check(
                    Promise.NEVER_LATE,
                    late.isEmpty(),
                    "the heads of pipelines of these lengths landed over 3 s after their clients hung up: " + late);
        }
    }

    /** Fetches time out while their rows are being sent. A cursor that goes on afterwards must have left out no row. */
    static void fetchTimeout(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "fetched", "id int PRIMARY KEY");
        Session admin = scene.session(0);
        admin.require("INSERT INTO %s SELECT generate_series(1, %d)".formatted(table, VIEW_ROWS));
        String view = scene.view("fetched", "SELECT id, repeat('x', 100) AS pad FROM " + table);
        List<CompletableFuture<Boolean>> fetchers = new ArrayList<>();
        for (int gateway = 0; gateway < 2; gateway++) {
            Wire wire = new Wire();
            Session session = scene.session(scene.gateways.get(gateway), wire.properties());
            session.require("SELECT count(*) FROM " + view);
            fetchers.add(Scene.aside(() -> fetchSlowly(scene, session, wire, view)));
        }
        Pause.seconds(2);
        Storm.over(scene, List.of(node -> node.leader() && node.role().equals("store")));
        Scene.require(fetchers.stream().filter(CompletableFuture::join).count() > 0, "no FETCH timed out");
    }

    /** Says whether the fetch timed out. */
    private static boolean fetchSlowly(Scene scene, Session session, Wire wire, String view) {
        List<String> lines =
                new ArrayList<>(session.require("DECLARE c CURSOR FOR SUBSCRIBE " + view, "FETCH 1 FROM c"));
        session.require("SET statement_timeout = '4s'");
        wire.readNothingUntil(Instant.now().plusSeconds(6));
        Answer slow = session.attempt("FETCH %d FROM c".formatted(VIEW_ROWS * 3 / 4));
        lines.addAll(slow.rows());
        Answer more = session.attempt("SET statement_timeout = '30s'");
        while (more.isOk() && more.rows().stream().noneMatch(line -> diffOf(line) == 0)) {
            more = session.attempt("FETCH 10000 FROM c");
            lines.addAll(more.rows());
        }
        long sum = lines.stream().mapToLong(Impatience::diffOf).sum();
        scene.check(
                Promise.EXACT,
                !more.isOk() || sum == VIEW_ROWS,
                "after a FETCH that got %s, %s closed a frontier with %d rows of %d"
                        .formatted(slow, session, sum, VIEW_ROWS));
        return slow.state().equals("57014");
    }

    private static long diffOf(String line) {
        return Long.parseLong(line.split("\t", -1)[1]);
    }

    private static String set(String table, int pipeline, String word) {
        return "UPDATE %s SET word = '%s' WHERE pipeline = %d".formatted(table, word, pipeline);
    }

    /** Says whether all of it was sent before the socket closed. */
    private static boolean send(Scene scene, Wire wire, String head, String events, int length) {
        scene.verdict.note("a client sent %s, and %d inserts behind it".formatted(head, length));
        try {
            OutputStream out = new BufferedOutputStream(wire.getOutputStream());
            out.write(Wire.query(head));
            for (int i = 0; i < length; i++) {
                out.write(Wire.query("INSERT INTO " + events + " VALUES (" + (length + i) + ")"));
            }
            out.flush();
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
