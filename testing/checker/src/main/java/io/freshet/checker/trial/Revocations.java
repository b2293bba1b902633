package io.freshet.checker.trial;

import io.freshet.checker.cluster.Gateway;
import io.freshet.checker.cluster.Pause;
import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.time.Instant;
import java.util.Map;

/** A right is taken from a role that has a session on another gateway. */
record Revocations(Scene scene, Session admin, Session reader, String view, String role) {
    private static final String SOURCE = "orders";
    private static final String DENIED = "42501";
    private static final String UNAVAILABLE = "57P03";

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
        trial.admin.persist(trial.revocation());
        trial.awaitDenial();
        try (Loops loops = new Loops()) {
            loops.add(50, () -> {
                trial.grant();
                if (trial.revoke()) {
                    trial.awaitDenial();
                }
            });
            Storm.around(scene, SOURCE);
        }
    }

    private void grant() {
        admin.persist("GRANT SELECT ON " + view + " TO " + role);
        reader.persist("TABLE " + view);
    }

    private String revocation() {
        return "REVOKE SELECT ON " + view + " FROM " + role;
    }

    /** Says whether it succeeded. The role then reads at once. */
    private boolean revoke() {
        boolean isRevoked = admin.attempt(revocation()).isOk();
        if (isRevoked) {
            var _ = isAnsweredDespiteFaults();
        }
        return isRevoked;
    }

    private void awaitDenial() {
        Instant end = Instant.now().plus(Session.PATIENCE);
        while (!isAnsweredDespiteFaults()) {
            Scene.require(Instant.now().isBefore(end), reader + " neither read " + view + " nor was denied it");
            Pause.millis(50);
        }
    }

    /** An error that comes of a fault says nothing of the role's rights. Any other answer must be a denial. */
    private boolean isAnsweredDespiteFaults() {
        Answer answer = reader.attempt("TABLE " + view);
        if (answer.isConnectionLost() || answer.state().equals(UNAVAILABLE)) {
            return false;
        }
        scene.check(
                Promise.PRIVILEGES,
                answer.state().equals(DENIED),
                reader + " got " + answer + " of " + view + " after its REVOKE had succeeded");
        return true;
    }
}
