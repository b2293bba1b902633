package io.freshet.checker.trial;

import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import io.freshet.servers.PostgresServer;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** A sink's table's owner writes to it, past its trigger. The sink must spare a row of theirs, and write nothing once it has been stopped. */
record SharedTarget(Scene scene, Session user, String sink) {
    private static final String SOURCE = "orders";
    private static final String OVERWRITE = pastTheGuard("UPDATE copy SET n = -1 WHERE id = 1");

    static void play(Scene scene) throws IOException {
        PostgresServer server = PostgresServer.start();
        scene.afterwards(server::close);
        String table = scene.table(SOURCE, "sunk", "id int PRIMARY KEY, n int");
        String view = scene.view("sunk", "TABLE " + table);
        SharedTarget trial = new SharedTarget(scene, scene.session("postgres", server::connect), Scene.unique("sink"));
        Session writer = scene.session(0);
        writer.require(
                "INSERT INTO " + table + " VALUES (1, 0), (2, 0)",
                "CREATE SINK %s FROM %s INTO POSTGRES (url '%s', table 'copy', key (id))"
                        .formatted(trial.sink, view, server.url("postgres")));
        try (Loops loops = new Loops()) {
            loops.add(20, () -> writer.attempt("UPDATE " + table + " SET n = n + 1 WHERE id = 1"));
            trial.awaitWriting();
            trial.addOwnRow();
            trial.stopPastPausedHolder();
            Session admin = scene.session(1);
            loops.add(500, () -> trial.stopAndStart(admin));
            Storm.around(scene, SOURCE);
        }
        List<String> rows = writer.persist("SELECT * FROM " + table + " ORDER BY id");
        var _ = Scene.await(Session.PATIENCE, () -> trial.rows().equals(rows));
        scene.checkRows(Promise.EXACT, "the table of " + trial.sink, rows, trial.rows());
    }

    private static String pastTheGuard(String edit) {
        return "ALTER TABLE copy DISABLE TRIGGER freshet_guard; %s; ALTER TABLE copy ENABLE ALWAYS TRIGGER freshet_guard"
                .formatted(edit);
    }

    private List<String> rows() {
        return user.persist("TABLE copy ORDER BY id");
    }

    private void awaitWriting() throws IOException {
        awaitRow("SELECT 1 FROM copy WHERE id = 1 AND n > 0");
    }

    private void awaitRow(String query) throws IOException {
        Scene.require(
                Scene.await(Session.PATIENCE, () -> !user.attempt(query).rows().isEmpty()), "no row in " + query);
    }

    /** The missing row has the sink repair its table. */
    private void addOwnRow() throws IOException {
        user.persist(pastTheGuard("INSERT INTO copy VALUES (-1, -1); DELETE FROM copy WHERE id = 1"));
        awaitWriting();
        scene.checkRows(
                Promise.SPARED,
                "the user's part of the table",
                List.of("-1"),
                user.persist("DELETE FROM copy WHERE id < 0 RETURNING id"));
    }

    private void stopPastPausedHolder() throws IOException {
        String holder = scene.session(0)
                .persist("SELECT gateway FROM freshet.sinks WHERE name = '" + sink + "'")
                .getFirst();
        Session other = scene.session(holder.equals(scene.gateways.getFirst().name()) ? 1 : 0);
        user.require("BEGIN", "LOCK copy IN EXCLUSIVE MODE");
        awaitRow("SELECT 1 FROM pg_locks WHERE NOT granted");
        AtomicBoolean isStopped = new AtomicBoolean();
        scene.whilePaused(scene.named(holder), () -> {
            isStopped.set(stop(other));
            user.require(OVERWRITE, isStopped.get() ? "COMMIT" : "ROLLBACK");
        });
        if (isStopped.get()) {
            checkOverwriteStays();
        }
        start(other);
    }

    private void stopAndStart(Session admin) {
        if (stop(admin)) {
            user.persist(OVERWRITE);
            checkOverwriteStays();
        }
        start(admin);
    }

    private boolean stop(Session admin) {
        return admin.attempt("ALTER SINK " + sink + " STOP").isOk();
    }

    /** A plain START refuses a table that was changed past its trigger. */
    private void start(Session admin) {
        admin.persist("ALTER SINK " + sink + " ADOPT");
    }

    private void checkOverwriteStays() {
        Pause.seconds(2);
        scene.checkRows(
                Promise.SPARED,
                "the row that its user wrote after STOP",
                List.of("-1"),
                user.persist("SELECT n FROM copy WHERE id = 1"));
    }
}
