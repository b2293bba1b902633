package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Clients take serial numbers in a storm. No two committed inserts may get the same, even if their rows are deleted again. */
final class Serials {
    private static final String SOURCE = "orders";

    private Serials() {}

    static void play(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "numbers", "id bigserial PRIMARY KEY");
        Set<String> given = ConcurrentHashMap.newKeySet();
        try (Loops loops = new Loops()) {
            for (String use : List.of("SELECT FROM ", "DELETE FROM ")) {
                for (Session session : List.of(scene.session(0), scene.session(1))) {
                    loops.add(20, () -> {
                        Answer taken =
                                session.attemptAll("BEGIN", "INSERT INTO " + table + " DEFAULT VALUES RETURNING id");
                        String number = taken.isOk() ? taken.rows().getFirst() : null;
                        if (number != null
                                && session.attemptAll(use + table + " WHERE id = " + number, "COMMIT")
                                        .isOk()) {
                            scene.check(Promise.SERIALIZABLE, given.add(number), table + " gave " + number + " twice");
                        } else {
                            session.attempt("ROLLBACK");
                        }
                    });
                }
            }
            Storm.around(scene, SOURCE);
        }
        Scene.require(!given.isEmpty(), "no insert into " + table + " was acknowledged");
    }
}
