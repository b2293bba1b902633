package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import io.freshet.checker.model.Frontier;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Promises that a few requests can try. */
final class Probes {
    private static final String SOURCE = "carriers";

    private Probes() {}

    /** Views of the time, views that fail on a row, new views and views that are made again, while nodes fail. */
    static void views(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "shares", "id int PRIMARY KEY, parts int");
        Session admin = scene.session(0);
        admin.require("INSERT INTO " + table + " VALUES (1, 4)");
        String failing = scene.view("failing", "SELECT 12 / parts FROM " + table);
        String neighbour = scene.view("neighbour", "SELECT parts FROM " + table);
        String clock = scene.view("clock", "SELECT (extract(epoch FROM now()) * 1000000)::bigint FROM " + table);
        AtomicLong latest = new AtomicLong();
        try (Loops loops = new Loops()) {
            for (int gateway = 0; gateway < 2; gateway++) {
                Session reader = scene.session(gateway);
                loops.add(50, () -> readClock(scene, reader, clock, latest));
            }
            admin.require("UPDATE " + table + " SET parts = 0");
            admin.readOwnWrites();
            Storm.over(
                    scene,
                    List.of(
                            node -> node.leader() && node.role().equals("controller"),
                            node -> node.role().equals("worker"),
                            node -> node.leader() && node.role().equals("store")));
        }
        scene.checkRows(
                Promise.EXACT, "a failing view's neighbour", List.of("0"), admin.persist("SELECT * FROM " + neighbour));
        expect(scene, Promise.EXACT, admin, "SELECT * FROM " + failing, "22012");
        admin.require("UPDATE " + table + " SET parts = 3");
        admin.readOwnWrites();
        scene.checkRows(Promise.EXACT, "a mended view", List.of("4"), admin.persist("SELECT * FROM " + failing));

        Session subscriber = scene.session(1);
        String line = subscriber
                .require("DECLARE c CURSOR FOR SUBSCRIBE " + neighbour, "FETCH 100 FROM c")
                .getLast();
        admin.require(
                "DROP MATERIALIZED VIEW " + neighbour,
                "CREATE MATERIALIZED VIEW %s AS SELECT parts + 1 AS parts FROM %s".formatted(neighbour, table));
        scene.checkRows(
                Promise.CATALOG, "a new view", List.of("4"), scene.session(1).require("SELECT * FROM " + neighbour));
        Scene.await(Duration.ofSeconds(10), () -> {
            Answer answer = subscriber.attempt("FETCH 100 FROM c");
            scene.check(
                    Promise.CATALOG,
                    answer.isOk() || answer.state().equals("42P01"),
                    "a drop ends a subscription with " + answer);
            return !answer.isOk();
        });
        String resume = "DECLARE c CURSOR FOR SUBSCRIBE %s AFTER '%s'; FETCH 1 FROM c"
                .formatted(neighbour, line.substring(0, line.indexOf('\t')));
        expect(scene, Promise.RESUMABLE, scene.session(1), resume, "72000");
    }

    /** An index comes and goes under writes and faults. At one moment, the view must answer as its table does. */
    static void indexes(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "indexed", "id int PRIMARY KEY, x int");
        Session admin = scene.session(0);
        admin.require("INSERT INTO " + table + " SELECT g, nullif(g % 97, 0) FROM generate_series(1, 2000) g");
        String view = scene.view("indexed", "SELECT id, x FROM " + table);
        AtomicLong comparisons = new AtomicLong();
        try (Loops loops = new Loops()) {
            Session writer = scene.session(1);
            SplittableRandom writes = scene.stage.random().split();
            loops.add(
                    5,
                    () -> writer.attempt("UPDATE %s SET x = nullif((x + 31) %% 97, 0) WHERE id %% 100 = %d"
                            .formatted(table, writes.nextInt(100))));
            loops.add(
                    1500,
                    () -> admin.attemptAll(
                            "DROP INDEX IF EXISTS " + view + "_x",
                            "CREATE INDEX %1$s_x ON %1$s (x DESC)".formatted(view)));
            for (int gateway = 0; gateway < 2; gateway++) {
                Session reader = scene.session(gateway);
                SplittableRandom random = scene.stage.random().split();
                loops.add(20, () -> {
                    String condition = List.of("x = %d", "x > %d", "x <= %d", "x IN (%d, 5)", "x IS NULL OR x = %d")
                            .get(random.nextInt(5))
                            .formatted(random.nextInt(97));
                    String query = "SELECT id, x FROM %s WHERE " + condition + " ORDER BY x DESC, id LIMIT 40";
                    Answer inView = reader.attemptAll("BEGIN READ ONLY", query.formatted(view));
                    Answer inTable = inView.isOk() ? reader.attempt(query.formatted(table)) : inView;
                    reader.attempt("ROLLBACK");
                    if (inTable.isOk()) {
                        comparisons.incrementAndGet();
                        scene.checkRows(Promise.ALTERED, query.formatted(view), inTable.rows(), inView.rows());
                    }
                });
            }
            Storm.around(scene, SOURCE);
        }
        Scene.require(comparisons.get() > 0, "no read was answered");
    }

    /** Requests that must be refused whole, after which the session goes on. */
    static void refusals(Scene scene) {
        String table = scene.table(SOURCE, "limited", "id int PRIMARY KEY, body text");
        String second = scene.table("orders", "second", "id int PRIMARY KEY");
        Session session = scene.session(0);
        String first = "INSERT INTO " + table + " VALUES (1, ''); ";
        expect(scene, Promise.GUARDED, session, first + "INSERT INTO " + second + " VALUES (1)", "0A000");
        expect(
                scene,
                Promise.GUARDED,
                session,
                first + "INSERT INTO " + table + " VALUES (2, repeat('x', 17000000))",
                "54000");
        expect(scene, Promise.GUARDED, session, first + "SELECT length(repeat('x', 70000000))", "54000");
        expect(scene, Promise.GUARDED, session, first + "SELECT '" + "x".repeat(17_000_000) + "'", "54000");
        expect(
                scene,
                Promise.GUARDED,
                session,
                first + "SELECT " + "(".repeat(100_000) + 1 + ")".repeat(100_000),
                "54001");
        expect(scene, Promise.GUARDED, session, "BEGIN; " + "SAVEPOINT s; ".repeat(10_001), "54000");
        session.require("ROLLBACK");
        scene.checkRows(
                Promise.ATOMIC, "after the refusals, " + table, List.of(), session.require("SELECT id FROM " + table));
    }

    static void expect(Scene scene, Promise promise, Session session, String text, String state) {
        Answer answer = session.attempt(text);
        scene.check(
                promise,
                answer.state().equals(state),
                "%s got %s, not %s".formatted(Session.abridge(text, 200), answer, state));
    }

    private static void readClock(Scene scene, Session reader, String view, AtomicLong latest) {
        long before = latest.get();
        Answer now = reader.attempt("SELECT * FROM " + view);
        Answer frontier = now.isOk() ? reader.attempt("SHOW freshet.frontier") : now;
        if (frontier.isOk()) {
            long time = Frontier.parse(frontier.rows().getFirst()).at("time");
            scene.checkRows(Promise.EXACT, "now() at " + frontier, List.of(Long.toString(time)), now.rows());
            scene.check(Promise.FORWARD, time >= before, "the time went back from " + before + " to " + time);
            latest.accumulateAndGet(time, Math::max);
        }
    }
}
