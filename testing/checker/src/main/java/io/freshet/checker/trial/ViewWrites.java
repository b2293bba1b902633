package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.List;

/** Transactions that write rows, and also read or replace a view. */
final class ViewWrites {
    private static final String SOURCE = "orders";

    private ViewWrites() {}

    /** Each migration replaces a view and records that. The first is slow to fill, and times out. */
    static void replaceAndRecord(Scene scene) throws IOException {
        String records = scene.table(SOURCE, "records", "ticket bigint PRIMARY KEY");
        String items = scene.table(SOURCE, "items", "id int PRIMARY KEY");
        Session session = scene.session(0);
        session.require("INSERT INTO " + items + " SELECT generate_series(1, 20000)");
        String query = "SELECT %s AS version, max(md5(repeat(id::text, %d))) FROM " + items;
        String view = scene.view("summary", query.formatted(0, 1));
        String migration = "CREATE OR REPLACE MATERIALIZED VIEW " + view + " AS " + query + "; INSERT INTO " + records
                + " VALUES (%1$s)";
        session.persist("TABLE " + view);
        Tickets tickets = new Tickets();
        session.require("SET statement_timeout = '1s'");
        migrate(session, migration, 100_000, tickets);
        session.close();
        try (Loops loops = new Loops()) {
            loops.add(100, () -> migrate(session, migration, 1, tickets));
            Storm.around(scene, SOURCE);
        }
        tickets.judge(scene, records, session.persist("TABLE " + records));
        String agrees = "SELECT 1 FROM %s WHERE version = (SELECT max(ticket) FROM %s)".formatted(view, records);
        scene.check(
                Promise.REPLACED,
                Scene.await(
                        Session.PATIENCE, () -> !session.attempt(agrees).rows().isEmpty()),
                view + " is not the last migration's that was recorded");
    }

    private static void migrate(Session session, String migration, int effort, Tickets tickets) {
        String ticket = tickets.next();
        if (session.attemptAll("BEGIN", migration.formatted(ticket, effort)).isOk()) {
            tickets.answered(ticket, session.attempt("COMMIT"));
        } else {
            session.attempt("ROLLBACK");
        }
    }

    /** While a row changes, upserts store by how much it differs from a view of it. At no moment does it. */
    static void upserts(Scene scene) throws IOException {
        String counter = scene.table(SOURCE, "counter", "id int PRIMARY KEY, n int");
        String gaps = scene.table(SOURCE, "gaps", "id int, ticket bigint, gap bigint, PRIMARY KEY (id, ticket)");
        Session writer = scene.session(0);
        writer.require("INSERT INTO " + counter + " VALUES (1, 0)");
        String upsert =
                "INSERT INTO %s SELECT id, %%s, n - total FROM %s, %s ON CONFLICT (id, ticket) DO UPDATE SET gap = excluded.gap"
                        .formatted(gaps, counter, scene.view("total", "SELECT sum(n) AS total FROM " + counter));
        Tickets tickets = new Tickets();
        try (Loops loops = new Loops()) {
            for (Session session : List.of(writer, scene.session(1))) {
                loops.add(50, () -> {
                    session.attempt("UPDATE " + counter + " SET n = n + 1");
                    String ticket = tickets.next();
                    tickets.answered(ticket, session.attempt(upsert.formatted(ticket)));
                });
            }
            Storm.around(scene, SOURCE);
        }
        tickets.judge(scene, gaps, writer.persist("SELECT ticket FROM " + gaps));
        scene.checkRows(
                Promise.ONE_MOMENT,
                "the list of gaps",
                List.of(),
                writer.persist("SELECT ticket, gap FROM " + gaps + " WHERE gap <> 0"));
    }
}
