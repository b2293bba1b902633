package io.freshet.checker.trial;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.Map;

/** A right is taken from a role that has a session on another gateway. */
record Revocations(Scene scene, Session admin, Session reader, String view, String role) {
    private static final String SOURCE = "orders";

    /** First that gateway is cut off together with the view's stores, and then there is a storm. */
    static void play(Scene scene) throws IOException {
        String role = Scene.unique("reader");
        Session admin = scene.session(0);
        admin.require("CREATE USER %1$s PASSWORD '%1$s'".formatted(role));
        scene.tidy("DROP OWNED BY %1$s; DROP ROLE %1$s".formatted(role));
        String view = scene.view("secrets", "TABLE " + scene.table(SOURCE, "secrets", "id int PRIMARY KEY"));
        Gateway far = scene.gateways.get(1);
        Revocations trial =
                new Revocations(scene, admin, scene.session(far, Map.of("user", role, "password", role)), view, role);
        trial.grant();
        scene.whileIsolated(
                scene.nodes(
                        node -> node.name().equals(far.name()) || node.role().equals("store")),
                trial::revoke);
        try (Loops loops = new Loops()) {
            loops.add(50, () -> {
                trial.grant();
                trial.revoke();
            });
            Storm.around(scene, SOURCE);
        }
    }

    private void grant() {
        admin.persist("GRANT SELECT ON " + view + " TO " + role);
        reader.persist("TABLE " + view);
    }

    private void revoke() {
        if (admin.attempt("REVOKE SELECT ON " + view + " FROM " + role).isOk()) {
            scene.check(
                    Promise.PRIVILEGES,
                    !reader.attempt("TABLE " + view).isOk(),
                    reader + " read " + view + " after its REVOKE had succeeded");
        }
    }
}
