package io.freshet.checker.trial;

import io.freshet.checker.judge.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Names that pass to other views and functions, while something depends on them. */
final class Names {
    private static final String SOURCE = "orders";

    private Names() {}

    /** A view is swapped for an identical one, which then gets other rows. The first one's dependent must not follow. */
    static void swaps(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "prices", "price int PRIMARY KEY");
        scene.session(0).require("INSERT INTO " + table + " VALUES (1), (2)");
        List<Session> sessions = List.of(scene.session(0), scene.session(1));
        AtomicInteger swaps = new AtomicInteger();
        try (Loops loops = new Loops()) {
            loops.add(200, () -> {
                String name = Scene.unique("prices");
                Answer swap = sessions.get(swaps.get() % 2)
                        .attemptAll("""
                        CREATE MATERIALIZED VIEW %1$s AS TABLE %2$s; CREATE MATERIALIZED VIEW %1$s_sum AS SELECT sum(price) FROM %1$s
                        CREATE MATERIALIZED VIEW %1$s_new AS TABLE %2$s; ALTER MATERIALIZED VIEW %1$s RENAME TO %1$s_old; \
                        ALTER MATERIALIZED VIEW %1$s_new RENAME TO %1$s
                        CREATE OR REPLACE MATERIALIZED VIEW %1$s AS SELECT price * 100 AS price FROM %2$s""".formatted(name, table).split("\n"));
                if (swap.isOk()) {
                    Session reader = sessions.get(swaps.incrementAndGet() % 2);
                    scene.checkRows(Promise.REPLACED, name, List.of("100", "200"), reader.persist("TABLE " + name));
                    scene.checkRows(
                            Promise.EXACT, name + "_sum", List.of("3"), reader.persist("TABLE " + name + "_sum"));
                }
            });
            Storm.around(scene, SOURCE);
        }
        Scene.require(swaps.get() > 0, "no swap was acknowledged");
    }

    /** A subscriber resumes again and again, while the function in its filter is made again with another body. */
    static void resumptions(Scene scene) throws IOException {
        String table = scene.table(SOURCE, "jobs", "id int PRIMARY KEY");
        Session admin = scene.session(0);
        admin.require("INSERT INTO " + table + " VALUES (0), (1)");
        String function = Scene.unique("is_urgent");
        scene.tidy("DROP FUNCTION IF EXISTS " + function);
        Resumer resumer = new Resumer(
                List.of(scene.session(0), scene.session(1)),
                "%s WHERE %s(id)".formatted(scene.view("jobs", "TABLE " + table), function));
        AtomicInteger turns = new AtomicInteger();
        try (Loops loops = new Loops()) {
            loops.add(50, () -> {
                int turn = turns.getAndIncrement();
                int urgent = turn / 3 % 2;
                if (turn % 3 == 0) {
                    admin.persist(
                            "DROP FUNCTION IF EXISTS %1$s; CREATE FUNCTION %1$s(n int) RETURNS boolean LANGUAGE sql IMMUTABLE RETURN n = %2$d"
                                    .formatted(function, urgent));
                }
                admin.attempt("INSERT INTO %s VALUES (%d)".formatted(table, turn + 2));
                if (resumer.resume(turn)) {
                    scene.checkRows(
                            Promise.EXACT,
                            "the sum of " + resumer.subject,
                            List.of(Integer.toString(urgent)),
                            resumer.rows);
                }
            });
            Storm.around(scene, SOURCE);
        }
        Scene.require(resumer.resumptions > 0, "no subscription was resumed");
    }

    /** A subscriber of one column, who hangs up after each frontier. */
    private static final class Resumer {
        private final List<Session> sessions;
        private final String subject;
        private final List<String> rows = new ArrayList<>();
        private String after = "";
        private int resumptions;

        Resumer(List<Session> sessions, String subject) {
            this.sessions = sessions;
            this.subject = subject;
        }

        /** Says whether it has come to a frontier. */
        boolean resume(int turn) {
            Session session = sessions.get(turn % sessions.size());
            Answer answer = session.attemptAll("DECLARE c CURSOR FOR SUBSCRIBE " + subject + after, "FETCH 100 FROM c");
            session.close();
            if (answer.state().equals("72000")) {
                rows.clear();
                after = "";
            }
            List<String[]> lines =
                    answer.rows().stream().map(line -> line.split("\t", -1)).toList();
            if (lines.isEmpty() || !lines.getLast()[1].equals("0")) {
                return false;
            }
            resumptions += after.isEmpty() ? 0 : 1;
            for (String[] line : lines) {
                switch (line[1]) {
                    case "0" -> after = " AFTER '" + line[0] + "'";
                    case "1" -> rows.add(line[2]);
                    default -> {
                        if (!line[1].equals("-1") || !rows.remove(line[2])) {
                            rows.add(line[1] + " times " + line[2]);
                        }
                    }
                }
            }
            return true;
        }
    }
}
