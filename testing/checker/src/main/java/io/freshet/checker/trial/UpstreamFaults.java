package io.freshet.checker.trial;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Node;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/** What goes wrong with a PostgreSQL source's servers, and with the nodes that follow them. */
final class UpstreamFaults {
    private static final Duration BRIEFLY = Duration.ofSeconds(5);

    private UpstreamFaults() {}

    /** Under writes and the hold, each server crashes, the slot is lost, and nodes fail. Then the source is dropped. */
    static void crashes(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 1);
        PostgresServer primary = upstream.servers.primary();
        PostgresServer standby = upstream.servers.standby();
        upstream.follow();
        Session admin = scene.session(0);
        String owner = " USING '" + primary.url(upstream.name) + "'";
        admin.require("ALTER SOURCE " + upstream.name + " INSTALL HOLD" + owner);
        Probes.expect(scene, Promise.FOLLOWED, admin, "DELETE FROM " + upstream.calm, "25006");
        List<Scene.Action> faults = List.of(
                () -> crash(scene, primary),
                () -> crash(scene, standby),
                () -> {
                    scene.stage.say("drop the slot");
                    upstream.session(standby).persist("""
                            SELECT pg_terminate_backend(active_pid, 1000) FROM pg_replication_slots;
                            SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots""");
                },
                () -> Storm.over(
                        scene,
                        List.of(
                                decoder(scene, upstream),
                                node -> node.leader() && node.role().equals("controller"))));
        for (int i = 0; i < faults.size(); i++) {
            try (Loops _ = upstream.keepWriting()) {
                Pause.seconds(1);
                faults.get(i).run();
                Pause.seconds(1);
            }
            if (!upstream.checkViews("after fault " + (i + 1))) {
                return;
            }
        }
        Guards.checkLogs(scene, List.of(PostgresCluster.PASSWORD));
        scene.check(
                Promise.GUARDED,
                admin.persist("SELECT * FROM freshet.sources").stream()
                        .noneMatch(row -> row.contains(PostgresCluster.PASSWORD)),
                "freshet.sources shows a password");
        admin.require(
                "ALTER SOURCE " + upstream.name + " REMOVE HOLD" + owner, "DROP SOURCE " + upstream.name + " CASCADE");
        for (PostgresServer server : List.of(primary, standby)) {
            Session session = upstream.session(server);
            String left = """
                    SELECT slot_name FROM pg_replication_slots WHERE slot_type = 'logical'
                    UNION ALL SELECT nspname FROM pg_namespace WHERE nspname LIKE 'freshet%'""";
            Scene.await(BRIEFLY, () -> session.require(left).isEmpty());
            scene.checkRows(Promise.FOLLOWED, "what a dropped source left", List.of(), session.require(left));
        }
    }

    /** The primary is lost, and the standby that was not being decoded is promoted. The other runs on, stranded. */
    static void twoStandbys(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 2);
        upstream.follow();
        try (Loops _ = upstream.keepWriting()) {
            Pause.seconds(2);
        }
        upstream.checkViews("before the failover");
        PostgresServer spare = spare(upstream);
        upstream.servers.primary().stop("fast");
        upstream.promote(spare);
        try (Loops _ = upstream.keepWriting()) {
            Pause.seconds(3);
        }
        upstream.checkViews("after a promotion beside a stranded standby");
    }

    /** The standby that lacks a commit is promoted and written to. Then it is given up for the one that has it. */
    static void twoPromotions(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 2);
        Session writer = upstream.session();
        writer.require("CREATE TABLE pad (x text); ALTER TABLE pad REPLICA IDENTITY FULL");
        String view = upstream.follow();
        // An update would not fit the other history's rows, and so give it away.
        String insert = "INSERT INTO " + upstream.calm + " VALUES (%d, 0)";
        writer.require(insert.formatted(1));
        upstream.checkViews("before the failovers");
        PostgresServer first = upstream.decoded();
        PostgresServer second = spare(upstream);
        upstream.session(second).require("SELECT pg_wal_replay_pause()");
        first.set("primary_conninfo", "");
        first.await("NOT EXISTS (SELECT FROM pg_stat_wal_receiver)");
        writer.require(insert.formatted(2));
        String end = writer.require(
                        "INSERT INTO pad SELECT repeat('x', 100) FROM generate_series(1, 20000)",
                        "SELECT pg_current_wal_lsn()")
                .getFirst();
        second.await("pg_last_wal_receive_lsn() >= '" + end + "'");
        upstream.servers.primary().stop("immediate");
        second.stop("immediate");
        upstream.promote(first);
        upstream.session().require(insert.formatted(3));
        Scene.require(upstream.checkViews("after the first promotion"), "the first promotion was not followed");
        second.startAgain();
        Pause.seconds(25);
        first.stop("fast");
        upstream.promote(second);
        upstream.session().require(insert.formatted(4));
        checkStopsOrIsRight(scene, upstream, view, "after a second promotion");
    }

    /** The only server goes back to a copy of its files, and then passes the old position. */
    static void erased(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 0);
        PostgresServer primary = upstream.servers.primary();
        upstream.servers.standby().stop("fast");
        String view = upstream.follow();
        primary.stop("fast");
        primary.saveFiles();
        primary.startAgain();
        try (Loops _ = upstream.keepWriting()) {
            Pause.seconds(2);
        }
        Scene.require(upstream.checkViews("before the restore"), "the restart was not followed");
        List<String> taken = scene.session(0).require("SELECT * FROM " + view);
        scene.stage.say("restore PostgreSQL from a copy");
        upstream.servers.cut();
        primary.stop("fast");
        primary.restoreFiles();
        primary.startAgain();
        upstream.write(upstream.session());
        upstream.session().require("SELECT pg_logical_emit_message(true, 'pad', repeat('x', 40000000))");
        upstream.servers.heal();
        scene.check(
                Promise.FOLLOWED,
                awaitStop(upstream),
                "commits were erased, and the source is " + upstream.column("state"));
        Answer still = scene.session(1).attemptAll("SET statement_timeout = '5s'", "SELECT * FROM " + view);
        if (still.isOk()) {
            scene.checkRows(Promise.FOLLOWED, "the view of a source that has stopped", taken, still.rows());
        }
        scene.session(0).require("ALTER SOURCE " + upstream.name + " RESYNC");
        upstream.checkViews("after RESYNC");
    }

    /** All three capture nodes lose their disks. That stops every PostgreSQL source at worst, so it has a cluster to itself. */
    static void captureDisks(Scene main) throws IOException {
        Scene scene = main.beside("--sources=");
        Upstream upstream = new Upstream(scene, 1);
        String view = upstream.follow();
        try (Loops _ = upstream.keepWriting()) {
            Pause.seconds(3);
            List<Node> nodes = scene.nodes(node -> node.role().equals("capture"));
            scene.kill(nodes);
            for (Node node : nodes) {
                Folders.empty(node.folder());
            }
            scene.cluster.start(nodes);
        }
        checkStopsOrIsRight(scene, upstream, view, "after the capture nodes lost their disks");
    }

    /** The node that decodes a source now. */
    static Predicate<Node> decoder(Scene scene, Upstream upstream) throws IOException {
        List<String> names = scene.cluster.status().decodersOf(upstream.name);
        Scene.require(!names.isEmpty(), "no node decodes " + upstream.name);
        return node -> names.contains(node.name());
    }

    private static void checkStopsOrIsRight(Scene scene, Upstream upstream, String view, String when)
            throws IOException {
        boolean isDecided = Scene.await(Session.PATIENCE.multipliedBy(2), () -> {
            Answer answer = upstream.ask("SELECT * FROM " + view, BRIEFLY);
            upstream.compare(when, "SELECT id, x FROM " + upstream.calm, answer);
            return answer.isOk() || upstream.column("state").equals("stopped");
        });
        String state = upstream.column("state || ': ' || coalesce(waiting_for, '')");
        scene.stage.say(when + ", the source is " + state);
        scene.check(Promise.FOLLOWED, isDecided, when + ", the source neither goes on nor stops. It is " + state);
    }

    private static boolean awaitStop(Upstream upstream) throws IOException {
        return Scene.await(Session.PATIENCE, () -> upstream.column("state").equals("stopped"));
    }

    private static PostgresServer spare(Upstream upstream) {
        return upstream.standbys.get(1 - upstream.standbys.indexOf(upstream.decoded()));
    }

    private static void crash(Scene scene, PostgresServer server) {
        scene.stage.say("crash the server on port " + server.port());
        server.stop("immediate");
        server.startAgain();
    }
}
