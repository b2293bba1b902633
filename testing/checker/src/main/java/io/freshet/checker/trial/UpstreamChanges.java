package io.freshet.checker.trial;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What a PostgreSQL database's own users do to it. */
final class UpstreamChanges {
    /** Longer than Freshet keeps an old copy of a table, or an old plan of a view. */
    private static final int AFTERMATH_SECONDS = 60;

    private UpstreamChanges() {}

    /** Savepoints that are too big for PostgreSQL to decode in memory are rolled back, while capture nodes fail. */
    static void savepoints(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 1);
        String files = upstream.name + ".files";
        Session writer = upstream.session();
        writer.require(
                "CREATE TABLE " + files + " (id int PRIMARY KEY, body text)",
                "ALTER TABLE " + files + " ALTER body SET STORAGE EXTERNAL");
        String calm = upstream.follow();
        upstream.view("SELECT id, length(body) FROM " + files);
        for (int round = 1; round <= 2; round++) {
            int first = round * 10_000;
            int rows = round == 1 ? 2000 : scene.stage.random().nextInt(1700, 3000);
            writer.require(
                    "BEGIN; INSERT INTO %s VALUES (%d, 'kept'); SAVEPOINT attempt".formatted(files, first),
                    "INSERT INTO %s SELECT %d + g, repeat('x', 40000) FROM generate_series(1, %d) g"
                            .formatted(files, first, rows));
            upstream.ask("SELECT FROM " + calm, Session.PATIENCE);
            if (round > 1) {
                Storm.over(scene, List.of(UpstreamFaults.decoder(scene, upstream)));
            }
            writer.require("ROLLBACK TO attempt; COMMIT");
            if (!upstream.checkViews("after " + rows + " rows were rolled back")) {
                return;
            }
        }
    }

    /** Tables and columns swap their names, and are read at once. */
    static void renamings(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 1);
        Session admin = upstream.session();
        admin.require("SET search_path = " + upstream.name, """
                CREATE TABLE prices (id int PRIMARY KEY, net int, gross int); INSERT INTO prices VALUES (1, 10, 12);
                CREATE TABLE staging (LIKE prices INCLUDING ALL); INSERT INTO staging VALUES (1, 50, 60)""");
        upstream.follow();
        int answers = 0;
        try (Loops _ = upstream.keepWriting()) {
            for (int round = 0; round < 4; round++) {
                for (String change : List.of(
                        "ALTER TABLE prices RENAME TO x; ALTER TABLE staging RENAME TO prices; ALTER TABLE x RENAME TO staging",
                        "ALTER TABLE prices RENAME net TO x; ALTER TABLE prices RENAME gross TO net; ALTER TABLE prices RENAME x TO gross",
                        "ALTER TABLE prices ADD c" + round + " int DEFAULT 7")) {
                    String query = "SELECT net, * FROM " + upstream.name + ".prices";
                    Session reader = scene.session(round % 2);
                    reader.persist(query);
                    admin.require(change);
                    Answer answer = reader.attempt(query);
                    upstream.compare("just after " + change, query, answer);
                    answers += answer.isOk() ? 1 : 0;
                    Pause.millis(500);
                }
            }
        }
        Scene.require(answers > 0, "no read was answered");
        upstream.checkViews("after the renamings");
    }

    /** Migrations, some of them undone, and then a minute. Each view is right or says {@code 55000}, and others go on. */
    static void migrations(Scene scene) throws IOException {
        Upstream upstream = new Upstream(scene, 1);
        Session admin = upstream.session();
        List<String> changes = List.of(
                "ALTER TABLE %s ALTER x TYPE bigint USING x + 1",
                "ALTER TABLE %1$s ALTER x TYPE text; ALTER TABLE %1$s ALTER x TYPE int USING length(x)",
                "ALTER TABLE %1$s DROP x; ALTER TABLE %1$s ADD x int DEFAULT 5",
                "ALTER TABLE %1$s SET UNLOGGED; UPDATE %1$s SET x = -x; ALTER TABLE %1$s SET LOGGED",
                "DROP TABLE %1$s; CREATE TABLE %1$s (id int PRIMARY KEY, x int); INSERT INTO %1$s VALUES (1, 9)",
                "TRUNCATE %1$s; INSERT INTO %1$s VALUES (2, 2)",
                "DROP TABLE %s");
        List<String> tables = new ArrayList<>();
        for (int i = 0; i < changes.size(); i++) {
            tables.add(upstream.name + ".changed" + i);
            admin.require(
                    "CREATE TABLE %1$s (id int PRIMARY KEY, x int); INSERT INTO %1$s SELECT g, g * 7 FROM generate_series(1, 99) g"
                            .formatted(tables.getLast()));
        }
        upstream.follow();
        // Views that are made together share a group, and so a fate.
        List<String> views = tables.stream().map(_ -> Scene.unique("migrated")).toList();
        List<String> statements = new ArrayList<>();
        for (int i = 0; i < tables.size(); i++) {
            statements.add(
                    "CREATE MATERIALIZED VIEW %s AS SELECT id, x FROM %s".formatted(views.get(i), tables.get(i)));
        }
        String create = String.join("; ", statements);
        upstream.viewsWith(create, 40, "SELECT count(*), sum(x) FROM " + upstream.calm + " WHERE id %% 40 = %d");
        try (Loops _ = upstream.keepWriting()) {
            Pause.seconds(5);
            scene.session(0).require("DROP MATERIALIZED VIEW " + views.getLast());
            for (int i = 0; i < changes.size(); i++) {
                admin.require(changes.get(i).formatted(tables.get(i)));
            }
            Pause.seconds(AFTERMATH_SECONDS);
        }
        if (!upstream.checkViews("a minute after migrations of other tables")) {
            return;
        }
        for (int i = 0; i < changes.size() - 1; i++) {
            String when = "after " + changes.get(i).formatted(tables.get(i));
            Answer answer = upstream.ask("SELECT * FROM " + views.get(i), Session.PATIENCE);
            scene.check(
                    Promise.FOLLOWED,
                    answer.isOk() || answer.state().equals("55000"),
                    when + ", its view answers " + answer);
            upstream.compare(when, "SELECT id, x FROM " + tables.get(i), answer);
        }
    }
}
