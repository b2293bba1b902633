package io.freshet.checker.trial;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.checker.cluster.Folders;
import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.judge.Promise;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Who gets in, what a role may do, and what the logs give away. */
final class Guards {
    /** Is in every statement, row and password here, and must be in no log. */
    private static final String MARK = "quetzalcoatl";

    private Guards() {}

    static void play(Scene scene) throws IOException {
        Gateway gateway = scene.gateways.getFirst();
        String table = scene.table("orders", "private", "id int PRIMARY KEY, word text");
        String shown = scene.view("shown", "SELECT id FROM " + table);
        String hidden = scene.view("hidden", "SELECT word::int FROM " + table);
        String user = Scene.unique("user");
        Session admin = scene.session(0);
        admin.require(
                "INSERT INTO %s VALUES (1, '%s')".formatted(table, MARK),
                "CREATE USER %1$s PASSWORD '%2$s'; GRANT SELECT ON %3$s TO %1$s".formatted(user, MARK, shown));
        scene.tidy("DROP USER IF EXISTS " + user);

        Probes.expect(
                scene,
                Promise.PRIVILEGES,
                scene.session(gateway, Map.of("user", user, "password", MARK + "!")),
                "SELECT 1",
                "28P01");
        for (String path : List.of("/", "/metrics", "/views/" + shown, "/views/" + shown + "/changes")) {
            HttpURLConnection request = gateway.request(path, Session.PATIENCE, user, MARK + "!");
            int status = request.getResponseCode();
            request.disconnect();
            scene.check(
                    Promise.PRIVILEGES,
                    status == HttpURLConnection.HTTP_UNAUTHORIZED,
                    path + " answers a wrong password with " + status);
        }
        for (String file : List.of("url", "cluster.json")) {
            String mode = PosixFilePermissions.toString(
                    Files.getPosixFilePermissions(scene.cluster.folder().resolve(file)));
            scene.check(Promise.PRIVILEGES, mode.endsWith("------"), file + " has the mode " + mode);
        }

        Session role = scene.session(gateway, Map.of("user", user, "password", MARK));
        role.require("SELECT * FROM " + shown);
        for (String text : List.of(
                "SELECT * FROM " + table,
                "SELECT * FROM " + hidden,
                "SELECT * FROM " + shown + " WHERE EXISTS (SELECT FROM " + table + ")",
                "DECLARE c CURSOR FOR SUBSCRIBE " + hidden + "; FETCH 1 FROM c",
                "DELETE FROM " + table,
                "DROP MATERIALIZED VIEW " + shown,
                "GRANT ALL ON " + table + " TO " + user)) {
            Probes.expect(scene, Promise.PRIVILEGES, role, text, "42501");
        }
        admin.require(
                "DROP MATERIALIZED VIEW " + shown,
                "CREATE MATERIALIZED VIEW %s AS SELECT word FROM %s".formatted(shown, table));
        Probes.expect(scene, Promise.PRIVILEGES, role, "SELECT * FROM " + shown, "42501");

        for (String text : List.of(
                "SELECT * FROM " + hidden, "SELECT '%s'::int", "%s", "INSERT INTO " + table + " VALUES (1, '%s')")) {
            admin.attempt(text.formatted(MARK));
        }
        sendRubbish(scene, gateway);
        scene.checkRows(
                Promise.GUARDED,
                "after malformed input, the table",
                List.of(MARK),
                scene.session(0).require("SELECT word FROM " + table));
        checkStreamEnds(scene, gateway, user, shown);
        checkLogs(scene, List.of(MARK, gateway.password(), "SET balance"));
    }

    static void checkLogs(Scene scene, List<String> secrets) throws IOException {
        for (File log : Folders.files(scene.cluster.folder().resolve("logs"))) {
            String text = Files.readString(log.toPath(), ISO_8859_1);
            scene.check(
                    Promise.GUARDED,
                    secrets.stream().noneMatch(text::contains),
                    log + " holds a statement, a row or a password");
        }
    }

    /** A stream of events must end when its user gets another password. */
    private static void checkStreamEnds(Scene scene, Gateway gateway, String user, String view) throws IOException {
        Session admin = scene.session(0);
        admin.require("GRANT SELECT ON " + view + " TO " + user);
        HttpURLConnection request = gateway.request("/views/" + view + "/changes", Session.PATIENCE, user, MARK);
        try (BufferedReader events = new BufferedReader(new InputStreamReader(request.getInputStream(), UTF_8))) {
            Scene.require(events.readLine() != null, "the stream never began");
            admin.require("ALTER USER " + user + " PASSWORD 'another'");
            scene.check(
                    Promise.PRIVILEGES,
                    Scene.await(Duration.ofSeconds(10), () -> events.readLine() == null),
                    "a stream goes on after its user's password was changed");
        }
    }

    private static void sendRubbish(Scene scene, Gateway gateway) {
        for (int i = 0; i < 200; i++) {
            byte[] rubbish = new byte[scene.stage.random().nextInt(1, 2000)];
            scene.stage.random().nextBytes(rubbish);
            try (Socket socket = new Socket(gateway.host(), i % 2 == 0 ? gateway.sqlPort() : gateway.httpPort())) {
                socket.getOutputStream().write(rubbish);
            } catch (IOException e) {
                scene.verdict.note("rubbish was turned away: " + e);
            }
        }
    }
}
