package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import io.freshet.servers.PostgresCluster;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * A PostgreSQL source of one trial's own, and views that are compared with PostgreSQL's answers. Its tables are in a
 * schema of the source's name, so one query runs on both.
 */
final class Upstream {
    final String name = Scene.unique("source");
    final PostgresCluster servers;
    final List<PostgresServer> standbys = new ArrayList<>();
    /** Takes the writes that no trial disturbs. */
    final String calm = name + ".calm";

    private final Scene scene;
    private final SequencedMap<String, String> queries = new LinkedHashMap<>();
    private final AtomicLong ids = new AtomicLong();
    private volatile PostgresServer primary;

    Upstream(Scene scene, int standbyCount) {
        this.scene = scene;
        this.servers = new PostgresCluster();
        this.primary = servers.primary();
        scene.afterwards(servers::close);
        servers.createDatabase(name);
        for (int i = 0; i < standbyCount; i++) {
            standbys.add(i == 0 ? servers.standby() : servers.addStandby("standby" + i));
        }
        session().require("CREATE SCHEMA " + name, "CREATE TABLE " + calm + " (id bigint PRIMARY KEY, x int)");
    }

    /** Makes the source, and a view of the calm table, whose name it gives. */
    String follow() throws IOException {
        Session admin = scene.session(0);
        admin.require("CREATE SOURCE %s FROM POSTGRES (primary '%s', %spublication 'freshet')"
                .formatted(
                        name,
                        servers.url(primary, name),
                        standbys.stream()
                                .map(standby -> "standby '" + servers.url(standby, name) + "', ")
                                .collect(Collectors.joining())));
        scene.tidy("DROP SOURCE IF EXISTS " + name + " CASCADE");
        String view = view("SELECT id, x FROM " + calm);
        admin.require("SELECT FROM " + view);
        for (PostgresServer standby : standbys) {
            Session session = session(standby);
            String slots = "SELECT 1 FROM pg_replication_slots WHERE confirmed_flush_lsn IS NOT NULL";
            Scene.require(
                    Scene.await(Session.PATIENCE, () -> !session.require(slots).isEmpty()), "a standby has no slot");
        }
        return view;
    }

    String view(String query) {
        String view = scene.view("followed", query);
        queries.put(view, query);
        return view;
    }

    /** Makes several views of one form, in the transaction of other statements. */
    void viewsWith(String statements, int count, String form) {
        StringBuilder text = new StringBuilder(statements);
        for (int i = 0; i < count; i++) {
            String view = Scene.unique("followed");
            queries.put(view, form.formatted(i));
            text.append("; CREATE MATERIALIZED VIEW %s AS %s".formatted(view, form.formatted(i)));
        }
        scene.session(0).require(text.toString());
    }

    /** A client of whichever server is the primary when it connects. */
    Session session() {
        return scene.session("postgres", () -> DriverManager.getConnection(url(primary)));
    }

    Session session(PostgresServer server) {
        return scene.session("postgres:" + server.port(), () -> DriverManager.getConnection(url(server)));
    }

    /** Neither statement is idempotent. */
    void write(Session session) {
        session.attempt("INSERT INTO %1$s VALUES (%2$d, 0); UPDATE %1$s SET x = x + 1 WHERE id = %2$d / 2"
                .formatted(calm, ids.incrementAndGet()));
    }

    Loops keepWriting() {
        Loops loops = new Loops();
        Session session = session();
        loops.add(20, () -> write(session));
        return loops;
    }

    void promote(PostgresServer standby) {
        scene.stage.say("promote the server on port " + standby.port());
        standby.promote();
        primary = standby;
    }

    /** The standby that Freshet is decoding. */
    PostgresServer decoded() {
        String server = column("decoding_server");
        return standbys.stream()
                .filter(standby -> server.endsWith(":" + servers.relay(standby).port()))
                .findAny()
                .orElseThrow(() -> new Unreached("no standby is decoded, but " + server));
    }

    /** What {@code freshet.sources} says of it. */
    String column(String column) {
        return scene.session(0)
                .persist("SELECT %s FROM freshet.sources WHERE name = '%s'".formatted(column, name))
                .getFirst();
    }

    /** Freshet's answer, once it reflects all that PostgreSQL has committed. */
    Answer ask(String query, Duration patience) {
        try (Session postgres = session();
                Session freshet = scene.session(0)) {
            postgres.persist("SELECT pg_logical_emit_message(true, 'flush', '')");
            String position =
                    postgres.persist("SELECT pg_current_wal_lsn() - '0/0'").getFirst();
            return freshet.attemptAll(
                    "SET statement_timeout = %d; SET freshet.min_frontier = '%s:%s'"
                            .formatted(patience.toMillis(), name, position),
                    query);
        }
    }

    /** Every view must catch up, and equal PostgreSQL's answer. Nobody may be writing. Says whether all caught up. */
    boolean checkViews(String when) {
        for (Map.Entry<String, String> view : queries.entrySet()) {
            Answer answer = ask("SELECT * FROM " + view.getKey(), Session.PATIENCE);
            String reason = answer.isOk()
                    ? ""
                    : scene.session(0)
                            .attempt("SELECT waiting_for FROM freshet.views WHERE name = '" + view.getKey() + "'")
                            .rows()
                            .toString();
            scene.check(
                    Promise.RECOVERS,
                    answer.isOk(),
                    "%s, the view of %s answers %s, and waits for %s".formatted(when, view.getValue(), answer, reason));
            if (!answer.isOk()) {
                return false;
            }
            compare(when, view.getValue(), answer);
        }
        return true;
    }

    /** An answer, if there was one, must be PostgreSQL's to this query. */
    void compare(String when, String query, Answer answer) {
        if (answer.isOk()) {
            try (Session postgres = session()) {
                scene.checkRows(Promise.EXACT, when + ", " + query, postgres.persist(query), answer.rows());
            }
        }
    }

    private String url(PostgresServer server) {
        return server.jdbcUrl(name) + "&preferQueryMode=simple&socketTimeout=120";
    }
}
